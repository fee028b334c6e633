package admm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// What a region tolerates in a dispatch that it signs. Each is a small multiple
// of the stopping rule, so that a converged round passes, and no more, because
// a coordinator could use up every region's tolerance in the same direction.
const (
	// signedMismatchMW is allowed once between the scheduled injections and the
	// flows at the border, and once for each share (see sizeOf) between those
	// injections and the region's outputs.
	signedMismatchMW = 1.5 * settledMismatchMW
	signedOverloadMW = 3e-4                  // a line's flow is worked out from rounded outputs,
	signedTieMW      = 3 * settledOverloadMW // and a tie's from the angles
	signedPrice      = 1.5 * maxPriceLeeway * settledPrice
	// signedStrain is by how many times priceError a boundary price may differ from
	// the one that its neighbours' prices imply. That is $1e-9/MWh at ordinary prices.
	signedStrain = 10
	step         = 1 / stepsPerUnit
)

// A leeway is a multiple of a check's tolerances. Each party that checks a thing
// has more than the one before it, by far more than processors differ.
type leeway = float64

const (
	// ownLeeway is for a region's check of its own claim. Replicas check that with
	// a leeway of 1, so rounding cannot make the region look guilty.
	ownLeeway leeway = 0.9
	// borderLeeway is for the replicas' check of a border. A region signs with a
	// leeway of 1, so it never has to decline a dispatch that they have passed.
	borderLeeway leeway = 0.9
)

// CheckResult checks a region's own part of the optimality conditions: its
// generators run at their best response, every bus balances, every line and
// tie is within its limit and priced only if at it, prices follow from shadow
// prices, and the sums are right. If that holds in every region, the dispatch
// is feasible and least-cost, whoever computed it.
//
// neighbours must hold every neighbouring region in the dispatch, absent or
// not. A tie to any other counts as open.
func CheckResult(data *grid.Region, own *Result, neighbours map[int]*Boundary) error {
	b := &own.Boundary
	if err := errors.Join(data.Validate(), own.Outputs.Validate(), b.validateAround(neighbours)); err != nil {
		return err
	}
	n, err := newInterior(data, nil)
	if err == nil && !slices.Equal(n.equivalent.Buses, b.Buses) { // another processor chose them
		n, err = newInterior(data, b.Buses)
	}
	if err != nil {
		return err
	}
	injectionsMW, allowedMW, err := n.checkResult(data, own, 1)
	if err != nil {
		return err
	}
	priced := make([]Limit, len(b.Binding))
	for i, c := range b.Binding {
		l, _ := n.line(c.Branch)
		priced[i] = Limit{Branch: c.Branch, Terms: n.terms(l)}
	}
	return b.checkBorder(n.equivalent, injectionsMW, priced, allowedMW, 1, neighbours)
}

// checkResult is the part of CheckResult that needs no neighbour, with some
// leeway. It returns what the published outputs inject at the boundary,
// and how far that may be from what was scheduled.
func (n *interior) checkResult(data *grid.Region, own *Result, k leeway) (injectionsMW []float64, allowedMW float64, err error) {
	b, units := &own.Boundary, unitsOf(data, n)
	lines, shadows := make([]int, len(b.Binding)), make([]float64, len(b.Binding))
	for i, c := range b.Binding {
		l, ok := n.line(c.Branch)
		if !ok {
			return nil, 0, fmt.Errorf("branch %d has a shadow price, but is not in service in this region", c.Branch)
		}
		lines[i], shadows[i] = l, c.Shadow
	}
	if !b.isOf(n.equivalent) {
		return nil, 0, errors.New("the result does not list this region's boundary buses and ties")
	}
	if !b.Ratings.Equal(new(ratingsOf(data, n))) {
		return nil, 0, errors.New("the result does not list this region's ratings and interfaces")
	}
	if b.LineCap != data.LinePriceCap {
		return nil, 0, errors.New("the result is for another cap on shadow prices than the pool's")
	}
	// Whatever is listed for a source that has no unit is left out here, and so will not agree.
	listed, amounts, sources := own.Outputs.injectedMW(), make(map[source]float64, len(units)), bySource(units)
	for _, u := range units {
		amounts[u.source] = listed[u.source]
	}
	prices := n.prices(b.Prices, lines, shadows)
	if !own.Outputs.agree(publish(data, n, amounts, prices, b)) {
		return nil, 0, errors.New("the published prices, constraints or sums do not follow from the boundary values")
	}
	angles, roundingMW := n.vector(n.withdrawals(data)), min(b.RoundingMW, 10*step*float64(len(sources)))
	tolerance := k * signedPrice * roundingOf(prices)
	for _, pieces := range sources {
		u := &pieces[0]
		if err := checkResponse(pieces, u.position(amounts[u.source]), prices[u.bus], tolerance); err != nil {
			return nil, 0, err
		}
		angles.Coarse[u.bus] += amounts[u.source]
	}
	injectionsMW = n.spread(angles, b.angles())
	for l, line := range n.lines {
		if err := b.checkRating(line.ID, n.flowMW(l, angles), line.LimitMW, k*signedOverloadMW); err != nil {
			return nil, 0, err
		}
	}
	flowsMW := map[int]float64{}
	for _, id := range b.Ratings.lines(b.Ties) {
		l, _ := n.line(id)
		flowsMW[id] = n.flowMW(l, angles)
	}
	if !b.statesLines(flowsMW, k*signedOverloadMW) {
		return nil, 0, errors.New("the result misstates what the region's lines add to an interface")
	}
	return injectionsMW, k*signedMismatchMW*sizeOf(units) + roundingMW, nil
}

