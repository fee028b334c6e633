package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region that is present is left out if its figures are beyond the solver. A stand-in cannot be, and it
// lasts for as long as its region stays away. So no stand-in is taken that could need more digits than a dispatch
// has, whatever its neighbours switch or send through it later. Four things could, and each looks harmless in the dispatch
// that leaves it:
//
//   - A weak link that comes to be the only way between two parts of the pool puts their angles so far apart that
//     the flow on a closed breaker is lost in rounding.
//   - A line whose terms dwarf the links carries many MW for each that crosses the region. Its shadow
//     price is magnified as much in the neighbours' prices, until those cannot be published.
//   - A vast flow, on a line that has no limit yet, is an overload that no dispatch can list once it has one.
//   - A large region enters the central solve by its network, and is checked by its sheet. The solve makes up for their
//     difference only while that is slight, and capacitors in a balanced bridge can magnify it without end.
const (
	mostSlip           = 1e-6
	mostStandInRadians = 1e7
	mostExcessGain     = contingency.MostFactor
	mostStandInMW      = 2 * grid.MaxLoadMW
)

// Gains say what 1 MW can do when it crosses a region that is cut off from the rest of the grid.
type Gains struct {
	// RadPerMW is the largest angle that it makes. It is infinite if reactances cancel.
	RadPerMW float64
	// Excess sums, over the lines, what each can carry beyond that 1 MW. It is 0 without series capacitors.
	Excess float64
	// ByLine has each line's part of that sum, unless the sum is infinite.
	ByLine []float64
	// Slip is about the most by which rounding puts a line's terms off its true flow. Only interior.GainsOf measures it, and only where it can matter.
	Slip float64
}

// Radians bounds the angles across a region whose own injections add up to so much, while others send power through it.
func (g Gains) Radians(ownMW float64) float64 { return g.RadPerMW * (ownMW + OrdinaryMW) }

// CheckStandIn reports why a region that has these gains may not leave a stand-in.
func (g Gains) CheckStandIn(s *StandIn) error {
	ownMW, heldMW := s.HVDC.SizeMW(), 0.0
	for _, mw := range s.InjectionsMW {
		ownMW += math.Abs(mw)
	}
	for i := range s.LineLimits {
		heldMW += math.Abs(s.LineLimits[i].HeldMW())
	}
	if !(g.Radians(ownMW) <= mostStandInRadians) {
		return errors.New("its boundary buses are joined by far too much reactance for the power that may cross it")
	}
	if !(g.Excess <= mostExcessGain) {
		return errors.New("its lines would carry a thousand times the power that crosses it")
	}
	if !(g.Slip <= mostSlip) {
		return errors.New("its reactances so nearly cancel that rounding decides its lines' flows")
	}
	if !(heldMW+float64((1+g.Excess)*ownMW) <= mostStandInMW) {
		return errors.New("its lines carry more power than any grid's could")
	}
	return nil
}

// Gains measures a valid equivalent, and lines that are in order. Every processor gets the same bits.
func (e *Equivalent) Gains(lines Lines) (g Gains) {
	endless := Gains{RadPerMW: math.Inf(1), Excess: math.Inf(1)}
	_, roots := e.Pieces()
	grounded := make([]bool, len(e.Buses))
	for _, root := range roots {
		grounded[root] = true
	}
	factor, err := sparse.Eliminate(e.Links, grounded)
	if err != nil {
		return endless
	}
	angles := make([][]float64, len(e.Buses)) // for 1 MW from each bus to the root of its piece
	for bus := range angles {
		if !grounded[bus] {
			angles[bus] = make([]float64, len(e.Buses))
			angles[bus][bus] = 1
			factor.Solve(angles[bus], nil)
			g.RadPerMW = max(g.RadPerMW, dense.Largest(angles[bus]))
		}
	}
	for _, l := range lines {
		if slices.ContainsFunc(l.Terms, func(t Term) bool { return t.Bus >= len(e.Buses) }) {
			return endless
		}
	}
	g.ByLine = make([]float64, len(lines))
	dense.InRuns(len(lines), len(e.Buses)*len(e.Buses)/4, func(from, to int) {
		shares := make([]float64, len(e.Buses))
		for i := from; i < to; i++ {
			if len(lines[i].Terms) > 0 {
				fillShares(shares, lines[i].Terms, factor, angles)
				g.ByLine[i] = max(0, slices.Max(shares)-slices.Min(shares)-1)
			}
		}
	})
	for _, excess := range g.ByLine {
		g.Excess += excess
	}
	return g
}

// fillShares gives each bus what a line carries of 1 MW put in there. The angles at the two ends of a closed
// breaker are equal to the last digit, so its shares take a solve with fine parts.
func fillShares(shares []float64, terms []Term, factor *sparse.Factor, angles [][]float64) {
	clear(shares)
	if sparse.Stiff(terms[contingency.LargestTerm(terms)].MWPerRad) {
		x := sparse.NewVector(shares, true)
		PullOn(x, terms, 1)
		x.Solve(factor, sparse.Vector{})
		return
	}
	for _, t := range terms {
		if angles[t.Bus] != nil {
			dense.AddScaled(shares, t.MWPerRad, angles[t.Bus])
		}
	}
}
