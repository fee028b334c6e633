package sim

import (
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// Region 2 has made its line a row of 40, on a ring that resonates once region 1 has lost line 1. No price could be published
// for those pairs. Region 1 is absent from the second interval.
func TestAMagnifiedOutageThatCannotBePricedHasNobodyLeftOut(t *testing.T) {
	t.Parallel()
	const lines, factor = 40, 400_000
	s := onPlainRing(2, func(_ uint64, c *plainRing) {
		c.Branches[6].ReactancePU = -0.7 * (1 - 1./factor)
		c.addBranch(1, 2, 1000)
		c.Branches[1].InService = false
		from := 3
		for range lines - 1 {
			c.addBus(0, 0, 0)
			c.addBranch(from, len(c.Buses), 1000*lines).EmergencyMW = 1000
			from = len(c.Buses)
		}
		c.addBranch(from, 4, 1000*lines)
		for i := range c.Gens {
			c.Gens[i].MaxMW = 0
		}
		c.Gens[0].MaxMW = 1000
		c.Branches[4].ShiftDeg = 30
	}, Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: gone})
	s.Settings.Market.Contingencies, s.Flooded = grid.Contingencies{Branches: []int{1}}, 2
	r := play(t, s, onlyAbsent(1), onlyAbsent(2, 0))
	for interval := range uint64(2) {
		if n := r.Intervals[1+interval].Outcome.Parts[0].Listing.Count; n != (contingency.Count{Singular: 1}) {
			t.Errorf("interval %d counts %+v", 1+interval, n)
		}
		if listed := len(r.Intervals[1+interval].Outcome.Parts[1].Listing.Sums); listed != lines-1 {
			t.Errorf("interval %d lists %d of the row's lines", 1+interval, listed)
		}
	}
}
