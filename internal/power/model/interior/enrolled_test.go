package interior

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAnEnrolledGatewayHasItsShareOfTheSchedule(t *testing.T) {
	const loadMW, loopMW = 50, 10
	for _, exportMW := range []float64{-200, 0, 60} {
		r := &grid.Region{
			ID:      1,
			Buses:   []grid.Bus{{ID: 1, LoadMW: loadMW}, {ID: 51, LoadMW: loopMW, ShuntMW: -exportMW / 2}},
			Gens:    []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 400}},
			Lines:   []grid.Branch{{ID: 1, From: 1, To: 51, InService: true, MWPerRad: 100}},
			Ties:    []grid.Tie{{Branch: grid.Branch{ID: grid.FirstEquivalent, From: 51, To: 52, InService: true, MWPerRad: 100}, Neighbour: 2}},
			Outside: []grid.Outside{{ID: 5, ExportMW: exportMW, Gateways: []grid.Gateway{{Bus: 51, Share: 0.5}}}},
		}
		expect := func(wantMW ...float64) {
			t.Helper()
			e, err := Enrol(r)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(e.Frozen.BusMW, wantMW) {
				t.Errorf("at an export of %g MW the buses inject %v, and not %v", exportMW, e.Frozen.BusMW, wantMW)
			}
		}
		expect(0, exportMW/2-loopMW)
		r.Ties, r.Buses[1].LoadMW = nil, 0 // so only its own unit can keep the schedule
		expect(-exportMW/2, exportMW/2)
	}
}
