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
)

var regulation, spinning, lowering = grid.Requirement{Product: 1}, grid.Requirement{Product: 2}, grid.Requirement{Zone: 1, Product: 3}

// withReserves has every region give some regulation. Region 1's cheap generator must make room for spinning reserve, and its zone is short of room to go down.
func withReserves(faults ...Fault) Scenario {
	s := bazaar(3, func(interval uint64, c *grid.Case) { c.Gens[0].C1 = 20 + float64(interval) })
	s.Settings.Market.Zones = [][]int{{1, 5}}
	s.Settings.Market.Products = []grid.Product{
		{Direction: grid.Up, CountsToward: []int{2}},
		{Direction: grid.Up, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 850}}},
		{Direction: grid.Down, Shortfall: []grid.ShortfallStep{{Share: 0.1, Price: 30}, {Share: 1, Price: 90}}},
	}
	energy := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := energy(interval)
		for _, r := range regions {
			r.Reserves = []grid.ReserveOffer{{Gen: r.ID + 4, Product: 1, MW: 30, Price: 20}}
			r.Obligations = []grid.Obligation{{Requirement: regulation, MW: 10 + float64(interval)}, {Requirement: spinning, MW: 40}, {Requirement: lowering, MW: 10}}
		}
		regions[0].Reserves = append([]grid.ReserveOffer{{Gen: 1, Product: 2, MW: 500, Price: 2}, {Gen: 1, Product: 3, MW: 25}}, regions[0].Reserves...)
		return regions
	}
	s.Intervals, s.Faults = 3, faults
	return s
}

func TestReservesAreClearedAndHeldWithAnyRegion(t *testing.T) {
	longtest.Medium(t)
	for index := range 4 {
		r := play(t, withReserves(Fault{At: Moment{Interval: 2}, Whom: Agents(index), For: time.Minute, What: Crash(Killed, KeptDisk)}), onlyAbsent(2, index))
		first, second := r.Intervals[1].Outcome.Head.Requirements, r.Intervals[2].Outcome.Head.Requirements
		for _, c := range []struct {
			name      string
			got, want float64
		}{
			{"the price of spinning reserve", first.Find(spinning).Shadow, 2 + 35 - 21},
			{"what regulation adds to that", first.Find(regulation).Shadow, 20 - 16},
			{"the shortfall", first.Find(lowering).ShortMW, 40 - 25},
			{"its price", first.Find(lowering).Shadow, 90},
			{"the requirement with a held obligation", second.Find(regulation).RequiredMW, 11 + 3*12},
			{"the held award", second.Find(regulation).HeldMW, r.Intervals[1].Outcome.Parts[index].Outputs.Awards.CountedMW(r.Pool.Current().Settings.Market.ReserveRules)[regulation]},
		} {
			if math.Abs(c.got-c.want) > 1e-3 || c.got == 0 {
				t.Errorf("without region %d, %s is %v, and should be %v", index+1, c.name, c.got, c.want)
			}
		}
	}
}

func TestLeaderThatAltersReservesIsNamed(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range Miscounters {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withReserves(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved, namesTheLiars)
		})
	}
}

func TestAgentThatMisstatesItsReservesIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range ReserveCheats {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withReserves(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm}), onlyAbsent(2, 0))
		})
	}
}

func TestLiesAboutReservesThatNameNobodyChangeNothing(t *testing.T) {
	longtest.Medium(t)
	want := play(t, withReserves()).Intervals[2].Outcome.Head.Requirements
	try := func(f Fault) {
		t.Run(f.What.name, func(t *testing.T) {
			r := play(t, withReserves(f), allSaved)
			near := func(a, b model.Cleared) bool {
				return dense.Within(5e-6, a.RequiredMW-b.RequiredMW, a.MW-b.MW, a.HeldMW-b.HeldMW, a.ShortMW-b.ShortMW, a.Shadow-b.Shadow)
			}
			if got := r.Intervals[2].Outcome.Head.Requirements; len(r.Dishonest) == 0 || !slices.EqualFunc(got, want, near) {
				t.Errorf("with the liars %v, the requirements are %v, and should be %v", r.Dishonest, got, want)
			}
		})
	}
	for _, harm := range Mispublishers {
		try(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm})
	}
	for _, harm := range EntryCheats {
		try(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm})
	}
}

func reserveCoup(scheme Scheme, victim uint64) Scenario {
	s := withReserves(Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(scheme)})
	s.Seed = victim
	return s
}

func TestAllReplicasTogetherCannotAlterReserves(t *testing.T) {
	longtest.Only(t)
	for scheme, victims := range map[Scheme]uint64{
		LoweredObligation: 4, PhantomAwards: 4, UntalliedAwards: 2, OwnedAwards: 2, NarrowedRooms: 1, WidenedRooms: 1, CheapenedShortfall: 1,
		RaisedReservePrice: 1, LoweredHeldObligation: 1, PhantomHeldAward: 1, ChangedHeldAward: 1,
	} {
		t.Run(string(scheme), func(t *testing.T) {
			for victim := range victims {
				r := play(t, reserveCoup(scheme, victim))
				if r.Counts[juntaSealed] > 0 || r.Counts[juntaClosed] == 0 {
					t.Errorf("at index %d, the agents sealed the lie, or were never shown it", victim)
				}
			}
		})
	}
}

// Otherwise those schemes would prove nothing.
func TestAllReplicasTogetherCanHoldReservesAsTheyWere(t *testing.T) {
	if r := play(t, reserveCoup(FalseAbsence, 0)); r.Counts[juntaSealed] == 0 {
		t.Error("the agents did not seal a dispatch that is right")
	}
}
