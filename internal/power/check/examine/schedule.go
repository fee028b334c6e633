package examine

import (
	"cmp"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// A RegionError is a failed check of one region's, or of its auditors'.
type RegionError struct {
	Region int
	Err    error
}

func (e RegionError) Error() string { return fmt.Sprintf("region %d: %v", e.Region, e.Err) }

// central judges an update that fits, when every region has disclosed.
func central(m *market.Problem, u *model.Update) Finding {
	copies, errs := make([]*region.Copy, len(m.In)), make([]error, len(m.In))
	dense.InParallel(len(m.In), func(i int) {
		if in := &m.In[i]; in.StandIn == nil {
			rules := grid.Market{Penalties: m.Penalties, ReserveRules: in.Reserves}
			copies[i], errs[i] = region.OpenCopy(in.Report.Disclosure.After(m.Ruling(i)), in.Equivalent, rules)
		}
	})
	if errors.Join(errs...) != nil {
		return Finding{Verdict: check.Doubtful}
	}
	if _, _, err := Schedule(m, copies, u, check.FollowsTolerance); err == nil {
		return Finding{Verdict: check.Follows}
	}
	if _, _, err := Schedule(m, copies, u, check.ProvenTolerance); err != nil {
		return flawed(err.Error())
	}
	return Finding{Verdict: check.Doubtful}
}

// Schedule checks every region's part of the optimality conditions of a central solve, with k times their tolerances.
// It takes a copy of each region that is present. It returns their claims, by index, and all the boundary values.
func Schedule(m *market.Problem, copies []*region.Copy, u *model.Update, k check.ToleranceFactor) (
	[]check.Claim, map[int]*model.Boundary, error) {
	claims, boundaries := make([]check.Claim, len(m.In)), map[int]*model.Boundary{}
	for i, in := range m.In {
		slice := &u.Slices[i]
		if slice.Signals != m.CentralSignals() || (in.StandIn == nil) == (slice.Schedule == nil) {
			return nil, nil, errors.New("the update is not a central solve")
		}
		if in.StandIn != nil {
			b, err := in.StandIn.Boundary(slice)
			boundaries[in.Region] = b
			if err != nil {
				return nil, nil, err
			}
			continue
		}
		claim, err := copies[i].ClaimOn(slice)
		if err != nil {
			return nil, nil, err
		}
		claims[i] = claim
		if err := claims[i].Result.Validate(); err != nil {
			return nil, nil, err
		}
		boundaries[in.Region] = &claims[i].Result.Boundary
	}
	errs := make([]error, len(m.In))
	dense.InParallel(len(m.In), func(i int) {
		in, own := &m.In[i], boundaries[m.In[i].Region]
		if s := in.StandIn; s != nil {
			errs[i] = cmp.Or(check.StandInWithin(s, own, k, boundaries), check.ExactStandIn(s, own, m.Penalties, k, boundaries),
				check.Connections(own, boundaries, m.Penalties, k), check.HeldReserves(s, own, in.Reserves, k))
			return
		}
		err := cmp.Or(copies[i].Region.CheckClaim(claims[i], k), claims[i].CheckBorderWithin(k, boundaries),
			copies[i].CheckExact(&u.Slices[i], k), claims[i].ExactBorder(k, boundaries), check.Connections(own, boundaries, m.Penalties, k))
		if err != nil {
			errs[i] = RegionError{in.Region, err}
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, nil, err
	}
	return claims, boundaries, cmp.Or(check.ExactInterfaces(boundaries, k, check.EveryInterface), check.AllTallies(boundaries))
}
