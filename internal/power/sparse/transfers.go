package sparse

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
)

// A Transfer is the first half of a solve for an amount that is sent along an edge: what arrives at each removal on its path.
type Transfer struct {
	path    []int32
	arrived []float64
}

// Transfer works with fine parts.
func (p *Paths) Transfer(along int, amount float64) Transfer {
	w := p.begin([]int{along})
	defer p.end(w)
	part, x := p.factor.restrict(p, w), w.zeros(p.Nodes())
	x.Move(p.edges[along].From, p.edges[along].To, amount, -1)
	x.Reduce(part)
	t := Transfer{append([]int32(nil), w.reached...), make([]float64, len(w.reached))}
	for i, r := range part.removals {
		t.arrived[i] = x.Coarse[r.node]
		x.Set(int(r.node), Wide{})
	}
	for _, node := range part.Kept {
		x.Set(node, Wide{})
	}
	return t
}

// eights are scratch memory for Potentials.
var eights = sync.Pool{New: func() any { return new([]dense.WideEight) }}

// Potentials ends some solves, with the kept nodes held at zero. It sets rows[i][t] to the potential of
// nodes[i] in transfers[t]. That has the very bits of a whole solve with fine parts, whatever else is asked for.
func (p *Paths) Potentials(rows [][]float64, nodes []int, transfers []Transfer) {
	const lanes, entryNs = len(dense.Eight{}), 10
	w := p.begin()
	defer p.end(w)
	for _, node := range nodes {
		p.climb(w, p.removal[node])
	}
	w.number()
	place := func(node int) int32 { // 0 is every kept node's
		if k := p.removal[node]; k >= 0 {
			return w.place[k]
		}
		return 0
	}
	part := p.factor.restrict(p, w)
	for i, node := range part.to {
		part.to[i] = place(int(node))
	}
	nearest := part.links().nearest
	dense.InRuns((len(transfers)+lanes-1)/lanes, entryNs*(part.Size()+len(nodes)), func(from, to int) {
		held := eights.Get().(*[]dense.WideEight)
		defer eights.Put(held)
		*held = slices.Grow((*held)[:0], 1+len(w.reached))
		x := (*held)[:1+len(w.reached)]
		for first := from * lanes; first < min(to*lanes, len(transfers)); first += lanes {
			some := transfers[first:min(first+lanes, len(transfers))]
			clear(x)
			for lane, t := range some {
				for i, k := range t.path {
					x[w.place[k]].Coarse[lane] = t.arrived[i]
				}
			}
			x[0] = dense.WideEight{} // which has taken whatever arrived off the nodes' paths
			part.extendWide(x, nearest)
			for i, node := range nodes {
				for lane, potential := range x[place(node)].Coarse[:len(some)] {
					rows[i][first+lane] = potential + 0 // which is never a negative zero
				}
			}
		}
	})
}

// extendWide is Vector.Extend, where the k-th node to be removed goes by k+1.
func (f *Factor) extendWide(x []dense.WideEight, nearest []int32) {
	for k := len(f.removals) - 1; k >= 0; k-- {
		own, near, inverse := &x[k+1], &x[nearest[k]], f.removals[k].inverse
		to, share := f.star(k)
		var step dense.Eight
		for lane := range step {
			step[lane] = float64(own.Coarse[lane] * inverse)
		}
		dense.GatherApart(&step, near, x, to, share)
		for lane := range step {
			sum := exactSum(near.Coarse[lane], step[lane])
			sum = exactSum(sum.Coarse, sum.Fine+near.Fine[lane])
			own.Coarse[lane], own.Fine[lane] = sum.Coarse, sum.Fine
		}
	}
}
