package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file has what a region has signed, and the flows that follow from it.

// A View is what one region has signed for a round, or has left for its absence.
type View struct {
	Sheet []Line
	Note
	Absent bool
	// Only an absent region has these: its network, and for any of its lines the flow in the last dispatch that the region signed.
	Inside   func(grid.Contingencies) *Inside
	SignedMW func(line int) float64
	// Network is that of any region. Only named contingencies need it.
	Network func(grid.Contingencies) *Inside
	// LineRateMW is the emergency rating of any line of a stand-in.
	LineRateMW func(line int) float64
	// FixedMW is a stand-in's flow on a line in its pairs that the boundary cannot move.
	// FixedBackMW is nil, or else gives what the take-back adds to that.
	FixedMW, FixedBackMW func(line int) float64
	// RestMW is nil, or else gives what is to be added last to the flow of a line of the sheet.
	RestMW func(line int) float64
	// TieRateMW is the lower of the emergency ratings that a tie's two ends give.
	TieRateMW func(tie int) float64
	// Terminals are the boundary buses, by index, at which a link is in service. Those are not idle, whatever the note says.
	Terminals []int
}

func (v *View) inside(c grid.Contingencies) *Inside {
	if v.Inside == nil {
		return nil
	}
	return v.Inside(c)
}

func (v *View) network(c grid.Contingencies) *Inside {
	if v.Network == nil {
		return nil
	}
	return v.Network(c)
}

// fixed is the flow of a stand-in's line that the boundary cannot move.
func (v *View) fixed(line int) carried {
	if v.FixedBackMW == nil {
		return carried{mw: v.FixedMW(line)}
	}
	return carried{v.FixedMW(line), v.FixedBackMW(line)}
}

func (p *Patch) rateMW(v *View, i int) float64 {
	if b := &p.branches[i]; b.tie {
		return v.TieRateMW(b.id)
	}
	return v.RatesMW[i]
}

// LineNs is about how long it takes to work out and use the flow of one line, in a region with so many boundary buses.
func LineNs(boundaryBuses int) int { return 20 + 2*boundaryBuses }

// EachLine does such work for so many lines, on several cores if they are worth it.
func EachLine(lines, boundaryBuses int, do func(i int)) {
	dense.InRuns(lines, LineNs(boundaryBuses), func(from, to int) {
		for i := from; i < to; i++ {
			do(i)
		}
	})
}

func (p *Patch) eachBranch(do func(i int)) {
	EachLine(len(p.branches), len(p.skeleton.regions[p.regionIndex].Buses), do)
}

// flowsMW returns each branch's flow, given the angles at the region's ports. Without
// local flows, those of the lines are not known, and are NaN.
func (p *Patch) flowsMW(v *View, localMW []float64, angles sparse.Vector) []float64 {
	mw := make([]float64, len(p.branches))
	p.eachBranch(func(i int) {
		switch b := &p.branches[i]; {
		case b.tie:
			mw[i] = FlowAt(b.terms, angles) + b.shiftMW
		case len(localMW) == 0:
			mw[i] = math.NaN()
		case v.Absent:
			mw[i] = HeldFlowMW(b.terms, angles, localMW[i])
		default:
			mw[i] = FlowAt(b.terms, angles) + localMW[i]
			if v.RestMW != nil {
				mw[i] += v.RestMW(b.id)
			}
		}
	})
	return mw
}

// backMW returns what a take-back adds to each branch's flow, given what it adds to the angles at the region's ports.
func (p *Patch) backMW(v *View, angles sparse.Vector) []float64 {
	mw := make([]float64, len(p.branches))
	copy(mw, v.BackMW)
	p.eachBranch(func(i int) { mw[i] += FlowAt(p.branches[i].terms, angles) })
	return mw
}

// A carried flow is a branch's as it was scheduled, with what the take-back adds to that.
type carried struct{ mw, backMW float64 }

func (c carried) publishedMW() float64 { return c.mw + c.backMW }

// mostMW is the greater size of the two flows.
func (c carried) mostMW() float64 { return max(math.Abs(c.mw), math.Abs(c.publishedMW())) }

// HeldFlowMW is the flow of a held region's line. Its terms may cancel, so it rounds only their sum, as a central solve does.
func HeldFlowMW(terms []Term, angles sparse.Vector, heldMW float64) float64 {
	return wideFlowMW(terms, angles, heldMW).Coarse
}

func wideFlowMW(terms []Term, angles sparse.Vector, heldMW float64) sparse.Wide {
	mw, origin := sparse.Wide{Coarse: heldMW}, LargestTerm(terms)
	for _, t := range terms {
		mw = mw.Plus(angles.At(t.Bus).Minus(angles.At(terms[origin].Bus)).Times(t.MWPerRad))
	}
	return mw
}

func withBack(mw, backMW []float64) []carried {
	flows := make([]carried, len(mw))
	for i := range mw {
		flows[i].mw = mw[i]
	}
	for i := range backMW {
		flows[i].backMW = backMW[i]
	}
	return flows
}

// SameSheet reports whether two sheets are equal in every figure.
func SameSheet(a, b []Line) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.EqualFunc(a, b, func(l, m Line) bool {
		return l.Branch == m.Branch && l.MWPerRad == m.MWPerRad && l.Self == m.Self && l.FineSelf == m.FineSelf && slices.Equal(l.Terms, m.Terms)
	}))
}
