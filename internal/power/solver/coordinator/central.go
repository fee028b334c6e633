package coordinator

import (
	"errors"
	"maps"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// solveCentrally returns the schedule for the regions' disclosures.
func (s *Solver) solveCentrally(m *market.Problem) (*model.Update, error) {
	return s.schedules.get(m, s.rules(), func() (*model.Update, error) { return s.solveWhole(m) })
}

// solveWhole finds the optimum, or a proof that there is none. If it can do neither, it points at a
// region that stands in the way, if there is one.
func (s *Solver) solveWhole(m *market.Problem) (*model.Update, error) {
	c, u, err := s.tryWhole(m, true)
	if _, unfit := errors.AsType[*Unfit](err); !unfit && anyGivesWay(m) && (err != nil || s.callsForCuts(m, u) && c.violates(u)) {
		cuttable := m
		if err == nil {
			cuttable = withSignedWhole(m)
		}
		if cut := s.solveCut(cuttable); cut != nil {
			return cut, nil
		}
		if err == nil && m.Meter.Exhausted() { // a replica with more time would find another dispatch
			return nil, &model.Failure{Cause: "the central solve had no time to cut the stand-ins"}
		}
	}
	if failure, failed := errors.AsType[*model.Failure](err); failed && c != nil {
		if unfit := s.obstacle(m, c.suspects(m, failure)); unfit != nil {
			return nil, unfit
		}
	}
	return u, err
}

// tryWhole also returns the copies, if it came to opening them. A solve that is itself an experiment may make none.
func (s *Solver) tryWhole(m *market.Problem, mayExperiment bool) (*copies, *model.Update, error) {
	if f := find(m, nil, check.EchoError); f.MissMW > 0 { // the method needs every island to be able to balance
		return nil, nil, f.Proof(nil)
	}
	c, err := openCopiesUnder(m, s.Contingencies)
	if err != nil {
		return nil, nil, err
	}
	u, err := c.solve(m, mayExperiment)
	return c, u, err
}

// solve takes the market of the disclosures.
func (c *copies) solve(disclosed *market.Problem, mayExperiment bool) (*model.Update, error) {
	if unfit := c.tangled(); unfit != nil {
		return nil, unfit
	}
	opening, err := c.survey()
	if err != nil {
		return nil, err
	}
	if unfit := c.selfCancelling(opening); unfit != nil {
		return nil, unfit
	}
	// Where hard limits cannot be met, their shadow prices dwarf the offers, and nearly always prove that. If
	// the miss is too small for it, a second solve leaves the offers' prices out.
	for _, costs := range []float64{1, 0} {
		w := c.whole(opening, costs)
		if mayExperiment {
			w.cascade.untried = disclosed
		}
		if err := w.solve(); err != nil {
			return nil, err
		}
		multipliers := w.multipliers()
		m, err := w.cleared(multipliers)
		if err != nil {
			return nil, err
		}
		if costs > 0 && keepsHardLimits(m, multipliers) {
			return w.checkedSchedule(disclosed, m, multipliers)
		}
		weights, _ := check.WeightsOf(m, multipliers)
		// Witnesses will not have the copies' market, so the proof is worked out as they will do it.
		disclosed.Pairs = m.Pairs
		if f := find(disclosed, weights, check.EchoError); f.MissMW > check.ProvenMissMW {
			return nil, f.Proof(weights)
		}
	}
	return nil, &model.Failure{Cause: barelyFeasible}
}

// keepsHardLimits reports whether none is priced near hardCap. An island that may be short and have a surplus never
// gives way so. Its multiplier is only the price at its root, which a series capacitor may have magnified.
func keepsHardLimits(m *market.Problem, multipliers map[market.RowKey]float64) bool {
	if m.ShortagePrice > 0 && m.SurplusPrice > 0 {
		multipliers = maps.Clone(multipliers)
		for island := range m.Roots {
			delete(multipliers, m.Rows[island].Key)
		}
	}
	_, heaviest := check.WeightsOf(m, multipliers)
	return heaviest < model.MaxPublishedPrice
}

const barelyFeasible = "the hard limits can be met only at prices that are too high to publish, if at all"

// checkedSchedule returns the optimum as a schedule that every region will accept. Rounding leaves its prices a little at odds with
// the equivalents. Working them out afresh puts all of that on the offers, and tethering them puts it on the borders
// nearby. Leaving them as they are keeps it where it arose, which a closed breaker there cannot bear.
// One region's figures can make any of these too much for the exact checks, so each is tried.
func (w *whole) checkedSchedule(disclosed, m *market.Problem, multipliers map[market.RowKey]float64) (u *model.Update, err error) {
	for _, price := range []pricer{priceAfresh, w.tetherPrices, w.keepPrices} {
		u, err = w.schedule(m, multipliers, price)
		if err != nil {
			return nil, err
		}
		if !check.Fits(disclosed, u) {
			return nil, &model.Failure{Cause: "the central solve's prices or angles are out of range"}
		}
		if back := w.takeBack(disclosed, m, u, multipliers); back != nil {
			return back, nil
		}
		err = optimal(disclosed, w.copies, u, check.IssuedTolerance)
		if err == nil {
			return u, nil
		}
	}
	return nil, &model.Failure{Cause: "the central solve is not accurate enough: " + err.Error(), Suspects: failedRegions(err)}
}

// failedRegions lists all whose checks of a schedule failed.
func failedRegions(err error) (regions []int) {
	errs := []error{err}
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		errs = joined.Unwrap()
	}
	for _, err := range errs {
		if failed, ok := errors.AsType[examine.RegionError](err); ok {
			regions = append(regions, failed.Region)
		}
	}
	return regions
}

// survey returns the market of the copies' opening reports, and has them study the outages in its network.
func (c *copies) survey() (*market.Problem, error) {
	m, err := c.solver.market(c.in)
	if err != nil || !c.solver.Contingencies.On() {
		return m, err
	}
	if _, err := c.solver.survey(m); err != nil {
		return nil, err
	}
	return m, c.each(func(i int, _ *model.Input) error { return c.regions[i].Resurvey(c.solver.Skeleton()) })
}
