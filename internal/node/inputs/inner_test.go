package inputs

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

func TestEveryListOfTheInputsIsKnown(t *testing.T) {
	fields := reflect.VisibleFields(reflect.TypeFor[grid.Inputs]())
	for i, field := range fields {
		if len(lists.All) != len(fields) || field.Tag.Get("json") != lists.All[i].Name+",omitzero" {
			t.Fatalf("%s is not among the lists, or an empty one would not be sent", field.Name)
		}
	}
}

// The quick walk through later intervals must judge as the check of a single interval does.
func TestLaterIntervalsOfFilesAreHeldToTheSameBoundsAsTheNext(t *testing.T) {
	region := &grid.Region{
		Buses: []grid.Bus{{ID: 1, LoadMW: 10}, {ID: 2, LoadMW: 20}}, ID: 7,
		Gens:       []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 30}},
		Lines:      []grid.Branch{{ID: 1, From: 1, To: 2, InService: true, MWPerRad: 100, LimitMW: 50}},
		Interfaces: []grid.LimitedInterface{{Interface: grid.Interface{ID: 5, Branches: []int{1}}, MinMW: -10, MaxMW: 25}},
	}
	load := func(bus int, mw float64) grid.Inputs { return grid.Inputs{Loads: []grid.Load{{Bus: bus, MW: mw}}} }
	rejected := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		in := &Store{base: region, outlook: &Outlook{Present: Terms{Region: region}}, contents: contents{given: map[uint64]given{}}, rules: Rules{InputBounds: grid.InputBounds{
			MaxJumpMW: 70, MaxCapacityJumpMW: 70, MaxBeyondUnitMW: 1, MaxOfferPrice: 95, MaxReratingPercent: 90, MaxInterfaceChangeMW: 72}}}
		draw := func() grid.Inputs {
			v := float64(random.IntN(106))
			return []grid.Inputs{
				load(1, v), load(2, v), {Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: v}}}}, {Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: 80}, Polynomial: &grid.Polynomial{C1: v}}}},
				{Curves: []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{MW: 1, Price: v}}}}}, {Telemetry: []grid.Telemetry{{Gen: 1, MW: v}}},
				{Ratings: []grid.Rating{{Branch: 1, RateA: &v}}}, {Interfaces: []grid.InterfaceLimit{{Interface: 5, MaxMW: new(grid.Bound(v))}}}, {Outages: []grid.Outage{{Branch: 1}}},
			}[random.IntN(9)]
		}
		files := new(schedule.Schedule)
		for range 12 {
			files.Add(1+random.IntN(12), draw())
		}
		in.given[1+random.Uint64N(12)] = newGiven(load(1, 50), false)
		var want error
		proposed := func(uint64) *schedule.Schedule { return files }
		for _, n := range in.toCome(files) {
			if want == nil {
				want = in.checkFileBounds(proposed, []int{n})
			}
		}
		if got := in.checkFileBounds(proposed, in.toCome(files)); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
		if want != nil {
			rejected++
		}
	}
	if rejected < 200 || rejected > 800 {
		t.Errorf("%d of 1,000 schedules were beyond a bound", rejected)
	}
}
