package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

// The first leader gives up on the agent just before its witnesses would, who are left with a sliver of its allowance.
// Each later leader then needs only that sliver, and at this deadline must hand over as soon as it has used it.
func TestLeadersDoNotEachWaitForAnAgentThatWithholdsItsShareOfTheSeal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 40, func(seed uint64) Scenario {
		censor := Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Censor, 2, workload.Final, 1, 9)}
		s := audited(5, 2, from2(4, Spoilers[0]), censor)
		s.Seed, s.Regions, s.Settings.DeadlineMs, s.Settings.Market = seed, 10, 20_000, grid.DefaultMarket()
		s.Latency, s.Jitter, s.Bandwidth = 18*time.Millisecond, 2*time.Millisecond, Bandwidth{Agent: 100_000, Replica: 200_000}
		return s
	}, func(s Scenario, r *Result) error {
		if turns := r.Intervals[2].Turns; turns > 2 { // after the censor, one leader may still have to wait
			return fmt.Errorf("the leader changed %d times", turns)
		}
		return carriesOn(s, r)
	})
}
