package interior

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestACutIsNotTakenForRounding(t *testing.T) {
	e, err := Enrol(&grid.Region{
		ID:    1,
		Buses: []grid.Bus{{ID: 1}, {ID: 2, LoadMW: 50}},
		Gens:  []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 400}},
		Lines: []grid.Branch{{ID: 1, From: 1, To: 2, InService: true, MWPerRad: 100, LimitMW: 30}},
		Ties:  []grid.Tie{{Branch: grid.Branch{ID: 2, From: 2, To: 3, InService: true, MWPerRad: 100}, Neighbour: 2}},
	})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(&e.Frozen)
	if err != nil {
		t.Fatal(err)
	}
	s.GivesWay = true
	cut := s.Cut(model.Cuts{-20, 0})
	if cut == s {
		t.Fatal("the stand-in was not cut")
	}
	if restMW, ok := RoundedOffMW(cut)[1]; !ok || math.Abs(restMW) > 1e-9 {
		t.Errorf("the line's limit (found: %t) is said to have lost %g MW", ok, restMW)
	}
}
