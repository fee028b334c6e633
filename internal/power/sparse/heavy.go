package sparse

import (
	"math"
	"slices"
	"sync"
)

// A closed breaker's flow is 1e18 times a difference of angles, so its pull on the network is 1e18 at one end and -1e18 at the other.
// Those amounts matter only until the nodes that breakers join have been merged into one. What is left of them is as small as an
// ordinary line's pull. So only the removals that merge such nodes need fine parts, and the rest of the solve is plain.

// heavyWeight is the most that the strongest edge of a plain removal weighs.
const heavyWeight = 1e5

// links says how each removed node hangs on the rest of the network.
type links struct {
	once    sync.Once
	nearest []int32 // by removal: the neighbour with the largest share
	heavy   []int   // the removals whose edge to that neighbour weighs over heavyWeight, ascending
	isHeavy []bool  // by removal
}

// links are found on first need, since plain solves have no use for them.
func (f *Factor) links() *links {
	f.linked.once.Do(func() { f.linked.find(f) })
	return &f.linked
}

func (l *links) find(f *Factor) {
	l.nearest, l.isHeavy = make([]int32, len(f.removals)), make([]bool, len(f.removals))
	for k, r := range f.removals {
		to, share := f.star(k)
		top := 0
		for i := range share {
			if math.Abs(share[i]) > math.Abs(share[top]) {
				top = i
			}
		}
		l.nearest[k] = to[top]
		if math.Abs(share[top]/r.inverse) > heavyWeight {
			l.heavy, l.isHeavy[k] = append(l.heavy, k), true
		}
	}
}

// ReduceHeavy is [Vector.Reduce] for huge injections that cancel across heavy edges. It takes about as long as
// [Factor.Reduce], and leaves the result in the coarse parts alone.
func (v Vector) ReduceHeavy(f *Factor) {
	type passed struct {
		node   int32
		amount float64
	}
	var all []passed
	l := f.links()
	for _, k := range l.heavy {
		node := f.removals[k].node
		if amount := v.Coarse[node]; amount != 0 {
			v.passOn(f, k, l.nearest[k])
			v.Set(int(node), Wide{})
			all = append(all, passed{node, amount})
		}
	}
	f.Reduce(v.Coarse)
	for _, p := range all {
		v.Coarse[p.node] += p.amount
	}
}

// SolveHeavy is [Vector.Solve] with fine parts only across heavy edges. Its potentials have just a float64's digits, but
// so has the flow on every edge. That is all that a step of iterative refinement needs. It returns the equivalent injections at the kept nodes.
func (v Vector) SolveHeavy(f *Factor, held Vector) (reduced []float64) {
	v.ReduceHeavy(f)
	l := f.links()
	arrived := make([]float64, len(l.heavy))
	for i, k := range l.heavy {
		arrived[i] = v.Coarse[f.removals[k].node]
	}
	clear(v.Fine)
	for i, node := range f.Kept {
		reduced, v.Coarse[node] = append(reduced, v.Coarse[node]), 0
		if len(held.Coarse) > 0 {
			v.Set(node, held.At(i))
		}
	}
	f.Extend(v.Coarse)
	for i, k := range slices.Backward(l.heavy) {
		v.stepFrom(f, k, l.nearest[k], arrived[i])
	}
	return reduced
}

// Gather returns the trail of some injections at the nodes of these trails, given what a Reduce has made of those.
// It uses the memory of scratch.
func (a *Trails) Gather(t *Tree, scratch, reduced []float64) []float64 {
	trail := slices.Grow(scratch[:0], a.stride)[:a.Length]
	for _, r := range a.runs {
		for s := r.start; s < r.end; s++ {
			trail[r.place+s-r.start] = reduced[t.node[s]] * t.scale[s]
		}
	}
	return trail
}