// CheckStandIn is CheckResult for an absent region, which has no generator to
// check. s must be valid.
func CheckStandIn(s *StandIn, own *Boundary, neighbours map[int]*Boundary) error {
	if err := own.validateAround(neighbours); err != nil {
		return err
	}
	return s.check(own, 1, neighbours)
}

func (s *StandIn) check(own *Boundary, k leeway, neighbours map[int]*Boundary) error {
	if !own.isOf(&s.Equivalent) || !own.Ratings.Equal(&s.Ratings) || own.Contingencies != s.count() {
		return errors.New("the boundary values do not list the stand-in's buses, ties and ratings, or its count of contingencies")
	}
	if !own.statesLines(s.flowsMW(own.angles()), k*scheduledMW) {
		return errors.New("the boundary values misstate what the stand-in's lines add to an interface")
	}
	for _, g := range s.Guards {
		if err := own.checkGuard(&g, k*signedOverloadMW); err != nil {
			return err
		}
	}
	priced := own.priced(s.Guards)
	if len(priced) != len(own.Binding) {
		return errors.New("a branch has a shadow price, but the stand-in does not guard it")
	}
	if !slices.Equal(own.Curtailed, s.curtailments(own.Curtail)) {
		return errors.New("the held exchange does not give way by the share that its island was told")
	}
	return cmp.Or(own.checkBorder(&s.Equivalent, s.curtailed(own.Curtail), priced, 0, k, neighbours),
		own.checkIslands(&s.Equivalent, s.curtailed(own.Curtail), summedMW, k), own.Islands.checkBounds(&s.Equivalent, s.boundsMW(own.Curtail), own.SlackMW, k))
}

// priced picks out the lines that have a shadow price, in order of their IDs.
func (b *Boundary) priced(lines []Limit) (priced []Limit) {
	for _, l := range lines {
		if b.shadow(l.Branch) != 0 {
			priced = append(priced, l)
		}
	}
	slices.SortFunc(priced, func(a, b Limit) int { return a.Branch - b.Branch })
	return priced
}

func (b *Boundary) isOf(e *Equivalent) bool {
	return b.Region == e.Region && slices.Equal(b.Buses, e.Buses) && slices.Equal(b.Ties, e.Ties)
}

func (b *Boundary) shadow(branch int) float64 {
	if i, ok := slices.BinarySearchFunc(b.Binding, Constraint{Branch: branch}, byBranch); ok {
		return b.Binding[i].Shadow
	}
	return 0
}

// agree compares outputs, allowing for a last digit that another processor
// rounded the other way.
func (o *Outputs) agree(want Outputs) bool {
	sumMW := 0.0
	for _, g := range o.Gens {
		sumMW += math.Abs(g.MW)
	}
	paymentPerH := 2/stepsPerDollar + 2*step*(sumMW+math.Abs(o.servedMW())) + relativeError*largest([]float64{o.LoadPaymentPerH, o.GenRevenuePerH})
	return slices.Equal(o.Gens, want.Gens) && slices.Equal(o.Constraints, want.Constraints) &&
		slices.Equal(o.Shortages, want.Shortages) && slices.Equal(o.Surpluses, want.Surpluses) &&
		slices.EqualFunc(o.Prices, want.Prices, func(a, b Price) bool { return a.Bus == b.Bus && within(1.5*step, a.LMP-b.LMP) }) &&
		within(1.5/stepsPerDollar+relativeError*math.Abs(o.CostPerH), o.CostPerH-want.CostPerH) && within(1.5*step, o.LoadMW-want.LoadMW) &&
		within(paymentPerH, o.LoadPaymentPerH-want.LoadPaymentPerH, o.GenRevenuePerH-want.GenRevenuePerH)
}

// checkResponse checks that a source, whose units these are, would gain nothing by moving.
func checkResponse(pieces []unit, mw, price, tolerance float64) error {
	if low, high := pieces[0].MinMW, pieces[len(pieces)-1].MaxMW; !within(step*0.55, mw-min(max(mw, low), high)) {
		return fmt.Errorf("%v is outside its limits", pieces[0].source)
	}
	for _, u := range pieces {
		margin, tolerance := price-u.offer(u.clip(mw)), tolerance+u.rise*step
		if margin > tolerance && u.clip(mw) < u.MaxMW-step || margin < -tolerance && u.clip(mw) > u.MinMW+step {
			return fmt.Errorf("%v is not at its best response to its price", u.source)
		}
	}
	return nil
}
