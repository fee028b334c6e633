package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// eachFarEnd plays a scenario with a link from region 1 to region 3, whose end is in service, out, and undispatched.
func eachFarEnd(t *testing.T, s Scenario, judge func(t *testing.T, parts []dispatch.Part, inService bool)) {
	s.Intervals = 1
	t.Run("in service", func(t *testing.T) { judge(t, play(t, s, allSaved).Intervals[1].Outcome.Parts, true) })
	t.Run("out", func(t *testing.T) {
		out := s
		out.Intervals, out.Data = 2, func(interval uint64) []*grid.Region {
			regions := s.Data(interval)
			regions[2].Links[0].InService = interval == 1
			return regions
		}
		judge(t, play(t, out, allSaved).Intervals[2].Outcome.Parts, false)
	})
	t.Run("undispatched", func(t *testing.T) {
		away := s
		away.Faults = []Fault{{At: Moment{Interval: 1}, Whom: Agents(2), For: time.Minute, What: Crash(Killed, KeptDisk)}}
		judge(t, play(t, away, onlyAbsent(1, 2)).Intervals[1].Outcome.Parts, false)
	})
}

func TestALinkThatItsFarEndHasOutLeavesItsBusIdle(t *testing.T) {
	longtest.Medium(t)
	s := bazaar(3, func(_ uint64, c *grid.Case) {
		c.Links = []grid.CaseLink{{ID: 1, From: 5, To: 3, InService: true, MaxMW: 100}}
	})
	s.Settings.Market.Contingencies = grid.Contingencies{Named: []grid.NamedContingency{{Name: "spur", Branches: []int{5}}}}
	eachFarEnd(t, s, func(t *testing.T, parts []dispatch.Part, inService bool) {
		if count := parts[0].Listing.Count; (count.Skipped == 1) != inService || count.Checked+count.Skipped != 1 {
			t.Errorf("the loss of the link's spur is counted as %+v", count)
		}
	})
}

func TestALinkThatItsFarEndHasOutFeedsNoIsland(t *testing.T) {
	longtest.Medium(t)
	s := bazaar(3, func(_ uint64, c *grid.Case) { // buses 5 and 6 are an island, with a tie
		c.Branches[4].To, c.Branches[5].InService, c.Buses[5].LoadMW = 6, false, 50
		c.Links = []grid.CaseLink{{ID: 1, From: 5, To: 3, InService: true, MinMW: -100}}
	})
	eachFarEnd(t, s, func(t *testing.T, parts []dispatch.Part, inService bool) {
		if _, dead := parts[1].Outputs.DeadBus(6); dead == inService {
			t.Errorf("the load beyond the link is marked dead: %v", dead)
		}
	})
}
