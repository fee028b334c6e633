package synth

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// IntervalsPerDay is how many 5-minute intervals a day has.
const IntervalsPerDay = 24 * intervalsPerHour

// addTightHour has units fail one after another, as in a storm, until the rest cannot meet
// the load, and then come back. So the pool enters scarcity whatever the dispatch, and leaves it.
func (b *builder) addTightHour() {
	order, failed := b.Perm(len(b.Gens)), 0
	offers := make([][]grid.Offer, len(b.changes))
	for m := range b.moments {
		excessMW := -m.totalLoadMW() * (1 + reserveMargin(m.step, len(b.changes)))
		for _, g := range m.gens {
			excessMW += g.MaxMW
		}
		failedBefore := failed
		failed = 0
		for rank, i := range order {
			g := m.gens[i]
			if excessMW > 0 {
				lostMW := min(excessMW, g.MaxMW)
				excessMW, g.MaxMW, failed = excessMW-lostMW, round(g.MaxMW-lostMW, 1), rank+1
			} else if rank >= failedBefore {
				break
			}
			offers[m.step] = append(offers[m.step],
				grid.Offer{Gen: g.ID, Limits: &grid.Limits{MinMW: min(g.MinMW, g.MaxMW), MaxMW: g.MaxMW}, Polynomial: &grid.Polynomial{C2: g.C2, C1: g.C1}})
		}
	}
	for step := range b.changes {
		b.changes[step].Offers = append(b.changes[step].Offers, offers[step]...)
	}
}

// reserveMargin is the most by which capacity may exceed the load, as a share of the load.
// It is under 18% from 17:00 to 18:00 each day, when pockets behind bottlenecks run short, and
// below 0 for a quarter of that hour. A run that would end too soon has its tight hour in the
// middle, and a short run has a shorter one.
func reserveMargin(step, intervals int) float64 {
	if step == 0 {
		return math.Inf(1)
	}
	centre := min(intervals/2, (17.5-firstHour)*intervalsPerHour)
	halfLength := min(intervalsPerHour/2, float64(intervals)/6)
	x := float64(step%IntervalsPerDay-centre) / halfLength
	return 0.2*x*x - 0.02
}
