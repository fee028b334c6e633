package admm

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Result is a region's part of a dispatch.
type Result struct {
	Outputs  Outputs
	Boundary Boundary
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
	Ties       []grid.Tie   // as this region lists them
	TieShadows []float64    // one for each
	Binding    []Constraint // the region's own lines that have a shadow price, ascending
	// SlackMW is how far limits gave way, 5 kW at most. Whoever signs a dispatch
	// with nobody absent must insist that it is 0.
	SlackMW float64
	// RoundingMW is how far the rounding of the region's own outputs moved its
	// injections at the boundary. Only that region's check uses it.
	RoundingMW float64
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.Code(c)
}

// Code implements wire.Value.
func (b *Boundary) Code(c *wire.Coder) {
	wire.Uint(c, &b.Region)
	wire.Each(c, &b.Buses, maxBoundaryBuses, wire.Uint[int])
	c.Floats(&b.Angles)
	c.Floats(&b.Prices)
	c.Floats(&b.FineAngles)
	c.Floats(&b.FinePrices)
	wire.Each(c, &b.Ties, maxTies, codeTie)
	wire.Each(c, &b.TieShadows, maxTies, codeMostlyZero)
	wire.Each(c, &b.Binding, maxGuards, codeConstraint)
	codeMostlyZero(c, &b.SlackMW)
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
		within(maxAngle, b.Angles...) && within(maxPrice, b.Prices...) && within(maxMultiplier, b.TieShadows...) &&
		validFine(b.FineAngles, b.Angles) && validFine(b.FinePrices, b.Prices) &&
		validSlack(b.SlackMW) && ascending(b.Binding, func(l Constraint) int { return l.Branch })
	for _, l := range b.Binding {
		ok = ok && l.Shadow != 0 && within(maxMultiplier, l.Shadow)
	}
	if !ok {
		return errors.New("boundary values must be sane, one for each bus and tie, with binding lines ascending")
	}
	return nil
}

// Validate checks a result from a sender who may be hostile, as far as that can
// be done without the region's data: what it publishes for its boundary buses,
// ties and binding lines must be what it shows its neighbours.
func (r *Result) Validate() error {
	b, prices := &r.Boundary, r.Outputs.Prices
	if err := errors.Join(r.Outputs.Validate(), b.Validate()); err != nil {
		return err
	}
	ok := slices.Equal(r.Outputs.Constraints, b.Constraints())
	for i, bus := range b.Buses {
		at, found := slices.BinarySearchFunc(prices, bus, func(p Price, bus int) int { return p.Bus - bus })
		ok = ok && found && within(1.5*step, prices[at].LMP-b.Prices[i])
	}
	if !ok {
		return errors.New("the published prices or constraints are not those of the boundary values")
	}
	return nil
}

// Describes reports whether the boundary values and the stand-in are both for
// the network of this equivalent.
func (e *Equivalent) Describes(b *Boundary, s *StandIn) bool {
	return b.isOf(e) && b.isOf(&s.Equivalent) && slices.Equal(e.Links, s.Equivalent.Links)
}

// Matches reports whether b repeats the equivalent and slice that it came from.
// A region that misstates its boundary makes its neighbours' checks fail, and
// this tells whose fault that is.
func (b *Boundary) Matches(e *Equivalent, s *Slice) bool {
	return b.Region == e.Region && slices.Equal(b.Buses, e.Buses) && slices.Equal(b.Ties, e.Ties) &&
		slices.Equal(b.Angles, s.Angles) && slices.Equal(b.Prices, s.Prices) &&
		slices.Equal(b.FineAngles, s.FineAngles) && slices.Equal(b.FinePrices, s.FinePrices) &&
		slices.Equal(b.TieShadows, s.TieShadows) && b.SlackMW == s.SlackMW
}

// newBoundary reads a valid slice. Its lines have these shadow prices, and the
// IDs that branch gives.
func newBoundary(e *Equivalent, s *Slice, shadows []float64, branch func(i int) int) *Boundary {
	b := &Boundary{Region: e.Region, Buses: e.Buses, Angles: s.Angles, Prices: s.Prices,
		FineAngles: s.FineAngles, FinePrices: s.FinePrices,
		Ties: e.Ties, TieShadows: s.TieShadows, SlackMW: s.SlackMW}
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
	add := func(branch int, shadow float64) {
		if shadow = rounded(shadow, stepsPerUnit); shadow != 0 {
			list = append(list, Constraint{branch, shadow})
		}
	}
	for _, l := range b.Binding {
		add(l.Branch, l.Shadow)
	}
	for i := range b.Ties {
		if _, isFrom := ownEnd(b.Buses, &b.Ties[i]); isFrom {
			add(b.Ties[i].ID, b.TieShadows[i])
		}
	}
	slices.SortFunc(list, byBranch)
	return list
}

// Result returns what the region would publish if a round were the last, and
// the stand-in that it would leave behind. It returns false unless the region
// had settled and the round was Closing: a series of earlier results would
// trace out its offers.
func (r *Region) Result(round uint64) (*Result, *StandIn, bool) {
	s := r.state(round)
	if s == nil || !s.report.Settled() || !s.slice.Closing {
		return nil, nil, false
	}
	result := r.result(s)
	if result.Outputs.Validate() != nil {
		return nil, nil, false
	}
	return result, r.standIn(s), true
}

func (r *Region) result(s *state) *Result {
	b := newBoundary(r.interior.equivalent, s.slice, s.shadows, func(i int) int { return s.watch[i].limit.Branch })
	outputMW, roundingMW := make([]float64, len(r.units)), make([]float64, len(r.idle))
	for i, u := range r.units {
		outputMW[i] = rounded(s.supplies[i].mw, stepsPerUnit)
		roundingMW[u.bus] += outputMW[i] - s.supplies[i].mw
	}
	b.RoundingMW = r.interior.atBoundaryMW(roundingMW)
	return &Result{publish(r.data, r.units, outputMW, r.prices(s, s.slice.Prices, s.shadows), b), *b}
}

// publish lists and sums the units' rounded outputs and the buses' prices.
func publish(data *grid.Region, units []unit, outputMW, prices []float64, b *Boundary) Outputs {
	o := Outputs{Constraints: b.Constraints()}
	for i, bus := range data.Buses {
		price, loadMW := rounded(prices[i], stepsPerUnit), bus.LoadMW+bus.ShuntMW
		o.Prices = append(o.Prices, Price{bus.ID, price})
		o.LoadMW += loadMW
		o.LoadPaymentPerH += price * loadMW
	}
	next := 0
	for _, g := range data.Gens {
		mw := 0.0
		if g.InService {
			mw = outputMW[next]
			o.CostPerH += (g.C2*mw+g.C1)*mw + g.C0
			o.GenRevenuePerH += o.Prices[units[next].bus].LMP * mw
			next++
		}
		o.Gens = append(o.Gens, Output{g.ID, mw})
	}
	o.LoadMW = rounded(o.LoadMW, stepsPerUnit)
	o.CostPerH = rounded(o.CostPerH, stepsPerDollar)
	for _, sum := range []*float64{&o.LoadPaymentPerH, &o.GenRevenuePerH} {
		*sum = rounded(min(max(*sum, -maxPaymentPerH), maxPaymentPerH), stepsPerDollar)
	}
	return o
}
