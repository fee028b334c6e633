package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

// Nine tenths of a result and its stand-in change only with the region's topology:
// the equivalent, the ties, and the terms of the line limits. So they travel abridged,
// and the receiver restores them from the Equivalent and the Lines that it holds.

// Lines has the terms of every line that a region's stand-ins may limit, ascending
// by Branch. It leaves out their limits, which an operator may change at any time. In a pool with
// contingencies they are the region's sheet: see contingency.Line.
type Lines []Line

// A Line says how the boundary's angles move one line's flow.
type Line = contingency.Line

// Code implements wire.Value.
func (lines *Lines) Code(c *wire.Coder) { wire.List(c, (*[]Line)(lines), MaxLineLimits) }

// Validate checks the order of lines from a sender who may be hostile. Their
// figures are checked with each stand-in that uses them.
func (lines Lines) Validate() error {
	if !Ascending(lines, func(l Line) int { return l.Branch }) || slices.ContainsFunc(lines, func(l Line) bool {
		return !Ascending(l.Terms, func(t Term) int { return t.Bus + 1 })
	}) {
		return errors.New("lines, and each line's terms, must be in ascending order")
	}
	return nil
}

// CodeAbridged codes all but the boundary's buses and ties.
func (r *Result) CodeAbridged(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.codeValues(c, func() {})
	wire.List(c, &r.Priced, MaxMonitored)
}

// Restored returns a copy of an abridged result with the equivalent's buses and ties.
func (r Result) Restored(e *Equivalent) Result {
	r.Boundary.Region, r.Boundary.Buses, r.Boundary.Ties = e.Region, e.Buses, e.Ties
	return r
}

// CodeAbridged codes all but the equivalent, the sheet and the line limits' terms.
func (s *StandIn) CodeAbridged(c *wire.Coder) {
	c.Floats(&s.InjectionsMW)
	wire.Each(c, &s.LineLimits, MaxLineLimits, func(c *wire.Coder, l *Limit) { l.codeBounds(c) })
	s.Ratings.Code(c)
	s.codeScreened(c, true)
	codeMostlyZero(c, &s.RelaxationMW)
}

// Restored returns a copy of an abridged stand-in that is whole, and shares its
// terms with lines, which must be valid. A line limit that is not among them has no terms: the
// boundary cannot move its line. The copy has yet to be validated.
func (s StandIn) Restored(e *Equivalent, lines Lines) StandIn {
	s.Equivalent, s.LineLimits = *e, slices.Clone(s.LineLimits)
	if s.Screened != nil {
		s.Screened = new(*s.Screened)
		s.Screened.Sheet = lines
	}
	for i := range s.LineLimits {
		for len(lines) > 0 && lines[0].Branch < s.LineLimits[i].Branch {
			lines = lines[1:]
		}
		if len(lines) > 0 && lines[0].Branch == s.LineLimits[i].Branch {
			s.LineLimits[i].Terms, lines = lines[0].Terms, lines[1:]
		}
	}
	return s
}
