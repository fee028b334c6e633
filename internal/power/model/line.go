package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A Limit keeps a line inside a region between LowMW and HighMW. The line's
// flow is the sum of Terms, plus, in a report, a part that follows prices.
type Limit struct {
	Branch        int
	LowMW, HighMW float64
	Terms         []Term // ascending by Bus; they sum to zero in each piece

	lostMW float64 // what the bounds have too few digits for, of a stand-in's held flow: up to 0.06 W if the line has no rating
}

// A Term is the flow that one radian at a boundary bus drives through a line.
type Term = contingency.Term

// HeldMW is the part of a limited line's flow that the boundary's angles do not cause. A line limit's
// bounds are the line's rating either way, less that. For a line that a report monitors it is 0.
func (l *Limit) HeldMW() float64 { return -(l.LowMW+l.HighMW)/2 + l.lostMW }

// Hold adds to the held flow, and keeps all its digits. Lines in series must carry the same flow, or their limits are no twins.
func (l *Limit) Hold(mw float64) {
	heldMW := l.HeldMW() + mw
	l.LowMW -= mw
	l.HighMW = max(l.HighMW-mw, math.Nextafter(l.LowMW, math.Inf(1))) // a tiny rating must not round to none
	l.lostMW = heldMW + (l.LowMW+l.HighMW)/2
}

// RatingMW is the line's rating, either way.
func (l *Limit) RatingMW() float64 { return (l.HighMW - l.LowMW) / 2 }

// SameLimit reports whether two limits are the same to the bit.
func SameLimit(a, b Limit) bool {
	return a.Branch == b.Branch && a.LowMW == b.LowMW && a.HighMW == b.HighMW && SameTerms(a.Terms, b.Terms)
}

// SameTerms reports whether two lists are equal. Most that are compared are one list in memory.
func SameTerms(a, b []Term) bool { return oneList(a, b) || slices.Equal(a, b) }

func oneList[T any](a, b []T) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }

// Code implements wire.Value.
func (l *Limit) Code(c *wire.Coder) {
	l.codeBounds(c)
	wire.Each(c, &l.Terms, MaxBoundaryBuses, codeTerm)
}

func (l *Limit) codeBounds(c *wire.Coder) {
	wire.Uint(c, &l.Branch)
	c.Float(&l.LowMW)
	c.Float(&l.HighMW)
}

func codeTerm(c *wire.Coder, t *Term) {
	wire.Uint(c, &t.Bus)
	c.Float(&t.MWPerRad)
}

// ValidateLimits also demands that a line's terms lie in one piece and cancel,
// for otherwise its flow would depend on where angles are measured from.
func ValidateLimits(limits []Limit, e *Equivalent) error {
	if len(limits) == 0 {
		return nil
	}
	piece, _ := sparse.Pieces(e.Links, len(e.Buses))
	for _, l := range limits {
		_, isTie := FindTie(e.Ties, l.Branch)
		ok := !isTie && l.Branch > 0 && (l.Branch <= MaxID || grid.IsLead(l.Branch)) && l.LowMW < l.HighMW && dense.Within(2*MaxMWPerRad, l.LowMW, l.HighMW)
		if !ok || !validTerms(l.Terms, e, piece) {
			return fmt.Errorf("line %d must be no tie, and needs sane bounds, and ascending terms that cancel within one piece", l.Branch)
		}
	}
	return nil
}

// validTerms takes the piece of each of the equivalent's buses.
func validTerms(terms []Term, e *Equivalent, piece []int) bool {
	ok, last, sum, size := true, -1, 0.0, 0.0
	for _, t := range terms {
		ok = ok && t.Bus > last && t.Bus < len(piece) && piece[t.Bus] == piece[terms[0].Bus]
		last, sum, size = t.Bus, sum+t.MWPerRad, size+math.Abs(t.MWPerRad)
	}
	sane := dense.Within(MaxMWPerRad, size) || dense.Within(maxStiffMWPerRad, size) && e.Stiff()
	return ok && sane && dense.Within(1e-13*size, sum)
}

// PullOn adds a line's pull on the prices of the buses that drive its flow. It
// is the transpose of FlowAt.
func PullOn(pull sparse.Vector, terms []Term, shadow float64) {
	if len(terms) > 0 {
		PullFrom(pull, terms, terms[contingency.LargestTerm(terms)].Bus, shadow)
	}
}

// PullFrom is PullOn for a caller that knows the bus of the largest term.
func PullFrom(pull sparse.Vector, terms []Term, origin int, shadow float64) {
	sum := pull.At(origin)
	for _, t := range terms {
		switch {
		case t.Bus == origin:
		case pull.Fine == nil:
			pull.Coarse[t.Bus] -= float64(shadow * t.MWPerRad)
			sum.Coarse += float64(shadow * t.MWPerRad)
		default:
			amount := sparse.ExactProduct(shadow, t.MWPerRad)
			pull.Set(t.Bus, pull.At(t.Bus).Minus(amount))
			sum = sum.Gather(amount)
		}
	}
	pull.Set(origin, sum.Plus(sparse.Wide{}))
}

// Lines has the terms of every line that a region's stand-ins may limit, ascending
// by Branch. It leaves out their limits, which an operator may change at any time. In a pool with
// contingencies they are the region's sheet: see contingency.Line.
type Lines []Line

// A Line says how the boundary's angles move one line's flow.
type Line = contingency.Line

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

// ValidateSheet checks valid lines as the sheet of a region that has this valid equivalent.
func (lines Lines) ValidateSheet(e *Equivalent) error {
	limits := make([]Limit, len(lines))
	for i := range lines {
		if err := lines[i].Validate(); err != nil {
			return err
		}
		limits[i] = Limit{Branch: lines[i].Branch, LowMW: -1, HighMW: 1, Terms: lines[i].Terms}
	}
	return ValidateLimits(limits, e)
}
