package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// Region 2 has a closed breaker beside its line, which has an emergency rating. The breaker's loss becomes a contingency
// only once the region is held. The referee judges every pair.
func TestAnOutageThatIsListedWhileItsRegionIsHeldIsGuardedAgainst(t *testing.T) {
	t.Parallel()
	s := onPlainRing(4, func(_ uint64, c *plainRing) {
		c.Branches[1].EmergencyMW = 20
		c.addBranch(3, 4, grid.BreakerMWPerRad)
	}, region2FallsSilent)
	s.Settings.Market.Contingencies = grid.Contingencies{Branches: []int{3}}
	amended := s.Settings.Market
	amended.Contingencies.Branches = []int{3, 9}
	s.Faults = append(s.Faults, Fault{At: Moment{Interval: 3}, Whom: Replicas(1), What: NewMarket(amended)})
	held := play(t, s, onlyAbsent(4, 1)).Intervals[4].Outcome.Parts[1]
	if sums := held.Listing.Sums; held.Covered != 1 || len(sums) != 1 || sums[0].Contingency != 9 {
		t.Errorf("region 2 is held as in interval %d, and lists %+v", held.Covered, held.Listing)
	}
}

// Auditors need several steps for the network of so many breakers, and get copies of it meanwhile.
func TestAHeldRegionOfHundredsOfBreakersIsAudited(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := onPlainRing(2, func(_ uint64, c *plainRing) {
		for range 800 {
			c.addBranch(3, 4, 1e9)
		}
	}, region2FallsSilent)
	play(t, onlyLine2(s), onlyAbsent(2, 1))
}
