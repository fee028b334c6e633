package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// A shared shortage ends in the central solve. At 400 agents a round of that takes four times as long as one of bids,
// so a pool that spent 150 rounds on it had the interval refused.
func TestAPoolThatIsHeldToManyRoundsLeavesTheCentralSolveForTheLast(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const rounds = 60
	s := bazaar(3, func(_ uint64, c *grid.Case) {
		for i := range 4 {
			c.Buses[i].LoadMW = 6000
		}
	})
	s.Settings.MinRounds = rounds
	w := newWorld(held(traced(s)))
	judged(t, s, w.run(), allSaved, namesNobody)
	disclosed := false
	for _, rep := range w.wiretap.reports {
		if rep.Values.Disclosure == nil {
			continue
		}
		if disclosed = true; rep.Round < rounds-1 {
			t.Fatalf("region %d was asked for its data in round %d of %d", rep.Region, rep.Round, rounds)
		}
	}
	if !disclosed {
		t.Error("the shortage was shared without the central solve")
	}
}
