package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withSpur gives the first region a second bus until interval 3.
func withSpur(interval uint64, regions []*grid.Region) {
	if r := regions[0]; interval <= 3 {
		r.Buses = append(r.Buses, grid.Bus{ID: 20})
		r.Lines = append(r.Lines, grid.Branch{ID: 30, From: 20, To: 1, InService: true, MWPerRad: 1000})
	}
}

// uproots enrols the first region without that bus, which leaves it undispatched if it is absent.
var uproots = Harm{"takes a bus from a region", func(w *world, _ *node) func() {
	settings := w.pool.Current().Settings
	settings.Market = grid.Market{RampMinutes: 5, Penalties: usualPenalties}
	w.amend(&pool.Amendment{Reason: "a new model", Enrol: []*pool.Member{w.enrolment(w.agents[0], 4)}, Settings: &settings})
	return func() {}
}}

// The first region is down for interval 3, in which an amendment leaves it undispatched.
func TestARampWindowDoesNotWidenAfterItsRegionWasUndispatched(t *testing.T) {
	s := climbing(3, withSpur,
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Agents(0), What: Crash(Killed, KeptDisk)},
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Leader, What: uproots})
	s.Prompt = true
	r := play(t, s, covered(1, 2, 0, 4))
	fromMW, toMW := r.Intervals[2].Outcome.Parts[0].Outputs.Gens[0].MW, r.Intervals[4].Outcome.Parts[0].Outputs.Gens[0].MW
	if toMW > fromMW+5.01 {
		t.Errorf("a generator that gains 5 MW an interval went from %.0f MW to %.0f MW", fromMW, toMW)
	}
}

// The region stays away for a second amendment too, and comes back with nothing on its disk.
func TestALastSetPointOutlastsSeveralDispatchesAmendmentsAndALostDisk(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := climbing(5, withSpur,
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Agents(0), What: Crash(PowerLost, EmptyDisk)},
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Leader, What: uproots},
		Fault{At: Moment{Interval: 5, Message: "Report"}, Whom: Leader, What: NewMarket(grid.Market{RampMinutes: 10, Penalties: usualPenalties})})
	s.Prompt = true
	r := play(t, s, covered(1, 2, 0, 0, 0, 6))
	if mw := r.Intervals[6].Outcome.Parts[0].Outputs.Gens[0].MW; math.Abs(mw-15) > 0.01 {
		t.Errorf("a generator that may gain 10 MW went from 5 MW to %.0f MW", mw)
	}
}

// Region 4 is down when it buys region 5's generator, which becomes dear then, and can fall by 5 MW an interval.
func TestAGeneratorWhoseNewOwnerIsAbsentKeepsItsRampWindow(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	sale := Harm{"sells a generator", func(w *world, n *node) func() {
		w.amend(&pool.Amendment{Reason: "a sale", Enrol: []*pool.Member{w.enrolment(w.byParty[pool.Agent(4)], 2), w.enrolment(n, 2)}})
		return func() {}
	}}
	s := ring(3, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(4), What: sale},
		Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Agents(3), What: Crash(Killed, KeptDisk)})
	s.Intervals, s.Settings.Market = 3, grid.DefaultMarket()
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(10)(interval)
		buyer, seller := regions[3], regions[4]
		seller.Gens[0].RampUp, seller.Gens[0].RampDown = 1, 1
		if gen := seller.Gens[0]; interval >= 2 {
			gen.Bus, gen.C1 = 4, 90
			buyer.Gens, seller.Gens = append(buyer.Gens, gen), nil
		}
		return regions
	}
	r := play(t, s, onlyAbsent(2, 3), onlyAbsent(3, 3), onlyAbsent(4))
	fromMW, toMW := r.Intervals[1].Outcome.Parts[4].Outputs.Gens[0].MW, r.Intervals[4].Outcome.Parts[3].Outputs.Gens[1].MW
	if math.Abs(fromMW-5-toMW) > 1e-3 {
		t.Errorf("the generator went from %g MW to %g MW", fromMW, toMW)
	}
}
