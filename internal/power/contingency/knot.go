package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A knot is some of a region's buses that closed breakers join. The angles in it are equal to the last digit, so they give no
// breaker's flow. But the breakers are a small network of their own, whose flows follow from what enters each of its buses.
type knot struct {
	buses    []int // those at the boundary first; whatever enters the others leaves by the very first
	boundary []int // the places of those among the boundary's buses
	breakers []int
	lines    []int // the others that end in it, ascending
	first    int   // the slot of its first bus
	// shares has what each breaker carries of 1 MW that enters at each bus. It is nil if the knot is vast, or has a capacitor.
	shares    [][]float64
	capacitor bool // some breaker is one
}

// mostKnotBuses bounds a knot's shares. The breakers of a larger one take solves with fine parts.
const mostKnotBuses = 256

// knots are all of a region's.
type knots struct {
	all              []knot
	of, slot         []int // by bus, or -1 for one that is in none
	slots            int
	heaviestMWPerRad float64 // among the region's other lines
}

func (in *Inside) allKnots() *knots {
	edges, nodes := in.paths.Edges(), in.paths.Nodes()
	k := &knots{of: slices.Repeat([]int{-1}, nodes), slot: slices.Repeat([]int{-1}, nodes)}
	breakers := slices.DeleteFunc(slices.Clone(edges), func(e sparse.Edge) bool { return !sparse.Stiff(e.Weight) })
	piece, firsts := sparse.Pieces(breakers, nodes)
	byPiece := slices.Repeat([]int{-1}, len(firsts))
	for _, e := range breakers {
		if byPiece[piece[e.From]] < 0 {
			byPiece[piece[e.From]], k.all = len(k.all), append(k.all, knot{})
		}
	}
	join := func(bus int) *knot {
		if k.of[bus] >= 0 || byPiece[piece[bus]] < 0 {
			return nil
		}
		k.of[bus] = byPiece[piece[bus]]
		n := &k.all[k.of[bus]]
		n.buses = append(n.buses, bus)
		return n
	}
	for at, bus := range in.paths.Factor().Kept {
		if n := join(bus); n != nil {
			n.boundary = append(n.boundary, at)
		}
	}
	for bus := range nodes {
		join(bus)
	}
	for l, e := range edges {
		k.addLine(l, e)
	}
	for i := range k.all {
		n := &k.all[i]
		n.first = k.slots
		for _, bus := range n.buses {
			k.slot[bus] = k.slots
			k.slots++
		}
	}
	const knotNs = 10_000
	dense.InRuns(len(k.all), knotNs, func(from, to int) {
		for i := from; i < to; i++ {
			k.findShares(&k.all[i], edges)
		}
	})
	return k
}

func (k *knots) addLine(l int, e sparse.Edge) {
	if sparse.Stiff(e.Weight) {
		n := &k.all[k.of[e.From]]
		n.breakers, n.capacitor = append(n.breakers, l), n.capacitor || e.Weight < 0
		return
	}
	k.heaviestMWPerRad = max(k.heaviestMWPerRad, math.Abs(e.Weight))
	k.eachEnd(e, func(i int) {
		if n := &k.all[i]; len(n.lines) == 0 || n.lines[len(n.lines)-1] != l {
			n.lines = append(n.lines, l)
		}
	})
}

func (k *knots) eachEnd(e sparse.Edge, do func(knot int)) {
	for _, bus := range [2]int{e.From, e.To} {
		if k.of[bus] >= 0 {
			do(k.of[bus])
		}
	}
}

func (k *knots) findShares(n *knot, all []sparse.Edge) {
	if n.capacitor || len(n.buses) > mostKnotBuses {
		return
	}
	var edges []sparse.Edge
	for _, l := range n.breakers {
		edges = append(edges, sparse.Edge{From: k.slot[all[l].From] - n.first, To: k.slot[all[l].To] - n.first, Weight: all[l].Weight})
	}
	factor, err := sparse.Eliminate(edges, sparse.FirstOfEachPiece(edges, len(n.buses)))
	if err != nil {
		return
	}
	n.shares = make([][]float64, len(edges))
	for bus := range n.buses {
		angles := sparse.NewVector(make([]float64, len(n.buses)), true)
		angles.Coarse[bus] = 1
		angles.Solve(factor, sparse.Vector{})
		for i, e := range edges {
			n.shares[i] = append(n.shares[i], e.Weight*angles.Between(e.From, e.To))
		}
	}
}

// closed reports whether all that a knot's breakers carry comes by the region's own lines, and none carries more than that.
// It is not so where the boundary's ties may send something through the knot.
func (n *knot) closed() bool { return len(n.boundary) <= 1 && !n.capacitor }

// knotOf returns that of a line, or nil unless that is a breaker.
func (in *Inside) knotOf(l int) *knot {
	if e := in.paths.Edges()[l]; sparse.Stiff(e.Weight) {
		return &in.knots().all[in.knots().of[e.From]]
	}
	return nil
}

// fineCouplings returns what some lines carry of 1 MW sent along one, with fine parts: see wideShares. It may take
// solves of the whole region, unless that line is a breaker in a closed knot.
func (in *Inside) fineCouplings(k int, lines []int) (shares []sparse.Wide, fineTerms []Term) {
	if in.alone() == nil || in.linked() == nil {
		return nil, nil
	}
	if n := in.knotOf(k); n != nil && n.closed() {
		return in.paths.CarriedFinely(k, lines, n.buses, slices.Concat(n.breakers, n.lines)), nil
	}
	alone := in.sentAlone(k)
	if in.hasFineTerms(k) {
		fineTerms = in.fineTerms(k, alone)
	}
	return in.wideShares(k, alone, lines), fineTerms
}
