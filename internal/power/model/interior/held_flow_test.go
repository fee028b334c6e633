package interior

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// If lines in series differ by a rounding, their losses are no twins, and a close call between them has every region disclose its data.
func TestHeldLinesInSeriesCarryOneFlowWhateverTheirRatings(t *testing.T) {
	const loadMW, cutMW = 50.123456789, 20.987654321
	e, err := Enrol(&grid.Region{
		ID:    1,
		Buses: []grid.Bus{{ID: 1, LoadMW: loadMW}, {ID: 2}, {ID: 3}},
		Gens:  []grid.Gen{{ID: 1, Bus: 3, InService: true, MaxMW: 400}},
		Lines: []grid.Branch{
			{ID: 1, From: 2, To: 1, InService: true, MWPerRad: 100, LimitMW: 60},
			{ID: 2, From: 3, To: 2, InService: true, MWPerRad: 100},
		},
		Ties:          []grid.Tie{{Branch: grid.Branch{ID: 3, From: 3, To: 4, InService: true, MWPerRad: 100}, Neighbour: 2}},
		Contingencies: grid.Contingencies{All: true},
	})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(&e.Frozen)
	if err != nil {
		t.Fatal(err)
	}
	s.GivesWay = true
	for wantMW, held := range map[float64]*model.StandIn{loadMW: s, loadMW - cutMW: s.Cut(model.Cuts{cutMW, 0, 0})} {
		for line := 1; line <= 2; line++ {
			if mw := held.LineLimit(line).HeldMW(); math.Abs(mw-wantMW) > 1e-12 {
				t.Errorf("line %d holds %.13f MW, not %.13f", line, mw, wantMW)
			}
		}
	}
}
