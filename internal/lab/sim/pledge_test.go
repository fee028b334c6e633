package sim

import "testing"

// Region 2's line makes up for a capacitor on a tie. In intervals 2 and 3 it is tuned, so that the ring would resonate
// once region 3 has opened one of two circuits, as it does in interval 3.
func TestARegionThatTunesPastItsPledgeIsLeftOutInPlaceOfItsNeighbour(t *testing.T) {
	t.Parallel()
	s := onPlainRing(3, func(interval uint64, c *plainRing) {
		c.Branches[1].ReactancePU, c.Branches[4].ReactancePU = 1.2, -0.8
		c.addBranch(5, 6, 1000).InService = interval != 3
		if interval == 2 || interval == 3 {
			c.Branches[1].ReactancePU = 0.2001
		}
	}, Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: tunes})
	play(t, s, onlyAbsent(1), onlyAbsent(2, 1), onlyAbsent(3, 1))
}
