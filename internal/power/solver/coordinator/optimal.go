package coordinator

import (
	"cmp"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A failedCheck is one of a region's, or of its auditors'.
type failedCheck struct {
	region int
	error
}

// optimal checks every region's part of the optimality conditions.
func optimal(m *market.Problem, c *copies, u *model.Update, k check.ToleranceFactor) error {
	claims, boundaries := make([]check.Claim, len(m.In)), map[int]*model.Boundary{}
	for i, in := range m.In {
		slice := &u.Slices[i]
		if slice.Signals != centralSignals(m) || (in.StandIn == nil) == (slice.Schedule == nil) {
			return errors.New("the update is not a central solve")
		}
		if in.StandIn != nil {
			b, err := in.StandIn.Boundary(slice)
			boundaries[in.Region] = b
			if err != nil {
				return err
			}
			continue
		}
		claim, err := c.regions[i].ClaimOn(slice)
		if err != nil {
			return err
		}
		claims[i] = claim
		if err := claims[i].Result.Validate(); err != nil {
			return err
		}
		boundaries[in.Region] = &claims[i].Result.Boundary
	}
	errs := make([]error, len(m.In))
	dense.InParallel(len(m.In), func(i int) {
		in, own := &m.In[i], boundaries[m.In[i].Region]
		if in.StandIn != nil {
			errs[i] = cmp.Or(check.StandInWithin(in.StandIn, own, k, boundaries), check.ExactStandIn(in.StandIn, own, k, boundaries))
		} else if err := cmp.Or(c.regions[i].Region.CheckClaim(claims[i], &u.Slices[i], k), claims[i].CheckBorderWithin(k, boundaries),
			c.regions[i].CheckExact(&u.Slices[i], k), claims[i].ExactBorder(k, boundaries)); err != nil {
			errs[i] = failedCheck{in.Region, fmt.Errorf("region %d: %w", in.Region, err)}
		}
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return cmp.Or(check.ExactInterfaces(restatedBoundaries(m.In, boundaries), k, check.EveryInterface), c.audit(claims, boundaries, k))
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
			errs[i] = failedCheck{c.in[i].Region, err}
		}
	})
	return cmp.Or(errs...)
}
