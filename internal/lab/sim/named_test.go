package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/publish/tables"
)

func withTowers(faults ...Fault) Scenario {
	s := audited(3, 2)
	s.Regions, s.Settings.Market, s.Faults = 4, grid.DefaultMarket(), faults
	_, s.Settings.Market.Contingencies.Named = gridtest.Towers(0)
	s.Data = func(interval uint64) []*grid.Region {
		regions, _ := gridtest.Towers(200 + float64(interval))
		return regions
	}
	return s
}

func TestNamedContingenciesBindWithAnyRegionAbsent(t *testing.T) {
	t.Parallel()
	for index := range longtest.Choose(1, 4) {
		outcome := play(t, withTowers(Fault{At: Moment{Interval: 2}, Whom: Agents(index), For: time.Minute, What: Crash(Killed, KeptDisk)})).Intervals[2].Outcome
		for _, number := range []int{1, 6 - index/2} { // the tower, and some feeders in a region that is present
			if !slices.ContainsFunc(tables.BindingIn(outcome.Parts...), func(b tables.Binding) bool { return b.Named == number }) || outcome.Head.Covers(index+1) {
				t.Errorf("named contingency %d does not bind with region %d absent", number, index+1)
			}
		}
	}
}

func TestAgentThatMisstatesWhatNamedContingenciesNeedIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range NamedCheats {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withTowers(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm}), onlyAbsent(2, 0))
		})
	}
}

func TestLeaderThatMisstatesANamedContingencyLosesItsTurn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range Misnamers {
		r := play(t, withTowers(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved)
		if r.Intervals[2].Outcome.Ballot.Turn == r.Intervals[1].Outcome.Ballot.Turn {
			t.Errorf("a leader that %s kept its turn", harm.name)
		}
	}
}

func TestAllReplicasTogetherSealNoLieAboutANamedContingency(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, scheme := range []Scheme{TwoDispatches, FalseAbsence} {
		for _, lie := range append([]PairLie{{}, RaisedRatings, LowerRatings}, NamedLies...) {
			r := play(t, withTowers(Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: CoupWith(scheme, lie)}))
			if sealed := r.Counts[juntaSealed] > 0; sealed != (lie.Name == "") || !sealed && r.Counts[string(machine.Declined)]+r.Counts[string(machine.Rejected)] == 0 {
				t.Errorf("%s%s: sealed is %v, and the counts are %v", scheme, lie.Name, sealed, r.Counts)
			}
		}
	}
}
