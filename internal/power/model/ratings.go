package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Ratings are the limits that a region gives for what it shares with others. They are inputs, like
// its offers, and no part of its Equivalent: a new rating makes nobody factor a network again.
//
// The opening report states them for the whole interval. Each later report, the boundary values
// and the stand-in repeat them, so that a round or a dispatch can be checked by itself.
type Ratings struct {
	Ties []Rating // one for each of the equivalent's ties
	// Interfaces are ascending. Each lists those of the region's ties, and of its lines in service,
	// that count in it. A report monitors all those lines, and a stand-in limits them.
	Interfaces []grid.LimitedInterface
	Supplies   Supplies
	HVDC       []grid.Link // ascending, as the region's end has them

	Obligations []grid.Obligation // ascending by zone and then by product
	Tangents    Tangents
	Outside     grid.OutsideFigures // see outside.go
}

// A Rating is a branch's limit as the network is, and after the loss of another. 0 means none.
type Rating struct{ LimitMW, EmergencyMW float64 }

// Lower returns what holds of two ends' ratings of a tie.
func (r Rating) Lower(other Rating) Rating {
	least := func(a, b float64) float64 {
		if a == 0 || b == 0 {
			return max(a, b)
		}
		return min(a, b)
	}
	return Rating{least(r.LimitMW, other.LimitMW), least(r.EmergencyMW, other.EmergencyMW)}
}

// RatingOf returns a branch's two ratings.
func RatingOf(b *grid.Branch) Rating { return Rating{b.LimitMW, b.EmergencyMW} }

// Equal reports whether two regions' ratings are the same.
func (r *Ratings) Equal(other *Ratings) bool {
	return slices.Equal(r.Ties, other.Ties) &&
		slices.Equal(r.Supplies, other.Supplies) &&
		slices.Equal(r.Obligations, other.Obligations) &&
		r.Tangents.Equal(&other.Tangents) &&
		r.Outside.Equal(other.Outside) &&
		slices.EqualFunc(r.HVDC, other.HVDC, grid.Link.Equal) &&
		slices.EqualFunc(r.Interfaces, other.Interfaces, grid.LimitedInterface.Equal)
}

// Lines returns the IDs of the lines that count in any of the interfaces, ascending.
func (r *Ratings) Lines(ties []grid.Tie) (ids []int) {
	for _, f := range r.Interfaces {
		for _, signed := range f.Branches {
			if _, isTie := FindTie(ties, max(signed, -signed)); !isTie {
				ids = append(ids, max(signed, -signed))
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Validate checks the ratings of a region that has these ties.
func (r *Ratings) Validate(ties []grid.Tie) error {
	if len(r.Ties) != len(ties) || slices.ContainsFunc(r.Ties, func(t Rating) bool {
		return !dense.Within(grid.MaxMW, t.LimitMW, t.EmergencyMW) || min(t.LimitMW, t.EmergencyMW) < 0
	}) {
		return errors.New("each tie needs its two ratings, which must be sane and not negative")
	}
	if len(r.Supplies) != 0 && len(r.Supplies) != len(ties) {
		return errors.New("a region must state the supply at each of its ties, or at none")
	}
	if err := cmp.Or(validateObligations(r.Obligations), validateOutside(r.Outside)); err != nil {
		return err
	}
	for i, t := range ties {
		if grid.IsEquivalent(t.ID) && (!t.InService || r.Ties[i] != Rating{}) {
			return fmt.Errorf("tie %d: %w", t.ID, grid.ErrEquivalent)
		}
	}
	if len(r.Interfaces) > grid.MaxInterfaces || !Ascending(r.Interfaces, func(f grid.LimitedInterface) int { return f.ID }) {
		return fmt.Errorf("a region may list at most %d interfaces, in ascending order", grid.MaxInterfaces)
	}
	for _, f := range r.Interfaces {
		if err := f.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// validateWith also sees that the flow of every line in an interface follows from one of the limits.
func (r *Ratings) validateWith(e *Equivalent, limits []Limit) error {
	if err := cmp.Or(r.Validate(e.Ties), validateLinks(r.HVDC, e.Region, e.Buses), r.Tangents.validate(e)); err != nil || len(r.Interfaces) == 0 {
		return err
	}
	described := make(map[int]bool, len(limits))
	for _, l := range limits {
		described[l.Branch] = true
	}
	for _, id := range r.Lines(e.Ties) {
		if !described[id] {
			return fmt.Errorf("line %d counts in an interface, so it must be monitored, or limited by its stand-in", id)
		}
	}
	return nil
}

// Code implements wire.Value.
func (r *Ratings) Code(c *wire.Coder) {
	codeOutside(c, &r.Outside)
	wire.Each(c, &r.Ties, MaxTies, func(c *wire.Coder, t *Rating) {
		codeRating(c, &t.LimitMW)
		codeRating(c, &t.EmergencyMW)
	})
	wire.Each(c, &r.Interfaces, grid.MaxInterfaces, CodeLimitedInterface)
	wire.List(c, (*[]Supply)(&r.Supplies), MaxTies)
	wire.Each(c, &r.HVDC, grid.MaxLinks, codeLink)
	codeObligations(c, &r.Obligations)
	r.Tangents.Code(c)
}

// LinesMW returns what the region's lines add to each of its interfaces. flowsMW has no tie.
func (r *Ratings) LinesMW(flowsMW map[int]float64) (sums []float64) {
	for _, f := range r.Interfaces {
		mw := 0.0
		for _, signed := range f.Branches {
			if signed > 0 {
				mw += flowsMW[signed]
			} else {
				mw -= flowsMW[-signed]
			}
		}
		sums = append(sums, mw)
	}
	return sums
}
