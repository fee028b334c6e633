package sparse

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A Push sends an amount between the ends of an edge, in one of several solves.
type Push struct {
	Solve, Edge int
	Amount      float64
}

// ProductsNs is about how long Products takes for so many solves.
func (f *Factor) ProductsNs(solves int) int {
	return (solves + len(dense.Lanes{}) - 1) / len(dense.Lanes{}) * (8*f.Size() + 25*len(f.nodes))
}

// Products makes some solves, and writes for each two of them the sum, over all nodes, of a weight times the node's potential in both.
// The first solves each hold one kept node at 1, and the others have the pushes. Its work grows only with the number of solves,
// since by symmetry a solve's products are what a second one leaves of its weighted potentials.
func (p *Paths) Products(products dense.Matrix, solves int, pushes []Push, weights []float64) {
	const lanes = len(dense.Lanes{})
	pushes = slices.Clone(pushes)
	slices.SortStableFunc(pushes, func(a, b Push) int { return p.Rank(a.Edge) - p.Rank(b.Edge) })
	edges, byRank := make([]int, len(pushes)), make([]int32, len(p.rank))
	for i, push := range pushes {
		edges[i] = push.Edge
	}
	for k, rank := range p.rank {
		byRank[rank] = int32(k)
	}
	tour, kept := p.Tour(edges), p.factor.Kept
	dense.InRuns((solves+lanes-1)/lanes, p.factor.ProductsNs(1), func(from, to int) {
		w := p.begin(edges)
		defer p.end(w)
		x, weighted := make([]dense.Lanes, len(kept)+p.height), make([]dense.Lanes, len(kept)+p.height)
		for first := from * lanes; first < min(to*lanes, solves); first += lanes {
			count := min(lanes, solves-first)
			p.reduceLanes(w, pushes, first)
			clear(weighted)
			for i, node := range kept {
				if lane := i - first; lane >= 0 && lane < lanes {
					x[i][lane], weighted[i][lane] = 1, weights[node]
				}
			}
			p.reweigh(w, byRank, x, weighted, weights)
			for i := range kept {
				dense.AddScaled(products.Row(i, first, first+count), 1, weighted[i][:count])
			}
			clear(x)
			tour.extend(w, x, func(i int, from, to *dense.Lanes) {
				row := products.Row(pushes[i].Solve, first, first+count)
				for lane := range row {
					row[lane] += float64(pushes[i].Amount * (from[lane] - to[lane]))
				}
			})
		}
	})
}

// reweigh finishes a walk's solves, and begins those in which every node injects its weighted potential. Both lists go by slot.
func (p *Paths) reweigh(w *walk, byRank []int32, x, weighted []dense.Lanes, weights []float64) {
	path, kept := make([]int32, 0, p.height), len(p.factor.Kept)
	star := func(k int32) (slots []int32, share []float64) {
		_, share = p.factor.star(int(k))
		end := int(p.factor.removals[k].end)
		return p.slots[end-len(share) : end], share
	}
	leave := func(depth int) {
		for ; len(path) > depth; path = path[:len(path)-1] {
			k, own := path[len(path)-1], &weighted[kept+len(path)-1]
			slots, share := star(k)
			for i, slot := range slots {
				dense.AddScaled(weighted[slot][:], share[i], own[:])
			}
			if at := w.place[k]; at > 0 {
				w.arrived[at-1] = *own
			}
			*own = dense.Lanes{}
		}
	}
	for _, k := range byRank {
		leave(int(p.depth[k]))
		r, own := p.factor.removals[k], kept+len(path)
		slots, share := star(k)
		dense.Mix(&x[own], x, slots, share)
		if at := w.place[k]; at > 0 {
			dense.AddScaled(x[own][:], r.inverse, w.arrived[at-1][:])
		}
		if weight := weights[r.node]; weight != 0 {
			dense.AddScaled(weighted[own][:], weight, x[own][:])
		}
		path = append(path, k)
	}
	leave(0)
}
