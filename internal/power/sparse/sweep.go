package sparse

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A Tour is the order in which a Sweep visits the removals above some edges.
type Tour struct {
	paths  *Paths
	stops  []stop // by edge
	visits []visit
	slots  []int32 // of the visits' neighbours
	shares []float64
}

// A stop is where the potentials at an edge's ends are held, after so many visits in all.
type stop struct{ visits, from, to int32 }

// A visit works out one removal's potential, from a range of the slots and shares.
type visit struct{ removal, slot, from, to int32 }

// Tour is shortest if the edges are in order of Rank, since each keeps what its path shares with the last.
func (p *Paths) Tour(edges []int) *Tour {
	t := &Tour{paths: p, stops: make([]stop, len(edges))}
	var path, climbed []int32
	for i, edge := range edges {
		climbed = climbed[:0]
		for k := p.lowest[edge]; k >= 0 && (int(p.depth[k]) >= len(path) || path[p.depth[k]] != k); k = p.parent[k] {
			climbed = append(climbed, k)
		}
		for _, k := range slices.Backward(climbed) {
			t.visits = append(t.visits, p.visit(k))
			path = append(path[:p.depth[k]], k)
		}
		t.stops[i] = stop{int32(len(t.visits)), p.slot[p.edges[edge].From], p.slot[p.edges[edge].To]}
	}
	t.slots, t.shares = p.slots, p.factor.share
	return t
}

func (p *Paths) visit(k int32) visit {
	r := p.factor.removals[k]
	_, share := p.factor.star(int(k))
	return visit{k, p.slot[r.node], r.end - int32(len(share)), r.end}
}

// Packed returns a tour that has its own copy of the factor, in its own order. That pays if it is made many times.
func (t Tour) Packed() *Tour {
	slots, shares := t.slots, t.shares
	t.visits, t.slots, t.shares = slices.Clone(t.visits), nil, nil
	for i, v := range t.visits {
		t.visits[i].from, t.visits[i].to = int32(len(t.slots)), int32(len(t.slots))+v.to-v.from
		t.slots, t.shares = append(t.slots, slots[v.from:v.to]...), append(t.shares, shares[v.from:v.to]...)
	}
	return &t
}

// Sweep sends a unit between the ends of each of some edges, one to a lane, while the kept nodes are held at some potentials. It shows
// each of the tour's edges, by its place among those, the potentials at its ends. Those have the same bits whatever else is in the tour.
func (t *Tour) Sweep(along []int, held []dense.Lanes, show func(i int, from, to *dense.Lanes)) {
	pushes := make([]Push, 0, len(dense.Lanes{}))
	for lane, edge := range along {
		pushes = append(pushes, Push{Solve: lane, Edge: edge, Amount: 1})
	}
	t.sweep(along, pushes, nil, held, show)
}

// SweepPushes is Sweep with any number of pushes in each lane. One along a stiff edge may be vast, since little of it goes round.
func (t *Tour) SweepPushes(pushes []Push, held []dense.Lanes, show func(i int, from, to *dense.Lanes)) {
	along, plain, stiff := t.paths.sortPushes(pushes)
	t.sweep(along, plain, stiff, held, show)
}

// sortPushes returns the edges of some pushes, and then those pushes that are along plain edges, and along stiff ones.
func (p *Paths) sortPushes(pushes []Push) (along []int, plain, stiff []Push) {
	for _, push := range pushes {
		along = append(along, push.Edge)
		if Stiff(p.edges[push.Edge].Weight) {
			stiff = append(stiff, push)
		} else {
			plain = append(plain, push)
		}
	}
	return along, plain, stiff
}

func (t *Tour) sweep(along []int, pushes, stiff []Push, held []dense.Lanes, show func(i int, from, to *dense.Lanes)) {
	p, w := t.paths, t.paths.begin(along)
	defer p.end(w)
	p.reduceLanes(w, pushes, stiff)
	w.potentials = slices.Grow(w.potentials[:0], len(held)+p.height)[:len(held)+p.height]
	copy(w.potentials, held)
	t.extend(w, w.potentials, show)
}

// extend is the second half of a Sweep. x goes by slot, and has the kept nodes' potentials.
func (t *Tour) extend(w *walk, x []dense.Lanes, show func(i int, from, to *dense.Lanes)) {
	visited := int32(0)
	for i, s := range t.stops {
		for _, v := range t.visits[visited:s.visits] {
			t.reach(w, x, v)
		}
		visited = s.visits
		show(i, &x[s.from], &x[s.to])
	}
}

func (t *Tour) reach(w *walk, x []dense.Lanes, v visit) {
	dense.Mix(&x[v.slot], x, t.slots[v.from:v.to], t.shares[v.from:v.to])
	if at := w.place[v.removal]; at > 0 {
		dense.AddScaled(x[v.slot][:], t.paths.factor.removals[v.removal].inverse, w.arrived[at-1][:])
	}
}

// A passed amount has arrived at a removal, in one lane.
type passed struct {
	removal int32
	lane    int
	amount  float64
}

// arrive adds some amounts to what has arrived at the removals of a walk.
func (w *walk) arrive(amounts []passed) {
	for _, a := range amounts {
		w.arrived[w.place[a.removal]-1][a.lane] += a.amount
	}
}

// mergeEnds takes a push whose two ends all but cancel, as ReduceHeavy does. It appends the amounts that heavy removals have
// shared out, and those that are left, which arrive as any other injection would.
func (p *Paths) mergeEnds(w *walk, push Push, shared, left []passed) (_, _ []passed) {
	f, x := p.held(), w.zeros(p.Nodes())
	p.send(x, push.Edge, Wide{Coarse: push.Amount})
	for k := p.lowest[push.Edge]; k >= 0; k = p.parent[k] {
		node := int(f.removals[k].node)
		switch amount := x.Coarse[node]; {
		case amount == 0:
			continue
		case f.links().isHeavy[k]:
			x.passOn(f, int(k), f.links().nearest[k])
			shared = append(shared, passed{k, push.Solve, amount})
		default:
			left = append(left, passed{k, push.Solve, amount})
		}
		x.Set(node, Wide{})
	}
	x.Set(f.Kept[0], Wide{})
	return shared, left
}

// reduceLanes works out what arrives at each removal that the walk has reached. Some of the pushes are along stiff edges.
func (p *Paths) reduceLanes(w *walk, pushes, stiff []Push) {
	var kept dense.Lanes // which nothing reads
	w.arrived = slices.Grow(w.arrived[:0], len(w.reached))[:len(w.reached)]
	clear(w.arrived)
	at := func(node int) *dense.Lanes {
		if k := p.removal[node]; k >= 0 {
			return &w.arrived[w.place[k]-1]
		}
		return &kept
	}
	for _, push := range pushes {
		at(p.edges[push.Edge].From)[push.Solve] += push.Amount
		if !push.OneEnded {
			at(p.edges[push.Edge].To)[push.Solve] -= push.Amount
		}
	}
	var shared, left []passed
	for _, push := range stiff {
		shared, left = p.mergeEnds(w, push, shared, left)
	}
	w.arrive(left)
	f, places := p.held(), []int32(nil)
	for i, k := range w.reached {
		to, share := f.star(int(k))
		places = places[:0]
		for _, node := range to {
			if next := p.removal[node]; next >= 0 { // the kept node is the last
				places = append(places, w.place[next]-1)
			}
		}
		dense.Spread(&w.arrived[i], w.arrived, places, share)
	}
	w.arrive(shared)
}
