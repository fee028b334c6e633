package contingency

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A large factor is a quotient by what is left when a loop's reactances all but cancel. The equivalents are rounded, so it loses as
// many digits as it has before its point, and prices and overloads that it has magnified then miss their tolerances.
// A central solve has every region's lines. It works out such a factor again from those, to the last digit.

// Format 3 has neither of these bounds.
const (
	// MostRoundedFactor is the largest that a dispatch takes from the equivalents.
	MostRoundedFactor = 100
	// MostHeldFactor is the largest that it applies to a held line's flow as the line's limit has rounded that.
	MostHeldFactor = 1e4
)

// heldRoundingMW is the last digit of that limit, if the line has no rating.
const heldRoundingMW = 1.2e-7

// equivalentDigits is the share by which an equivalent may be off. Each bus that it leaves out adds a rounding: we have seen 6e-15.
// This adds more than exactMW allows anyway only if an outage moves a line by tens of GW, or its gain is far above its factor.
const equivalentDigits = 2e-14

// refinedMW is how far a pair's flow by the equivalents may be from that by the whole grid.
func refinedMW(under grid.Contingencies, factor, blur, outageMW float64) float64 {
	if under.Format3 || within(MostRoundedFactor/2, factor) {
		return 0
	}
	mw := equivalentDigits * max(math.Abs(blur), math.Abs(factor)) * math.Abs(outageMW)
	if !within(MostHeldFactor/2, factor) {
		mw += 2 * heldRoundingMW
	}
	return mw * math.Abs(factor)
}

// A WholeGrid is the network of a screener, with the regions' lines in the place of their equivalents.
type WholeGrid struct {
	network *network    // nil if it cannot be solved
	edges   map[int]int // by branch
	factors map[Name]float64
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
	g := &WholeGrid{ownNetwork(lines), make(map[int]int, len(lines)), map[Name]float64{}}
	for edge, l := range lines {
		g.edges[l.ID] = edge
	}
	return g
}

// NeedsWholeGrid reports whether the equivalents have too few digits for the pair's factor.
// That of a named contingency is left as it is, since agents hold its shares to the bit.
func (p Pair) NeedsWholeGrid() bool {
	return !grid.IsNamed(p.Outage) && !within(MostRoundedFactor, p.Factor)
}

// Refine mends those of the screener's pairs that need it. It returns about how many nanoseconds that took, which is the same on every machine.
func (g *WholeGrid) Refine(pairs []Pair) (ns int) {
	fresh := map[int][]Name{} // by outage
	for _, p := range pairs {
		if _, known := g.factors[p.Name]; !known && p.NeedsWholeGrid() && g.network != nil {
			fresh[p.Outage] = append(fresh[p.Outage], p.Name)
		}
	}
	for outage, names := range fresh {
		g.measure(outage, names)
		ns += openNs * (g.network.factor.Size() + len(g.network.edges))
	}
	for i, p := range pairs {
		if factor, known := g.factors[p.Name]; known {
			pairs[i].Factor = factor
		}
	}
	return ns
}

// measure works out the factors of some pairs of one outage.
func (g *WholeGrid) measure(outage int, names []Name) {
	angles := g.network.along(g.edges[outage])
	flowMW := func(branch int) sparse.Wide {
		e := g.network.edges[g.edges[branch]]
		return angles.At(e.From).Minus(angles.At(e.To)).Times(e.Weight)
	}
	roundMW := sparse.Wide{Coarse: g.network.edges[g.edges[outage]].Weight}.Minus(flowMW(outage))
	for _, n := range names {
		g.factors[n] = flowMW(n.Line).Product(roundMW.Inverse()).Coarse
	}
}
