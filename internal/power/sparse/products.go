package sparse

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A Push sends an amount between the ends of an edge, in one of several solves.
type Push struct {
	Solve, Edge int
	Amount      float64
	// OneEnded has the amount come out at the kept nodes instead. It is only for SweepPushes, and an edge that is not stiff.
	OneEnded bool
}

// ProductsNs is about how long Products takes for so many solves.
func (f *Factor) ProductsNs(solves int) int {
	return (solves + len(dense.Lanes{}) - 1) / len(dense.Lanes{}) * (5*f.Size() + 25*len(f.nodes))
}

// Products makes some solves, and writes for each two of them the sum, over all nodes, of a weight times the node's potential in both.
// The first solves each hold one kept node at 1, and the others have the pushes. Its work grows only with the number of solves,
// since by symmetry a solve's products are what a second one leaves of its weighted potentials. The tour must go Everywhere.
func (t *Tour) Products(products dense.Matrix, solves int, pushes []Push, weights []float64) {
	const lanes = len(dense.Lanes{})
	p, pushes := t.paths, slices.Clone(pushes)
	slices.SortStableFunc(pushes, func(a, b Push) int { return p.Rank(a.Edge) - p.Rank(b.Edge) })
	edges, byVisit := make([]int, len(pushes)), make([]float64, len(t.visits))
	for i, push := range pushes {
		edges[i] = push.Edge
	}
	for i, v := range t.visits {
		byVisit[i] = weights[p.factor.removals[v.removal].node]
	}
	tour, kept := p.Tour(edges), p.factor.Kept
	dense.InRuns((solves+lanes-1)/lanes, p.factor.ProductsNs(1), func(from, to int) {
		w := p.begin(edges)
		defer p.end(w)
		w.arrived = slices.Grow(w.arrived[:0], len(w.reached))[:len(w.reached)]
		x, weighted := make([]dense.Lanes, len(kept)+p.height), make([]dense.Lanes, len(kept)+p.height)
		for first := from * lanes; first < min(to*lanes, solves); first += lanes {
			count := min(lanes, solves-first)
			own := p.beginLanes(pushes, first)
			clear(weighted)
			for i, node := range kept {
				if lane := i - first; lane >= 0 && lane < lanes {
					x[i][lane], weighted[i][lane] = 1, weights[node]
				}
			}
			t.reweigh(own, w, x, weighted, byVisit)
			p.end(own)
			for i := range kept {
				dense.AddScaled(products.Row(i, first, first+count), 1, weighted[i][:count])
			}
			clear(x)
			tour.extend(w, x, func(i int, from, to *dense.Lanes) {
				row := products.Row(pushes[i].Solve, first, first+count)
				if Stiff(p.edges[edges[i]].Weight) {
					p.readStiff(row, w, x, pushes[i])
					return
				}
				for lane := range row {
					row[lane] += float64(pushes[i].Amount * (from[lane] - to[lane]))
				}
			})
		}
	})
}

// readStiff adds to each lane of a row a push's amount times the difference of potentials along its stiff edge. That lies beyond
// the potentials' last digits. But the equations are symmetric, so it follows from what the push itself leaves at each removal.
// x has the potentials on the edge's path, by slot.
func (p *Paths) readStiff(row []float64, w *walk, x []dense.Lanes, push Push) {
	shared, left := p.mergeEnds(w, push, nil, nil)
	for _, a := range shared {
		dense.AddScaled(row, a.amount*p.factor.removals[a.removal].inverse, w.arrived[w.place[a.removal]-1][:len(row)])
	}
	for _, a := range left {
		dense.AddScaled(row, a.amount, x[p.slot[p.factor.removals[a.removal].node]][:len(row)])
	}
}

// beginLanes begins the solves from one on.
func (p *Paths) beginLanes(pushes []Push, first int) *walk {
	var own []Push
	for _, push := range pushes {
		push.Solve -= first
		if push.Solve >= 0 && push.Solve < len(dense.Lanes{}) {
			own = append(own, push)
		}
	}
	along, plain, stiff := p.sortPushes(own)
	w := p.begin(along)
	p.reduceLanes(w, plain, stiff)
	return w
}

// Everywhere returns the tour that visits every removal, and stops nowhere.
func (p *Paths) Everywhere() *Tour {
	t := Tour{paths: p, visits: make([]visit, len(p.rank)), slots: p.slots, shares: p.factor.share}
	for k, rank := range p.rank {
		t.visits[rank] = p.visit(int32(k))
	}
	return t.Packed()
}

// reweigh finishes one walk's solves, and begins another's, in which every node injects its weighted potential.
// x and weighted go by slot, and the weights by visit.
func (t *Tour) reweigh(first, second *walk, x, weighted []dense.Lanes, weights []float64) {
	path := make([]visit, 0, t.paths.height)
	leave := func(slot int32) {
		for ; len(path) > 0 && path[len(path)-1].slot >= slot; path = path[:len(path)-1] {
			v := path[len(path)-1]
			dense.Spread(&weighted[v.slot], weighted, t.slots[v.from:v.to], t.shares[v.from:v.to])
			if at := second.place[v.removal]; at > 0 {
				second.arrived[at-1] = weighted[v.slot]
			}
		}
	}
	for i, v := range t.visits {
		leave(v.slot)
		t.reach(first, x, v)
		dense.Mix(&weighted[v.slot], x, []int32{v.slot}, weights[i:])
		path = append(path, v)
	}
	leave(0)
}
