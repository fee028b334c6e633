package contingency

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A large factor is a quotient by what is left when a loop's reactances all but cancel. The equivalents are rounded, so it loses as
// many digits as it has before its point, and prices and overloads that it has magnified then miss their tolerances.
// A central solve has every region's lines. It works out such a factor again from those, to the last digit.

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

// refinedBy is how far a pair's factors by the equivalents may be from those by the whole grid. It takes the largest of them.
func refinedBy(factor, blur float64) float64 {
	if within(MostRoundedFactor/2, factor) {
		return 0
	}
	return equivalentDigits * max(math.Abs(blur), math.Abs(factor)) * math.Abs(factor)
}

// refinedMW is the same for its flow. It takes those of the lost branches.
func refinedMW(factor, blur float64, lostMW ...float64) (mw float64) {
	for _, flowMW := range lostMW {
		mw += refinedBy(factor, blur) * math.Abs(flowMW)
		if !within(MostHeldFactor/2, factor) {
			mw += 2 * heldRoundingMW * math.Abs(factor)
		}
	}
	return mw
}

// shareTolerance is how far each share of a named contingency's pair may be off. It takes the largest of them.
// Unless its gains were sharpened, they also have the rounding of the skeleton's solve, which a very short line magnifies.
// So they get what one branch's factor does.
func shareTolerance(factor, blur float64) float64 {
	tolerance := refinedBy(factor, blur)
	if tolerance > 0 && within(1/sharpShare, blur) {
		tolerance += blurred(signedFactor, factor, blur)
	}
	return tolerance
}

// sameShares allows each factor to be off by so much.
func sameShares(stated, due []Share, tolerance float64) bool {
	return slices.EqualFunc(stated, due, func(s, d Share) bool {
		return s.Region == d.Region && s.Branch == d.Branch && within(tolerance, s.Factor-d.Factor)
	})
}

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

// NeedsWholeGrid reports whether the equivalents have too few digits for the pair's factors. Those of a lost unit are left as they are.
func (p Pair) NeedsWholeGrid() bool {
	return !within(MostRoundedFactor, p.Factor) && !slices.ContainsFunc(p.Shares, func(s Share) bool { return grid.IsLead(s.Branch) })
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

// measure works out the factors of some pairs whose outage opens these branches. It is the formula of named.go, with 32 digits.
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
