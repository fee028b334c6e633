package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The second file differs from the first in no branch, as is also so after an edit of region.json itself.
func TestAnAbsentRegionIsHeldOnAChangeThatItsNewestFileDoesNotName(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	edit := func(interval uint64, c *grid.Case, _ map[int]int) {
		addBranch(c, 4, 6)
		if interval >= 4 {
			c.Branches[4].InService, c.Branches[16].LimitMW = false, 30
			addBranch(c, 5, 6)
		}
		if interval >= 5 {
			addBranch(c, 4, 5)
		}
	}
	rebuildsTwice := Harm{"rebuilds twice", func(w *world, _ *node) func() {
		for _, file := range []uint64{4, 5} {
			w.amend(&pool.Amendment{Reason: "new lines", Enrol: []*pool.Member{w.enrolment(w.agents[1], file)}})
		}
		return func() {}
	}}
	s := chorded(chordedMarkets()["N-1"], edit, in(3, 2, Cut(Both)), in(4, 1, rebuildsTwice))
	play(t, fed(s, grid.Inputs{Outages: []grid.Outage{{Branch: 20}}}), covered(2, 2, 2, 2))
}

func TestContingenciesWatchALineThatAnAbsentRegionClosedByAnInput(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	closes := func(interval uint64, c *grid.Case, _ map[int]int) {
		c.Branches[16].InService, c.Branches[16].EmergencyMW = interval > 1, 45
	}
	play(t, chorded(grid.DefaultMarket(), closes, in(3, 2, Cut(Both)), in(4, 1, NewMarket(chordedMarkets()["N-1"]))), covered(2, 2, 2, 2))
}

func TestAnAbsentRegionKeepsItsEmergencyRatingsWhileContingenciesAreOff(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	derates := func(interval uint64, c *grid.Case, _ map[int]int) {
		if interval > 1 {
			c.Branches[16].EmergencyMW, c.Branches[5].EmergencyMW = 45, 60
		}
	}
	secure := chordedMarkets()["N-1"]
	s := chorded(secure, derates, in(3, 2, Cut(Both)), in(4, 1, NewMarket(grid.DefaultMarket())), in(5, 1, NewMarket(secure)))
	s.Intervals = 5
	play(t, s, covered(2, 2, 2, 2, 2))
}

func TestNewReplicasHoldARegionThatEnrolsAnewAsTheyDo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	edit := func(interval uint64, c *grid.Case, _ map[int]int) {
		if interval >= 4 {
			addBranch(c, 5, 6)
		}
	}
	rebuilds := Harm{"rebuilds", func(w *world, _ *node) func() {
		w.amend(&pool.Amendment{Reason: "a new line", Enrol: []*pool.Member{w.enrolment(w.agents[1], 4)}})
		return func() {}
	}}
	fourth := Moment{Interval: 4}
	play(t, chorded(grid.DefaultMarket(), edit, in(3, 2, Cut(Both)), in(4, 1, rebuilds),
		Fault{At: fourth, Whom: Replicas(1), What: onANewFolder}, Fault{At: fourth, Whom: Replicas(2), What: onANewFolder}), covered(2, 2, 2, 2))
}

func TestAHeldCostHasNothingForAnAwardThatWasDropped(t *testing.T) {
	t.Parallel()
	market := grid.Market{ReserveRules: grid.ReserveRules{Products: []grid.Product{{Name: "spin", Direction: grid.Up}}}}
	s := chorded(market, nil, in(2, 2, Cut(Both)), in(3, 1, NewMarket(grid.Market{})))
	plain := s.Data
	s.Intervals, s.Data = 3, func(interval uint64) []*grid.Region {
		regions := plain(interval)
		regions[1].Reserves = []grid.ReserveOffer{{Gen: 3, Product: 1, MW: 50, Price: 10}}
		regions[1].Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 20}}
		return regions
	}
	r := play(t, s, covered(2, 1, 1))
	was, is := r.Intervals[1].Outcome.Parts[1].Outputs, r.Intervals[3].Outcome.Parts[1].Outputs
	if len(was.Awards) != 1 || len(is.Awards) != 0 || math.Abs(was.CostPerH-is.CostPerH-10*was.Awards[0].MW) > 1e-3 {
		t.Errorf("it cost %g with the awards %v, and costs %g with %v", was.CostPerH, was.Awards, is.CostPerH, is.Awards)
	}
}
