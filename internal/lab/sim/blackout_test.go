package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// In a regional blackout the region's agent dies and its ties trip, both at once.
func TestRegionThatGoesDarkStopsNobody(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, secured := range []bool{false, true} {
		const dark = 2
		s := audited(3, 4, Fault{At: Moment{Interval: 2}, Whom: Agents(dark - 1), What: gone})
		s.Settings.Market.Penalties, s.Settings.Market.Contingencies.All = everyPenalty, secured
		if secured {
			s.Settings.Market.ContingencyPriceCap = 2000
		}
		s.Data = func(interval uint64) []*grid.Region {
			regions := meshed(s.Regions)(interval)
			for _, r := range regions {
				for i := range r.Ties {
					r.Ties[i].InService = interval == 1 || r.ID != dark && r.Ties[i].Neighbour != dark
					r.Ties[i].EmergencyMW = 220
				}
			}
			return regions
		}
		if part := play(t, s, namesNobody).Intervals[4].Outcome.Parts[dark-1]; len(part.Curtailed) != 1 {
			t.Errorf("the dark region's part is %+v", part)
		}
	}
}

// The region has no output to be held at, so once its ties trip, nothing is made or taken in it.
func TestAHeldBusThatGoesDarkIsMarkedDead(t *testing.T) {
	t.Parallel()
	const dark = 2
	s := audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Agents(dark - 1), What: gone})
	s.Settings.Market.Penalties = everyPenalty
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(s.Regions)(interval)
		for _, r := range regions {
			for i := range r.Gens {
				r.Gens[i].InService = r.ID != dark
			}
			for i := range r.Ties {
				r.Ties[i].InService = interval == 1 || r.ID != dark && r.Ties[i].Neighbour != dark
			}
		}
		return regions
	}
	if out := play(t, s, namesNobody).Intervals[2].Outcome.Parts[dark-1].Outputs; len(out.Dead) != len(out.Prices) {
		t.Errorf("%d of its %d buses are marked dead", len(out.Dead), len(out.Prices))
	}
}
