package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Result is a region's part of a dispatch.
type Result struct {
	Outputs  Outputs
	Boundary Boundary
	// Priced describes each of Boundary.Binding, so that replicas can check the
	// prices at the region's border. It is no part of the dispatch.
	Priced []Limit
}

// A Boundary is what a region and its neighbours need, at full precision, to
// check a dispatch where they meet. It is not part of the ledger.
type Boundary struct {
	Region     int
	Buses      []int // as in the equivalent
	Angles     []float64
	Prices     []float64
	FineAngles []float64 // as in the slice
	FinePrices []float64
	Ties       []grid.Tie   // as in the equivalent
	TieShadows []float64    // one for each
	Binding    []Constraint // the region's own lines that have a shadow price, ascending
	Ratings    Ratings      // as in the report or the stand-in
	// InterfaceLinesMW has, for each interface of those, what the region's own lines add to its flow.
	InterfaceLinesMW []float64
	// RelaxationMW is how far limits gave way, 5 kW at most. Whoever signs a dispatch must insist on AllowedRelaxation.
	RelaxationMW float64
	LineCap      float64    // as in the slice; whoever signs must insist that it is the pool's
	Islands      IslandTies // as in the slice
	Curtail      []float64  // likewise
	// Curtailed is what those shares take from an absent region's held exchange.
	Curtailed Curtailments
	Pricing
	Contingencies contingency.Count // that the region owns, as it last counted them
	Elsewhere     bool              // as in the slice
	// RoundingMW is how far the rounding of the region's own outputs moved its
	// injections at the boundary. Only that region's check uses it.
	RoundingMW float64
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.Code(c)
	wire.List(c, &r.Priced, MaxMonitored)
}

// Code implements wire.Value.
func (b *Boundary) Code(c *wire.Coder) {
	wire.Uint(c, &b.Region)
	wire.Each(c, &b.Buses, MaxBoundaryBuses, wire.Uint[int])
	b.codeValues(c, func() { wire.Each(c, &b.Ties, MaxTies, codeTie) })
}

func (b *Boundary) codeValues(c *wire.Coder, ties func()) {
	c.Floats(&b.Angles)
	c.Floats(&b.Prices)
	c.Floats(&b.FineAngles)
	c.Floats(&b.FinePrices)
	ties()
	wire.Each(c, &b.TieShadows, MaxTies, codeMostlyZero)
	wire.Each(c, &b.Binding, MaxLineLimits, codeConstraint)
	b.Ratings.Code(c)
	c.Floats(&b.InterfaceLinesMW)
	codeMostlyZero(c, &b.RelaxationMW)
	codeMostlyZero(c, &b.LineCap)
	c.Floats(&b.Curtail)
	b.Curtailed.Code(c)
	b.Islands.Code(c)
	b.Pricing.Code(c)
	b.Contingencies.Code(c)
	c.Bool(&b.Elsewhere)
	codeMostlyZero(c, &b.RoundingMW)
}

func codeConstraint(c *wire.Coder, l *Constraint) {
	wire.Uint(c, &l.Branch)
	c.Float(&l.Shadow)
}

// Validate checks boundary values from a sender who may be hostile.
func (b *Boundary) Validate() error {
	if err := validateBorder(b.Region, b.Buses, b.Ties); err != nil {
		return err
	}
	ok := len(b.Angles) == len(b.Buses) && len(b.Prices) == len(b.Buses) && len(b.TieShadows) == len(b.Ties) &&
		dense.Within(maxAngle, b.Angles...) && dense.Within(MaxPrice, b.Prices...) && dense.Within(MaxMultiplier, b.TieShadows...) &&
		validFine(b.FineAngles, b.Angles) && validFine(b.FinePrices, b.Prices) && validShares(b.Curtail, len(b.Buses)) &&
		len(b.InterfaceLinesMW) == len(b.Ratings.Interfaces) && dense.Within(MaxBaseMW, b.InterfaceLinesMW...) &&
		b.Islands.Valid(len(b.Ties)) && validRelaxation(b.RelaxationMW) && validCap(b.LineCap) && Ascending(b.Binding, func(l Constraint) int { return l.Branch })
	for _, l := range b.Binding {
		ok = ok && l.Shadow != 0 && dense.Within(MaxMultiplier, l.Shadow)
	}
	if !ok {
		return errors.New("boundary values must be sane, one for each bus and tie, with binding lines ascending")
	}
	return errors.Join(b.Ratings.Validate(b.Ties), b.Curtailed.Validate(), b.checkNet())
}

// Validate checks the shape of a result from a sender who may be hostile.
func (r *Result) Validate() error { return errors.Join(r.Outputs.Validate(), r.Boundary.Validate()) }

// Describes reports whether the boundary values and the stand-in are both for
// the network of this equivalent.
func (e *Equivalent) Describes(b *Boundary, s *StandIn) bool {
	return b.IsOf(e) && b.IsOf(&s.Equivalent) && slices.Equal(e.Links, s.Equivalent.Links)
}

// Repeats reports whether b has the slice's values for its buses and ties.
func (b *Boundary) Repeats(s *Slice) bool {
	return b.Elsewhere == s.Elsewhere && slices.Equal(b.Angles, s.Angles) && slices.Equal(b.Prices, s.Prices) &&
		slices.Equal(b.FineAngles, s.FineAngles) && slices.Equal(b.FinePrices, s.FinePrices) && slices.Equal(b.Curtail, s.Curtail) &&
		slices.Equal(b.TieShadows, s.TieShadows) && b.RelaxationMW == s.RelaxationMW && b.LineCap == s.LineCap &&
		b.Pricing.equal(&s.Pricing) && slices.Equal(b.Islands, s.Islands)
}

// NewBoundary reads a valid slice. Its lines have these shadow prices, and the
// IDs that branch gives.
func NewBoundary(e *Equivalent, s *Slice, shadows []float64, branch func(i int) int) *Boundary {
	b := &Boundary{Region: e.Region, Buses: e.Buses, Angles: s.Angles, Prices: s.Prices,
		FineAngles: s.FineAngles, FinePrices: s.FinePrices,
		Ties: e.Ties, TieShadows: s.TieShadows, RelaxationMW: s.RelaxationMW, LineCap: s.LineCap, Curtail: s.Curtail,
		Islands: s.Islands, Pricing: s.Pricing, Elsewhere: s.Elsewhere}
	for i, shadow := range shadows {
		if shadow != 0 {
			b.Binding = append(b.Binding, Constraint{branch(i), shadow})
		}
	}
	slices.SortFunc(b.Binding, byBranch)
	return b
}

func byBranch(a, b Constraint) int { return a.Branch - b.Branch }

// Constraints returns the region's binding lines, and its binding ties whose
// From end is here, rounded and sorted as in Outputs. An absent region has no
// fresh outputs, so a dispatch takes its constraints from here. b must be valid.
func (b *Boundary) Constraints() []Constraint {
	var list []Constraint
	for _, s := range b.ownRatings() {
		if shadow := Rounded(s.SignedShadow(), StepsPerUnit); shadow != 0 {
			list = append(list, Constraint{s.Group, shadow})
		}
	}
	return list
}
