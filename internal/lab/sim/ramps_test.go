package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

var usualPenalties = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000}

// climbing is a ring of four regions. The first one's generator is too dear to run in
// interval 1, and the cheapest of all from then on, but gains only 5 MW an interval.
// twist may alter an interval's data.
func climbing(intervals uint64, twist func(interval uint64, regions []*grid.Region), faults ...Fault) Scenario {
	s := audited(3, intervals, faults...)
	s.Regions, s.Settings.Market.RampMinutes = 4, 5
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(4)(interval)
		g := &regions[0].Gens[0]
		if g.C1, g.RampUp = 1, 1; interval == 1 {
			g.C1 = 500
		}
		if twist != nil {
			twist(interval, regions)
		}
		return regions
	}
	return s
}

var refused = math.Inf(-1)

// climbs demands these outputs of that generator, from interval 1 on.
func climbs(want ...float64) func(Scenario, *Result) error {
	return func(_ Scenario, r *Result) error {
		var got []float64
		for n := range uint64(len(want)) {
			mw := refused
			if o := r.Intervals[n+1].Outcome; o.Saved() {
				mw = math.Round(100*o.Parts[0].Outputs.Gens[0].MW) / 100
			}
			got = append(got, mw)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("the outputs are %v, and should be %v", got, want)
		}
		return nil
	}
}

func absurdIn(when uint64) func(uint64, []*grid.Region) {
	return func(interval uint64, regions []*grid.Region) {
		if interval == when {
			regions[2].Buses[0].LoadMW = 1e8
		}
	}
}

func TestRefusalWidensNoRampWindow(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, climbing(4, absurdIn(3)), climbs(0, 5, refused, 10))
	// An agent that has forgotten everything learns the dispatch in force from a refusal.
	forgets := Fault{At: Moment{Interval: 4, Message: "Report"}, Whom: Agents(0), For: 100 * time.Millisecond, What: Crash(Killed, EmptyDisk)}
	play(t, climbing(4, absurdIn(3), forgets), climbs(0, 5, refused, 10))
}

// The region's telemetry is used while it is there, for that interval only, and not while it is absent.
func TestAbsenceWidensNoRampWindow(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	measured := func(interval uint64, regions []*grid.Region) {
		if interval == 2 || interval == 3 {
			regions[0].Gens[0].TelemetryMW = new(10 * float64(interval))
		}
	}
	for _, disk := range []Disk{KeptDisk, OldDisk, EmptyDisk} {
		s := climbing(4, measured, Fault{At: Moment{Interval: 3, Message: "Update"}, Whom: Agents(0), What: Crash(PowerLost, disk)})
		s.Intervals = 3 // so the agent is back as soon as interval 3 is saved without it
		play(t, s, onlyAbsent(3, 0), onlyAbsent(4), climbs(0, 25, 25, 30))
	}
}

func TestRampsSurviveAnOldOrEmptyDisk(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, disk := range []Disk{OldDisk, EmptyDisk} {
		for _, message := range []string{"Report", "Update", "Final", "Decision"} {
			crash := Fault{At: Moment{Interval: 3, Message: message}, Whom: Agents(0), For: 100 * time.Millisecond, What: Crash(Killed, disk)}
			play(t, climbing(4, nil, crash), allSaved, climbs(0, 5, 10, 15))
		}
	}
}

func TestAbsentRegionKeepsItsShortage(t *testing.T) {
	t.Parallel()
	s := climbing(4, absurdIn(2), Fault{At: Moment{Interval: 3, Message: "Update"}, Whom: Agents(2), What: gone})
	s.Settings.Market.Penalties = usualPenalties
	r := play(t, s, onlyAbsent(2), onlyAbsent(4, 2), climbs(0, 5, 10, 15))
	if short := r.Intervals[4].Outcome.Parts[2].Outputs.Shortages; len(short) != 1 || short[0].MW < 0.99e8 {
		t.Errorf("its shortages are %v", short)
	}
}

func TestAmendmentChangesTheRampTimeAndBringsPenalties(t *testing.T) {
	t.Parallel()
	amendment := NewMarket(grid.Market{RampMinutes: 10, Penalties: usualPenalties})
	s := climbing(4, absurdIn(4), Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Leader, What: amendment})
	s.Prompt = true
	play(t, s, allSaved, climbs(0, 5, 15, 25))
}

// With an absurd load all regions are sent their prices in two parts, and an undispatched one has none.
func TestAbsurdLoadBesideAnUndispatchedRegionGetsADispatch(t *testing.T) {
	t.Parallel()
	s := climbing(2, absurdIn(1), Fault{Whom: Agents(1), What: gone})
	s.Settings.Market.Penalties = usualPenalties
	play(t, s, namesNobody, onlyAbsent(1, 1), onlyAbsent(2, 1))
}
