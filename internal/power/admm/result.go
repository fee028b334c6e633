package admm

import (
	"cmp"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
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
	// SlackMW is how far limits gave way, 5 kW at most. Whoever signs a dispatch must insist on AllowedSlack.
	SlackMW float64
	LineCap float64    // as in the slice; whoever signs must insist that it is the pool's
	Islands IslandTies // as in the slice
	Curtail []float64  // likewise
	// Curtailed is what those shares take from an absent region's held exchange.
	Curtailed Curtailments
	Pricing
	Contingencies secure.Count // that the region owns, as it last counted them
	Elsewhere     bool         // as in the slice
	// RoundingMW is how far the rounding of the region's own outputs moved its
	// injections at the boundary. Only that region's check uses it.
	RoundingMW float64
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.Code(c)
	wire.List(c, &r.Priced, maxWatched)
}

// Code implements wire.Value.
func (b *Boundary) Code(c *wire.Coder) {
	wire.Uint(c, &b.Region)
	wire.Each(c, &b.Buses, maxBoundaryBuses, wire.Uint[int])
	b.codeValues(c, func() { wire.Each(c, &b.Ties, maxTies, codeTie) })
}

func (b *Boundary) codeValues(c *wire.Coder, ties func()) {
	c.Floats(&b.Angles)
	c.Floats(&b.Prices)
	c.Floats(&b.FineAngles)
	c.Floats(&b.FinePrices)
	ties()
	wire.Each(c, &b.TieShadows, maxTies, codeMostlyZero)
	wire.Each(c, &b.Binding, maxGuards, codeConstraint)
	b.Ratings.Code(c)
	c.Floats(&b.InterfaceLinesMW)
	codeMostlyZero(c, &b.SlackMW)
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
		within(maxAngle, b.Angles...) && within(maxPrice, b.Prices...) && within(maxMultiplier, b.TieShadows...) &&
		validFine(b.FineAngles, b.Angles) && validFine(b.FinePrices, b.Prices) && validShares(b.Curtail, len(b.Buses)) &&
		len(b.InterfaceLinesMW) == len(b.Ratings.Interfaces) && within(maxBaseMW, b.InterfaceLinesMW...) &&
		b.Islands.valid(len(b.Ties)) && validSlack(b.SlackMW) && validCap(b.LineCap) && ascending(b.Binding, func(l Constraint) int { return l.Branch })
	for _, l := range b.Binding {
		ok = ok && l.Shadow != 0 && within(maxMultiplier, l.Shadow)
	}
	if !ok {
		return errors.New("boundary values must be sane, one for each bus and tie, with binding lines ascending")
	}
	return errors.Join(b.Ratings.validate(b.Ties), b.Curtailed.Validate(), b.checkNet())
}

// Validate checks the shape of a result from a sender who may be hostile.
func (r *Result) Validate() error { return errors.Join(r.Outputs.Validate(), r.Boundary.Validate()) }

// checkPublished sees that what a region publishes for its boundary buses, ties
// and binding lines is what it shows its neighbours.
func (r *Result) checkPublished() error {
	b := &r.Boundary
	ok := slices.Equal(r.Outputs.Constraints, b.Constraints())
	for i, bus := range b.Buses {
		price, found := r.Outputs.price(bus)
		ok = ok && found && within(1.5*step, price-b.Prices[i])
	}
	if !ok {
		return errors.New("its published prices or constraints are not those of its boundary values")
	}
	return nil
}

// Describes reports whether the boundary values and the stand-in are both for
// the network of this equivalent.
func (e *Equivalent) Describes(b *Boundary, s *StandIn) bool {
	return b.isOf(e) && b.isOf(&s.Equivalent) && slices.Equal(e.Links, s.Equivalent.Links)
}

// Repeats reports whether b has the slice's values for its buses and ties.
func (b *Boundary) Repeats(s *Slice) bool {
	return b.Elsewhere == s.Elsewhere && slices.Equal(b.Angles, s.Angles) && slices.Equal(b.Prices, s.Prices) &&
		slices.Equal(b.FineAngles, s.FineAngles) && slices.Equal(b.FinePrices, s.FinePrices) && slices.Equal(b.Curtail, s.Curtail) &&
		slices.Equal(b.TieShadows, s.TieShadows) && b.SlackMW == s.SlackMW && b.LineCap == s.LineCap &&
		b.Pricing.equal(&s.Pricing) && slices.Equal(b.Islands, s.Islands)
}

// newBoundary reads a valid slice. Its lines have these shadow prices, and the
// IDs that branch gives.
func newBoundary(e *Equivalent, s *Slice, shadows []float64, branch func(i int) int) *Boundary {
	b := &Boundary{Region: e.Region, Buses: e.Buses, Angles: s.Angles, Prices: s.Prices,
		FineAngles: s.FineAngles, FinePrices: s.FinePrices,
		Ties: e.Ties, TieShadows: s.TieShadows, SlackMW: s.SlackMW, LineCap: s.LineCap, Curtail: s.Curtail,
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
		if shadow := rounded(s.signedShadow(), stepsPerUnit); shadow != 0 {
			list = append(list, Constraint{s.Group, shadow})
		}
	}
	return list
}

