package sim

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// A row of 40 ties zigzags between regions 2 and 3, on a ring that resonates once line 1 is lost. So both their ends are flooded.
func TestBothEndsSealTheOverloadsThatAFloodLeavesOnTheirTies(t *testing.T) {
	t.Parallel()
	const ties, factor = 40, 400_000
	s := onPlainRing(1, nil)
	s.Format = 3
	s.Settings.Market.Contingencies, s.Flooded, s.FloodedNeighbour = grid.Contingencies{Branches: []int{1}}, 2, 3
	s.Data = func(uint64) []*grid.Region {
		c, regionOf := newPlainRing(), map[int]int{}
		for i, b := range c.Buses {
			regionOf[b.ID], c.Gens[i].MaxMW = (b.ID+1)/2, 0
		}
		c.Gens[0].MaxMW, c.Branches[1].InService = 1000, false
		c.Branches[4].ShiftDeg, c.Branches[6].ReactancePU = floodingDeg, -0.7*(1-1./factor)
		c.addBranch(1, 2, 1000)
		from := 3
		for k := range ties - 1 {
			c.addBus(0, 0, 0)
			c.addBranch(from, len(c.Buses), 1000*ties).EmergencyMW = 1000
			from = len(c.Buses)
			regionOf[from] = 3 - k%2
		}
		c.addBranch(from, 4, 1000*ties)
		return c.Split(regionOf)
	}
	parts := play(t, s, onlyAbsent(1)).Intervals[1].Outcome.Parts
	if listed := len(parts[1].Listing.Sums) + len(parts[2].Listing.Sums); listed != ties-1 {
		t.Errorf("%d of the ties are listed", listed)
	}
}
