package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/sparse"
)

// The range of figures that real grids have. A region may go beyond it, and
// nothing comes of that unless a central solve fails.
const (
	ordinaryMW       = 1e5
	ordinaryOffer    = 1e5 // $/MWh, anywhere in a generator's range
	leastMWPerRad    = 1e-1
	mostNegative     = 1e8 // MW a radian; a closed breaker is far stiffer, but positive
	ordinaryLoopGain = 100 // MW of flow for each MW injected; over 1 only near series capacitors
)

// Unfit says that the disclosed data could not be solved, and that one region's
// figures are further than any other's from what a real grid has. That region is
// to be left out. Its text completes the sentence "Region N is left out because".
type Unfit struct {
	Region int
	Figure string // the kind, and never its value, which is private
}

func (u *Unfit) Error() string {
	return fmt.Sprintf("the central solve failed, and its %s is the most unusual figure in the pool", u.Figure)
}

// CheckUnfit reports whether the witness's own central solve also fails, and
// points at that region. It takes as long as the leader's did.
func (s *Solver) CheckUnfit(in []Input, region int) bool {
	_, err := (&Solver{Penalties: s.Penalties, Screening: s.Screening}).Solve(in)
	unfit, ok := errors.AsType[*Unfit](err)
	return ok && unfit.Region == region
}

// explain turns the failure of a central solve into an *Unfit if it can. A region
// whose figures are all ordinary is never blamed, whatever the others disclose.
func (m *market) explain(failure *Failure) error {
	c, err := m.copies(Method{})
	if err != nil {
		return failure
	}
	var blamed error = failure
	worst := 1.0
	for i, r := range c.regions {
		if r == nil {
			continue
		}
		if excess, figure := r.strangest(m.in[i].Saved); excess > worst {
			worst, blamed = excess, &Unfit{r.data.ID, figure}
		}
	}
	return blamed
}

// strangest returns the region's figure that is the largest multiple of the ordinary.
func (r *Region) strangest(saved *StandIn) (excess float64, figure string) {
	note := func(value, ordinary float64, format string, id int) {
		if e := math.Abs(value) / ordinary; e > excess {
			excess, figure = e, fmt.Sprintf(format, id)
		}
	}
	totalMW := 0.0
	for _, b := range r.data.Buses {
		totalMW += math.Abs(b.LoadMW + b.ShuntMW)
		note(b.LoadMW+b.ShuntMW, ordinaryMW, "load at bus %d", b.ID)
	}
	note(totalMW, 10*ordinaryMW, "total load, over %d buses,", len(r.data.Buses))
	for _, u := range r.units {
		if u.kind != generator {
			continue
		}
		note(largest([]float64{u.MinMW, u.MaxMW}), ordinaryMW, "limit on generator %d", u.ID)
		note(largest([]float64{u.offer(u.MinMW), u.offer(u.MaxMW)}), ordinaryOffer, "offer for generator %d", u.ID)
	}
	// A negative reactance can also cancel lines outside the region, which nothing
	// here would show. But it did not in the last saved dispatch, so it is suspect
	// only if the region's network has changed since.
	rewired := saved != nil && !slices.EqualFunc(r.interior.equivalent.Links, saved.Equivalent.Links, func(a, b sparse.Edge) bool {
		return a.From == b.From && a.To == b.To && within(1e-9*math.Abs(b.Weight), a.Weight-b.Weight)
	})
	for i, l := range r.interior.lines {
		if l.MWPerRad < 0 {
			note(largest(r.interior.sensitivity(i)), ordinaryLoopGain, "series compensation on branch %d", l.ID)
			if rewired {
				note(2, 1, "series compensation on branch %d", l.ID)
			}
		}
		note(l.ShiftMW, ordinaryMW, "phase shift on branch %d", l.ID)
		note(min(l.MWPerRad, 0), mostNegative, "reactance of branch %d", l.ID)
		note(1/l.MWPerRad, 1/leastMWPerRad, "reactance of branch %d", l.ID)
	}
	for bus, id := range r.interior.buses {
		for _, share := range r.interior.sharesOf(bus) {
			note(share.MWPerRad, ordinaryLoopGain, "series compensation around bus %d", id)
		}
	}
	return excess, figure
}
