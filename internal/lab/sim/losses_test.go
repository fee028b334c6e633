package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withLosses puts each region's cheap generator behind a line that loses a few percent. The referee judges each dispatch's losses.
func withLosses(faults ...Fault) Scenario {
	s := bazaar(3, func(interval uint64, c *grid.Case) {
		for i := range 4 {
			c.Buses[i].LoadMW = 500 + 10*float64(interval)
			c.Gens[i].Bus, c.Gens[i].MaxMW, c.Gens[i].C1, c.Gens[i].C2 = i+5, 900, 30+float64(i), 0.005
			c.Branches[i].ResistancePU, c.Branches[i+4].ResistancePU = 0.004, 0.002
		}
	})
	lossless := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := lossless(interval)
		for i, r := range regions {
			r.Lines[0].PointMW = 650 - 80*float64(i) + float64(interval)
			for k := range r.Ties {
				r.Ties[k].PointMW = 160 - 60*float64(r.Ties[k].ID)
			}
		}
		return regions
	}
	s.Settings.Market.LossPriceCap, s.Intervals, s.Faults = 10000, 3, faults
	return s
}

func TestLossesAreClearedAndHeldWithAnyRegion(t *testing.T) {
	longtest.Medium(t)
	for index := range 4 {
		r := play(t, withLosses(Fault{At: Moment{Interval: 2}, Whom: Agents(index), For: time.Minute, What: Crash(Killed, KeptDisk)}), onlyAbsent(2, index))
		first, second := r.Intervals[1].Outcome.Parts, r.Intervals[2].Outcome.Parts
		heldMW := first[index].Outputs.LossMW
		if second[index].Outputs.LossMW != heldMW || heldMW < 1 || len(second[index].Outputs.Parts) != 2 {
			t.Errorf("region %d took %v MW, and is held with %+v", index+1, heldMW, second[index].Outputs)
		}
		if before, after := first[0].Listing.Lost[0].MW, second[0].Listing.Lost[0].MW; math.Abs(before-heldMW-after) > 1.5 {
			t.Errorf("without region %d's %v MW, the losses go from %v to %v", index+1, heldMW, before, after)
		}
	}
}

func TestHeldLossesOutlastAnAmendmentThatEndsTheOthers(t *testing.T) {
	t.Parallel()
	lossless := Harm{"no losses", func(w *world, _ *node) func() {
		settings := w.pool.Current().Settings
		settings.Market.LossPriceCap = 0
		w.amend(&pool.Amendment{Reason: "no losses", Settings: &settings})
		return func() {}
	}}
	r := play(t, withLosses(from2(1, gone), Fault{At: Moment{Interval: 3}, Whom: Leader, What: lossless}), onlyAbsent(3, 1))
	first, last := r.Intervals[1].Outcome.Parts, r.Intervals[3].Outcome.Parts
	if last[0].Outputs.LossMW != 0 || last[1].Outputs.LossMW != first[1].Outputs.LossMW {
		t.Errorf("a region that is present takes %v MW, and the held one %v", last[0].Outputs.LossMW, last[1].Outputs.LossMW)
	}
}

func TestLeaderThatAltersLossesIsNamed(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range Mislosers {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withLosses(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved, namesTheLiars)
		})
	}
}

func TestAgentThatMisstatesItsLossesIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range LossCheats {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withLosses(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm}), onlyAbsent(2, 0))
		})
	}
}

func TestFalseTangentsChangeNoLosses(t *testing.T) {
	longtest.Medium(t)
	want := play(t, withLosses()).Intervals[2].Outcome.Parts[0].Listing.Lost
	for _, harm := range TangentCheats {
		t.Run(harm.name, func(t *testing.T) {
			r := play(t, withLosses(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm}), allSaved)
			near := func(a, b model.Lost) bool { return dense.Within(5e-6, a.MW-b.MW, a.Price-b.Price, a.GapMW-b.GapMW) }
			if got := r.Intervals[2].Outcome.Parts[0].Listing.Lost; len(r.Dishonest) == 0 || !slices.EqualFunc(got, want, near) {
				t.Errorf("with the liars %v, the losses are %v, and should be %v", r.Dishonest, got, want)
			}
		})
	}
}

func lossCoup(scheme Scheme, victim uint64) Scenario {
	s := withLosses(Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(scheme)})
	s.Seed = victim
	return s
}

func TestAllReplicasTogetherCannotAlterLosses(t *testing.T) {
	longtest.Only(t)
	for scheme, victims := range map[Scheme]uint64{
		PhantomLosses: 2, UntoldLosses: 3, UnsummedLosses: 2, HeavierWeight: 1, SteeperTies: 1, LoweredLossCap: 1, SkewedMean: 1, UnsummedMean: 2,
		BentParts: 2, ShiftedParts: 1, UnlistedLosses: 1, ChangedHeldLosses: 1, ChangedHeldParts: 1,
	} {
		t.Run(string(scheme), func(t *testing.T) {
			for victim := range victims {
				r := play(t, lossCoup(scheme, victim))
				if r.Counts[juntaSealed] > 0 || r.Counts[juntaClosed] == 0 {
					t.Errorf("at index %d, the agents sealed the lie, or were never shown it", victim)
				}
			}
		})
	}
}

// Otherwise those schemes would prove nothing.
func TestAllReplicasTogetherCanHoldLossesAsTheyWere(t *testing.T) {
	if r := play(t, lossCoup(FalseAbsence, 0)); r.Counts[juntaSealed] == 0 {
		t.Error("the agents did not seal a dispatch that is right")
	}
}

func TestATieToAnUndispatchedRegionLosesNothing(t *testing.T) {
	t.Parallel()
	s := withLosses(Fault{At: Moment{Interval: 1}, Whom: Agents(3), For: time.Minute, What: Crash(Killed, KeptDisk)})
	s.Intervals = 1
	play(t, s, onlyAbsent(1, 3))
}

// withOpenedTie has the last region alone open its tie to the first.
func withOpenedTie(s Scenario) Scenario {
	closed := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := closed(interval)
		regions[3].Ties[1].InService = false
		return regions
	}
	return s
}

func TestATieThatOnlyItsFarEndHasOpenedLosesNothing(t *testing.T) {
	t.Parallel()
	s := withOpenedTie(withLosses())
	s.Intervals = 1
	play(t, s, allSaved)
}

func TestAllReplicasTogetherCannotChooseWhichTiesHaveLosses(t *testing.T) {
	longtest.Medium(t)
	for _, s := range []Scenario{withOpenedTie(lossCoup(CountedOpenTie, 0)), lossCoup(DroppedClosedTie, 0)} {
		if r := play(t, s); r.Counts[juntaSealed] > 0 || r.Counts[juntaClosed] == 0 {
			t.Errorf("%s: the agents sealed the lie, or were never shown it", s.Faults[0].What.name)
		}
	}
}
