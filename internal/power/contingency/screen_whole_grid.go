package contingency

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file works out large factors again, for a central solve: see whole_grid.go.

// A WholeGrid is the network of a screener, with the regions' lines in the place of their equivalents.
type WholeGrid struct {
	network  *network                 // nil if it cannot be solved
	edges    map[int]int              // by branch
	factors  map[Name]map[int]float64 // by lost branch
	screener *Screener
}

// WholeGrid takes all the regions' lines in service. It serves until the screener's network changes.
func (c *Screener) WholeGrid(lines []grid.Branch) *WholeGrid {
	for i, e := range c.skeleton.regions {
		for _, t := range e.Ties {
			if c.skeleton.tieOrBlank(i, t.ID).tie {
				lines = append(lines, t.Branch)
			}
		}
	}
	g := &WholeGrid{ownNetwork(lines), make(map[int]int, len(lines)), map[Name]map[int]float64{}, c}
	for edge, l := range lines {
		g.edges[l.ID] = edge
	}
	return g
}

// Refine mends those of the screener's pairs that need it. It returns about how many nanoseconds that took, which is the same on every machine.
func (g *WholeGrid) Refine(pairs []Pair) (ns int) {
	fresh := map[int][]Name{} // by outage
	for _, p := range pairs {
		if _, known := g.factors[p.Name]; !known && p.NeedsWholeGrid() && g.network != nil && g.refines(p.Outage) {
			fresh[p.Outage] = append(fresh[p.Outage], p.Name)
		}
	}
	for outage, names := range fresh {
		lost := g.screener.lostIn(outage)
		g.measure(lost, names)
		ns += len(lost) * openNs * (g.network.factor.Size() + len(g.network.edges))
	}
	for i, p := range pairs {
		if factors, known := g.factors[p.Name]; known {
			pairs[i] = p.with(factors)
		}
	}
	return ns
}

// refines reports whether an outage is one branch's, or a named contingency that loses no unit.
func (g *WholeGrid) refines(outage int) bool {
	f := g.screener.guardedFault(outage)
	return f == nil || len(f.leads) == 0
}

// with gives a pair other factors, by lost branch. It keeps a share for just those branches that had one, as agents will.
func (p Pair) with(factors map[int]float64) Pair {
	if !grid.IsNamed(p.Outage) {
		p.Factor = factors[p.Outage]
		return p
	}
	p.Shares = slices.Clone(p.Shares)
	for i, s := range p.Shares {
		p.Shares[i].Factor = cmp.Or(factors[s.Branch], s.Factor)
	}
	p.Factor = LargestShare(p.Shares)
	return p
}

// measure works out the factors of some pairs whose outage opens these branches. It is the formula of trip.go, with 32 digits.
func (g *WholeGrid) measure(lost []int, names []Name) {
	n := len(lost)
	angles, rows := make([]sparse.Vector, n), make([][]sparse.Wide, n)
	for j, branch := range lost {
		angles[j] = g.network.along(g.edges[branch])
	}
	flowsMW := func(branch int) (mw []sparse.Wide) { // when each one's weight is sent along it
		e := g.network.edges[g.edges[branch]]
		for _, a := range angles {
			mw = append(mw, a.At(e.From).Minus(a.At(e.To)).Times(e.Weight))
		}
		return mw
	}
	for i, branch := range lost { // I - Φ in those units, and then I
		rows[i] = make([]sparse.Wide, 2*n)
		rows[i][i].Coarse, rows[i][n+i].Coarse = g.network.edges[g.edges[branch]].Weight, 1
		for j, mw := range flowsMW(branch) {
			rows[i][j] = rows[i][j].Minus(mw)
		}
	}
	gains := new(wideTrip)
	for i := range rows {
		pivot(rows, i)
		gains.gains = append(gains.gains, rows[i][n:])
	}
	for _, name := range names {
		g.factors[name] = make(map[int]float64, n)
		for k, factor := range gains.factorsFrom(flowsMW(name.Line)) {
			g.factors[name][lost[k]] = factor
		}
	}
}
