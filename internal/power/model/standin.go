package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A StandIn takes the place of an absent region: its generators and loads stay
// as last saved, while its neighbours' power still flows through it.
type StandIn struct {
	Equivalent   Equivalent
	InjectionsMW []float64 // at each boundary bus, as the last round scheduled them
	// LineLimits bound the boundary's angles so that every line of the region stays
	// within its limit. They are ascending by Branch. A line is left out if
	// those angles cannot move its flow, or if another would always bind first.
	// Where limits give way, every line that is or could be overloaded has a line limit.
	// So has every line that counts in an interface.
	LineLimits []Limit
	Ratings    Ratings // as the region last gave them
	// Screened is nil in a pool without contingencies.
	Screened     *Screened
	RelaxationMW float64 // that of the dispatch that it was left by
}

// EmptyStandIn takes the place of an absent region that has left no stand-in. It
// has no bus and lists no tie. A tie needs both its ends, so all the region's ties
// count as open.
func EmptyStandIn(region int) *StandIn { return &StandIn{Equivalent: Equivalent{Region: region}} }

// Code implements wire.Value.
func (s *StandIn) Code(c *wire.Coder) {
	s.Equivalent.Code(c)
	c.Floats(&s.InjectionsMW)
	wire.List(c, &s.LineLimits, MaxLineLimits)
	s.Ratings.Code(c)
	s.codeScreened(c, false)
	codeMostlyZero(c, &s.RelaxationMW)
}

// Boundary returns the absent region's boundary values under its slice.
func (s *StandIn) Boundary(slice *Slice) (*Boundary, error) {
	if err := slice.Validate(&s.Equivalent, len(s.LineLimits), 0); err != nil {
		return nil, err
	}
	b := NewBoundary(&s.Equivalent, slice, slice.LineShadows, func(i int) int { return s.LineLimits[i].Branch })
	b.Ratings, b.InterfaceLinesMW = s.Ratings, s.Ratings.LinesMW(s.FlowsMW(slice.WideAngles()))
	b.Curtailed, b.Contingencies = s.Curtailments(slice.Curtail), s.Count()
	return b, nil
}

// HeldMW is the part of a limited line's flow that the boundary's angles do not cause. A line limit's
// bounds are the line's rating either way, less that. For a line that a report monitors it is 0.
func (l *Limit) HeldMW() float64 { return -(l.LowMW + l.HighMW) / 2 }

func (l *Limit) RatingMW() float64 { return (l.HighMW - l.LowMW) / 2 }

// FlowsMW returns the flows, by ID, of the lines that count in the region's interfaces.
func (s *StandIn) FlowsMW(angles sparse.Vector) map[int]float64 {
	flowsMW := map[int]float64{}
	for _, id := range s.Ratings.Lines(s.Equivalent.Ties) {
		g := s.LineLimit(id)
		flowsMW[id] = contingency.FlowAt(g.Terms, angles) + g.HeldMW()
	}
	return flowsMW
}

// LineLimit finds a line's line limit, or returns nil.
func (s *StandIn) LineLimit(branch int) *Limit {
	if i, ok := slices.BinarySearchFunc(s.LineLimits, branch, func(g Limit, branch int) int { return g.Branch - branch }); ok {
		return &s.LineLimits[i]
	}
	return nil
}
