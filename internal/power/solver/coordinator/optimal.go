package coordinator

import (
	"cmp"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// optimal checks a schedule as every region will, and under contingencies as its agent or its auditors will.
func optimal(m *market.Problem, c *copies, u *model.Update, k check.ToleranceFactor) error {
	claims, boundaries, err := examine.Schedule(m, c.regions, u, k)
	if err != nil {
		return err
	}
	return c.audit(claims, boundaries, k)
}

// secureSchedule is a witness's check that a central solve is secure, and that its pairs are real.
func secureSchedule(m *market.Problem, contingencies grid.Contingencies, u *model.Update) error {
	c, err := openCopiesUnder(m, contingencies)
	if err != nil {
		return err
	}
	if _, err := c.survey(); err != nil {
		return err
	}
	return optimal(m, c, u, check.FollowsTolerance)
}

// audit checks each region of a schedule against every outage, as its agent or its auditors will.
func (c *copies) audit(claims []check.Claim, boundaries map[int]*model.Boundary, k check.ToleranceFactor) error {
	rules := c.solver.rules()
	if !rules.Contingencies.On() {
		return nil
	}
	standIns, list := make([]*model.StandIn, len(c.in)), make([]model.Boundary, len(c.in))
	for i, in := range c.in {
		standIns[i], list[i] = cmp.Or(in.StandIn, claims[i].StandIn), *boundaries[in.Region]
	}
	_, briefs, err := c.solver.Briefs(c.in[0].Interval, standIns, model.AbsentOf(c.in), list, nil)
	if err != nil {
		return err
	}
	errs := make([]error, len(c.in))
	dense.InParallel(len(c.in), func(i int) {
		audit, err := check.OpenBrief(c.solver.screener.Patch(i), standIns[i], &list[i], boundaries, c.in[i].StandIn != nil, briefs[i])
		if err == nil {
			err = cmp.Or(audit.Check(k), check.Pairs(&list[i], boundaries, rules))
		}
		if err != nil {
			errs[i] = examine.RegionError{Region: c.in[i].Region, Err: err}
		}
	})
	return cmp.Or(errs...)
}
