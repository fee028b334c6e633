package admm

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// scheduledMW is how far a stand-in's injections may be from the scheduled ones.
// A Region copies them, and every processor computes them alike: see dot.
const scheduledMW = settledMismatchMW / 10

// MustClaim reports whether an answer to this slice owes a result, provided
// that the pool has run the rounds that its settings ask for.
func (r *Report) MustClaim(s *Slice) bool { return s.Closing && r.Settled() }

// Follows checks a consistent claim against the round that it answers: the
// region's slice, and its report basedOn from which that was computed. Both
// reports must be valid for the stand-in's equivalent.
//
// A slice that follows from the reports balances every border, to within its
// ErrorMW. A claim that passes here repeats that slice and what it scheduled. So
// if all claims pass, CheckBorder passes too, and no region can spoil that.
func (c Claim) Follows(basedOn *Report, s *Slice) error { return c.follows(basedOn, s, 1) }

func (c Claim) follows(basedOn *Report, s *Slice, k leeway) error {
	if err := c.mayAnswer(basedOn, s); err != nil {
		return err
	}
	if basedOn.Disclosure != nil {
		return c.followsSchedule(basedOn.Disclosure, s, k)
	}
	return c.followsReport(basedOn, s, k)
}

// mayAnswer sees that a slice fits the report that it was computed from, and may end the interval.
func (c Claim) mayAnswer(basedOn *Report, s *Slice) error {
	if err := s.validate(&c.StandIn.Equivalent, len(basedOn.Watched), basedOn.Bids.count()); err != nil {
		return err
	}
	if !s.Closing || s.ErrorMW > settledMismatchMW {
		return errors.New("it shows a result for a round that cannot be the last")
	}
	return nil
}

// followsReport checks the answer to an ordinary round, whose slice has passed mayAnswer. The claim
// must repeat that slice, and what the region's own report schedules at the slice's prices.
func (c Claim) followsReport(basedOn *Report, s *Slice, k leeway) error {
	e, b := &c.StandIn.Equivalent, &c.Result.Boundary
	sent := newBoundary(e, s, s.LineShadows, func(i int) int { return basedOn.Watched[i].Branch })
	if !b.Repeats(s) || !slices.Equal(b.Binding, sent.Binding) {
		return errors.New("its result does not repeat the angles, prices and shadow prices that it was sent")
	}
	if !slices.EqualFunc(c.Result.Priced, b.priced(basedOn.Watched), sameLimit) {
		return errors.New("it describes a binding line otherwise than in the report that the round was solved with")
	}
	promisedMW := basedOn.at(offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)
	if mw := distanceMW(c.StandIn.InjectionsMW, promisedMW); !within(k*scheduledMW, mw) {
		return fmt.Errorf("its injections are %.3g MW from those that its own report scheduled at these prices", mw)
	}
	// A guard is the line's limits less the flow that the region itself causes.
	flowsMW := make(map[int]float64, len(basedOn.Watched))
	for i, l := range basedOn.Watched {
		localMW := promisedMW[len(e.Buses)+i]
		flowsMW[l.Branch] = localMW + flowOf(l.Terms, s.angles())
		if g := c.StandIn.guard(l.Branch); g != nil &&
			(!slices.Equal(g.Terms, l.Terms) || !within(k*guardedMW, g.LowMW+localMW-l.LowMW, g.HighMW+localMW-l.HighMW)) {
			return fmt.Errorf("its stand-in does not leave line %d the room that its own report scheduled", l.Branch)
		}
	}
	if !b.statesLines(flowsMW, k*scheduledMW) {
		return errors.New("its lines do not add to an interface what its own report scheduled")
	}
	return nil
}

// followsSchedule checks the answer to a central solve. The region has disclosed
// its data, so nothing is left to its word. Witnesses checked the schedule's
// borders with links and lines worked out from that data, and CheckBorder will use
// the claim's, so both must come to the same at these angles and prices.
func (c Claim) followsSchedule(d *Disclosure, s *Slice, k leeway) error {
	b := &c.Result.Boundary
	r, err := d.open(&c.StandIn.Equivalent, grid.Market{Penalties: c.Penalties, Contingencies: c.Contingencies}, Method{})
	if err != nil {
		return err
	}
	adopted, err := r.adopt(s)
	if err != nil {
		return err
	}
	want := r.result(adopted)
	if !b.Repeats(s) || !slices.Equal(b.Binding, want.Boundary.Binding) || !c.Result.Outputs.agree(want.Outputs) ||
		!slices.Equal(c.StandIn.InjectionsMW, s.Schedule.InjectionsMW) || !b.statesLines(r.scheduledFlowsMW(adopted), k*scheduledMW) {
		return errors.New("its result is not the schedule that it was sent")
	}
	if !c.hasBorderOf(r.interior.equivalent, want.Priced, k) {
		return errors.New("its equivalent or its binding lines are not those of the data that it disclosed")
	}
	return r.checkDisclosedSheet(adopted, c.StandIn, k)
}

// hasBorderOf reports whether the claim's border balances as it would with other links and priced lines.
func (c Claim) hasBorderOf(e *Equivalent, priced []Limit, k leeway) bool {
	b := &c.Result.Boundary
	const gap = 0.05 // half of what lies between followsLeeway and borderLeeway
	claimed := b.inside(&c.StandIn.Equivalent, slices.Clone(c.StandIn.InjectionsMW), c.Result.Priced)
	disclosed := b.inside(e, slices.Clone(c.StandIn.InjectionsMW), priced)
	ok := within(k*gap*signedMismatchMW, distanceMW(claimed.surplusMW, disclosed.surplusMW))
	for bus := range b.Buses {
		strain := claimed.pull.At(bus).Minus(disclosed.pull.At(bus)).Coarse
		ok = ok && within(k*gap*min(claimed.strainAllowed(bus), disclosed.strainAllowed(bus)), strain)
	}
	return ok
}

func sameLimit(a, b Limit) bool {
	return a.Branch == b.Branch && a.LowMW == b.LowMW && a.HighMW == b.HighMW && slices.Equal(a.Terms, b.Terms)
}

// CheckBorder checks, from a consistent claim alone, all of CheckResult that
// depends on the region's neighbours or on the leader's numbers. It is stricter,
// so an honest region approves any dispatch in which its claim passes.
// neighbours are as for CheckResult, and must be valid.
func (c Claim) CheckBorder(neighbours map[int]*Boundary) error {
	return c.checkBorder(borderLeeway, neighbours)
}

func (c Claim) checkBorder(k leeway, neighbours map[int]*Boundary) error {
	b := &c.Result.Boundary
	return b.checkBorder(&c.StandIn.Equivalent, slices.Clone(c.StandIn.InjectionsMW), c.Result.Priced, 0, k, neighbours)
}

// CheckBorder is to CheckStandIn what Claim.CheckBorder is to CheckResult.
func (s *StandIn) CheckBorder(own *Boundary, neighbours map[int]*Boundary) error {
	return s.check(own, borderLeeway, neighbours)
}
