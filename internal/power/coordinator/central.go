package coordinator

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/clearing"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// solveCentrally returns the schedule for the regions' disclosures.
func (s *Solver) solveCentrally(m *market.Problem) (*model.Update, error) {
	return s.schedules.get(m, s.rules(), func() (*model.Update, error) { return s.playCopies(m) })
}

// playCopies plays the ordinary rounds with copies of the regions: with bids, and
// if those fail, without.
func (s *Solver) playCopies(m *market.Problem) (*model.Update, error) {
	// Nothing is private any more, so the copies bid widely.
	c, err := openCopiesUnder(m, s.Contingencies, model.Method{Bids: true, Window: centralWindow})
	if err != nil {
		return nil, err
	}
	worst := c.strangest(m)
	if worst.unfit != nil { // the pool must be left the time to go on without that region
		s.allow(unfitParts)
	}
	afterRound := func(c *copies, round uint64, u *model.Update) {
		before := worst.unfit
		c.burdens(worst, round, u)
		if before == nil && worst.unfit != nil {
			m.Meter.Cut(max(s.TimeLeft/unfitParts, time.Duration(disclosedBuses(m))*ordinaryBusTime))
		}
	}
	u, err := c.solve(m, centralBidRounds, afterRound)
	if _, failed := errors.AsType[*model.Failure](err); failed && !m.Meter.Exhausted() {
		c, err = openCopiesUnder(m, s.Contingencies, model.Method{})
		if err == nil {
			u, err = c.solve(m, maxCentralRounds, afterRound)
		}
	}
	if _, failed := errors.AsType[*model.Failure](err); failed && worst.unfit != nil {
		return nil, worst.unfit
	}
	return u, err
}

// solve plays at most so many rounds, and calls afterRound after each.
func (c *copies) solve(m *market.Problem, rounds uint64, afterRound func(c *copies, round uint64, u *model.Update)) (*model.Update, error) {
	solver, work := c.solver, int64(0)
	clear := func(linear *market.Problem) (*model.Update, error) {
		if proof := solver.refuteCentrally(m, linear); proof != nil {
			return nil, proof
		}
		linear.Central = true
		linear.Budget, linear.AuctionBudget = market.MaxDualWork, clearing.MaxCentralWork-work
		u, err := solver.clear(linear)
		work += linear.Work
		return u, err
	}
	for round := uint64(1); round <= rounds && work < clearing.MaxCentralWork && !m.Meter.Exhausted(); round++ {
		m.Meter.Add(disclosedBuses(m), market.SteppedBusNs)
		for _, in := range c.in { // a schedule always has fine parts (see model/stiff.go), and plain copies stay plain
			if r := in.Report; r != nil {
				r.Huge = true
				if r.Steps < model.BidStep-model.ColdSteps {
					r.Steps = 0
				}
			}
		}
		plain, err := solver.market(c.in)
		if err != nil {
			return nil, err
		}
		u, err := solver.withPairs(plain, clear)
		if err != nil {
			return nil, err
		}
		if err := c.each(func(i int, in *model.Input) (err error) {
			c.regions[i].Region.Survey(solver.Skeleton())
			in.Round, in.Answered = round, u
			in.Report, err = c.regions[i].Region.Step(round, round-1, &u.Slices[i])
			return err
		}); err != nil {
			return nil, err
		}
		afterRound(c, round, u)
		if len(c.unconverged()) == 0 && solver.Secure(c.in) == nil {
			u = c.schedule(round, u, centralSignals(m))
			if linear, err := solver.market(c.in); err == nil { // it has the copies' equivalents, which the check will use
				clearing.SumIslands(linear, u)
			}
			if check.Fits(m, u) && optimal(m, c, u, check.IssuedTolerance) == nil {
				return u, nil
			}
		}
	}
	return nil, &model.Failure{Cause: "the central solve did not converge", Suspects: c.unconverged()}
}
