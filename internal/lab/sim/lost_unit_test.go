package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
)

func withStations(faults ...Fault) Scenario {
	s := withTowers(faults...)
	_, s.Settings.Market.Contingencies.Named = gridtest.Stations(0)
	s.Data = func(interval uint64) []*grid.Region {
		regions, _ := gridtest.Stations(200 + float64(interval))
		regions[1].Gens[0].MaxMW -= 100 * float64(interval) // which changes every pickup
		return regions
	}
	return s
}

func TestALostUnitKeepsItsOwnPriceWithAnyRegionAbsent(t *testing.T) {
	t.Parallel()
	for _, index := range longtest.Choose([]int{2}, []int{0, 1, 2, 3}) {
		outcome := play(t, withStations(Fault{At: Moment{Interval: 2}, Whom: Agents(index), For: time.Minute, What: Crash(Killed, KeptDisk)})).Intervals[2].Outcome
		out := &outcome.Parts[2].Outputs
		if lmp, _ := out.Price(32); *out.OwnPrice(13) > lmp-1 || outcome.Head.Covers(index+1) {
			t.Errorf("with region %d absent, the unit is paid %v at a bus of %v", index+1, *out.OwnPrice(13), lmp)
		}
	}
}

func TestAgentThatMisstatesAUnitThatMayBeLostIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range LostUnitCheats {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withStations(Fault{At: Moment{Interval: 2}, Whom: Agents(2), What: harm}), onlyAbsent(2, 2))
		})
	}
}

func TestLeaderThatMisstatesAPickupLosesItsTurn(t *testing.T) {
	t.Parallel()
	r := play(t, withStations(Fault{At: Moment{Interval: 2}, Whom: Leader, What: Misnamers[1]}), allSaved)
	if r.Intervals[2].Outcome.Ballot.Turn == r.Intervals[1].Outcome.Ballot.Turn {
		t.Error("it kept its turn")
	}
}

func TestAllReplicasTogetherSealNoLieAboutALostUnit(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, scheme := range []Scheme{TwoDispatches, FalseAbsence} {
		for _, lie := range slices.Concat([]PairLie{{}}, NamedLies, LostUnitLies) {
			r := play(t, withStations(Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: CoupWith(scheme, lie)}))
			refused := r.Counts[string(machine.Declined)]+r.Counts[string(machine.Rejected)] > 0
			if sealed := r.Counts[juntaSealed] > 0; sealed != (lie.Name == "") || !sealed && !refused {
				t.Errorf("%s%s: sealed is %v, and the counts are %v", scheme, lie.Name, sealed, r.Counts)
			}
		}
	}
}
