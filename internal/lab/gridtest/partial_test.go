package gridtest

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestFeasibleFindsADispatchOnlyIfThereIsOne(t *testing.T) {
	for seed := range uint64(200) {
		g := Random(seed, 30, 4)
		if !Feasible(g.Regions()) {
			t.Errorf("seed %d: a grid with a known dispatch is called infeasible", seed)
		}
		g.Case.Buses[0].LoadMW += 1e6
		if Feasible(g.Regions()) {
			t.Errorf("seed %d: an impossible load is called feasible", seed)
		}
	}
}

// A cheap generator at bus 1 fills the line to bus 2, where a dear one serves the rest.
func TestMissingShadowPriceIsFilledInOnlyWhereItCanBe(t *testing.T) {
	regions := []*grid.Region{{
		ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2, LoadMW: 80}},
		Gens:  []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 10}, {ID: 2, Bus: 2, InService: true, MaxMW: 100, C1: 30}},
		Lines: []grid.Branch{{ID: 1, From: 1, To: 2, InService: true, MWPerRad: 1000, LimitMW: 50}},
	}}
	line := map[int]bool{1: true}
	for _, c := range []struct {
		name     string
		cheapMW  float64
		shadow   float64
		unpriced map[int]bool
		right    bool
	}{
		{"the shadow price is listed", 50, 20, nil, true},
		{"it is missing", 50, 0, line, true},
		{"it is wrong", 50, 19, nil, false},
		{"it is missing, and the line is not full", 49, 0, line, false},
	} {
		d := Dispatch{MW: map[int]float64{1: c.cheapMW, 2: 80 - c.cheapMW}, LMP: map[int]float64{1: 10, 2: 30}, Shadow: map[int]float64{1: c.shadow}}
		if err := CheckOptimalInPart(regions, d, c.unpriced, nil); (err == nil) != c.right {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