// ClaimFrom says that no earlier round can be the last, which spares the region
// the work of preparing results for them.
func (r *Region) ClaimFrom(round uint64) { r.minRound = round }

// Result returns what the region would publish if a round were the last, and
// the stand-in that it would leave behind. It returns false unless the region
// had settled and the round was Closing: a series of earlier results would
// trace out its offers.
func (r *Region) Result(round uint64) (*Result, *StandIn, bool) {
	c := r.Claim(round)
	if c == nil {
		return nil, nil, false
	}
	return c.Result, c.StandIn, true
}

// Claim returns the same with the report on that round, or nil.
func (r *Region) Claim(round uint64) *Claim {
	if s := r.state(round); s != nil {
		return s.claim
	}
	return nil
}

// attachClaim gives a new state its claim, if its report owes one. The region
// first puts the claim through every check that others will make of it, and
// through its own final check, with tighter tolerances. If it fails, the region
// has not settled after all, and its report says so. Thus no slice and no data
// can make a region sign a claim that could be held against it.
func (r *Region) attachClaim(from, s *state) {
	if s.round < r.minRound || s.slice == nil || !s.report.MustClaim(s.slice) {
		return
	}
	c := r.claim(s)
	if r.checkClaim(c, ownLeeway) == nil && c.follows(from.report, s.slice, ownLeeway) == nil {
		s.claim = &c
	} else {
		s.report.Residuals.MismatchMW = 2 * settledMismatchMW
	}
}

func (r *Region) claim(s *state) Claim {
	return Claim{s.report, r.result(s), r.standIn(s), r.data.Penalties, r.data.Contingencies}
}

// checkClaim checks a claim against itself, and against the region's data.
func (r *Region) checkClaim(c Claim, k leeway) error {
	if err := errors.Join(c.Result.Validate(), c.StandIn.Validate()); err != nil {
		return err
	}
	if err := c.consistent(new(r.data.Outline()), k); err != nil {
		return err
	}
	injectionsMW, allowedMW, err := r.interior.checkResult(r.data, c.Result, k)
	if err == nil && !within(allowedMW, distanceMW(injectionsMW, c.StandIn.InjectionsMW)) {
		return errors.New("its rounded outputs are too far from what was scheduled")
	}
	return cmp.Or(err, r.checkOwnPairs(c.Result, k))
}

func (r *Region) result(s *state) *Result {
	b := newBoundary(r.interior.equivalent, s.slice, s.shadows, func(i int) int { return s.watch[i].limit.Branch })
	b.Ratings, b.InterfaceLinesMW = r.ratings, r.ratings.linesMW(r.scheduledFlowsMW(s))
	if s.survey != nil {
		b.Contingencies = s.survey.Count
	}
	amounts, roundingMW := injectedMW(r.units, s.supplies), make([]float64, len(r.idle))
	for _, units := range bySource(r.units) {
		u, exactMW := &units[0], amounts[units[0].source]
		amounts[u.source] = rounded(exactMW, stepsPerUnit)
		roundingMW[u.bus] += amounts[u.source] - exactMW
	}
	b.RoundingMW = r.interior.atBoundaryMW(roundingMW)
	watched := make([]Limit, len(s.watch))
	for i, w := range s.watch {
		watched[i] = w.limit
	}
	return &Result{publish(r.data, r.interior, amounts, r.prices(s, s.slice.Prices, s.shadows), b), *b, b.priced(watched)}
}

// publish lists and sums the sources' rounded amounts and the buses' prices.
func publish(data *grid.Region, n *interior, injectedMW map[source]float64, prices []float64, b *Boundary) Outputs {
	o := Outputs{Constraints: b.Constraints()}
	for i, bus := range data.Buses {
		price, loadMW := rounded(prices[i], stepsPerUnit), bus.LoadMW+bus.ShuntMW
		shortMW := injectedMW[source{shortage, bus.ID}]
		if shortMW > 0 {
			o.Shortages = append(o.Shortages, Unbalance{bus.ID, shortMW})
		}
		if mw := -injectedMW[source{surplus, bus.ID}]; mw > 0 {
			o.Surpluses = append(o.Surpluses, Unbalance{bus.ID, mw})
		}
		o.Prices = append(o.Prices, Price{bus.ID, price})
		o.LoadMW += loadMW
		o.LoadPaymentPerH += prices[i] * (loadMW - shortMW) // unrounded, since huge loads that cancel would magnify that
	}
	for _, g := range data.Gens {
		mw := injectedMW[source{generator, g.ID}]
		if g.InService {
			o.CostPerH += g.CostPerH(mw)
			o.GenRevenuePerH += o.Prices[n.position(g.Bus)].LMP * mw
		}
		o.Gens = append(o.Gens, Output{g.ID, mw})
	}
	o.LoadMW = rounded(o.LoadMW, stepsPerUnit)
	for _, sum := range []*float64{&o.CostPerH, &o.LoadPaymentPerH, &o.GenRevenuePerH} {
		*sum = RoundedPerH(*sum)
	}
	return o
}
