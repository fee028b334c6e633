package coordinator

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Briefs returns what each region of a dispatch must be shown of the pool's outages. It takes every region's
// stand-in and boundary values, which must be valid and for one equivalent, and the regions that are absent.
// The leader gives no grades, and is given some. A witness gives the leader's, which are checked.
func (s *Solver) Briefs(interval uint64, standIns []*model.StandIn, absent []int, boundaries []model.Boundary, grades [][]contingency.Grade) ([][]contingency.Grade, []*contingency.Brief, error) {
	in := make([]model.Input, len(standIns))
	for i, s := range standIns {
		in[i] = model.Input{Region: s.Equivalent.Region, Interval: interval, StandIn: s, Present: !slices.Contains(absent, s.Equivalent.Region)}
	}
	m, err := s.market(in)
	if err != nil {
		return nil, nil, err
	}
	views, err := s.survey(m)
	if err != nil {
		return nil, nil, err
	}
	u, priced := &model.Update{Slices: make([]model.Slice, len(boundaries))}, make([][]contingency.Priced, len(boundaries))
	for i := range boundaries {
		b := &boundaries[i]
		u.Slices[i], priced[i] = model.Slice{Angles: b.Angles, FineAngles: b.FineAngles, Pricing: b.Pricing, Signals: model.Signals{RelaxationMW: b.RelaxationMW}}, check.PricedPairs(b)
	}
	flow := s.flowAt(u, views)
	if grades == nil {
		grades = flow.Grades()
	}
	briefs, err := flow.Briefs(grades, priced)
	return grades, briefs, err
}

// secureSchedule is a witness's check that a central solve is secure, and that its pairs are real.
func secureSchedule(m *market.Problem, contingencies grid.Contingencies, u *model.Update) error {
	c, err := openCopiesUnder(m, contingencies, model.Method{})
	if err != nil {
		return err
	}
	plain, err := c.solver.market(c.in)
	if err != nil {
		return err
	}
	if _, err := c.solver.survey(plain); err != nil {
		return err
	}
	if err := c.each(func(i int, _ *model.Input) error { return c.regions[i].Resurvey(c.solver.Skeleton()) }); err != nil {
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
		errs[i] = err
	})
	return cmp.Or(errs...)
}
