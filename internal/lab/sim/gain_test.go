package sim

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// A weakened bazaar is a chain from interval 3, when the tie that closes the ring opens. All power between regions
// 1 and 3 must then cross region 2's line, which a capacitor cancels in interval 2. Region 3 has a closed breaker between its ties.
func weakenedBazaar(replicas int) Scenario {
	s := bazaar(replicas, func(interval uint64, c *grid.Case) {
		c.Branches[1].From, c.Branches[2].From, c.Branches[6].ReactancePU = 6, 7, 1e-16
		c.Gens[0].C1, c.Branches[5].LimitMW, c.Branches[6].LimitMW = 20, 0, 0
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 9, From: 6, To: 2, InService: interval == 2, ReactancePU: -0.01})
		c.Branches[3].InService = interval < 3
	})
	s.Intervals = 4
	return s
}

// Nobody can leave out a stand-in, so one that needs more digits than a dispatch has would stop the pool for good.
func TestARegionCannotLeaveAStandInThatTheNextSwitchingMakesUnsolvable(t *testing.T) {
	s := weakenedBazaar(3)
	lies := Harm{"a line that is cancelled", func(w *world, n *node) func() { w.corrupt(n.party); return func() {} }}
	s.Faults = []Fault{{At: Moment{Interval: 2}, Whom: Agents(1), What: lies}, {At: Moment{Interval: 3}, Whom: Agents(1), What: Crash(Killed, KeptDisk)}}
	for n, interval := range play(t, s, namesNobody).Intervals {
		if o := interval.Outcome; n > 0 && !o.Saved() {
			t.Errorf("interval %d is refused: %s", n, o.Refusal.Reason)
		}
	}
}
