package gridtest

import (
	"math"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// triangle is the textbook case, solved by hand. Of power sent from bus 1 to
// bus 3, two thirds take the direct line; of power from bus 2, one third does.
// So 2/3 p1 + 1/3 p2 = 80 and p1 + p2 = 150, and a further MW at bus 3 takes
// two more from bus 2 and one less from bus 1.
func triangle() ([]*grid.Region, Dispatch) {
	c := grid.Case{BaseMVA: 100,
		Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 150}}},
		Gens:  []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 200, C1: 10}, {ID: 2, Bus: 2, InService: true, MaxMW: 200, C1: 20}},
		Branches: []grid.CaseBranch{
			{ID: 1, From: 1, To: 3, InService: true, ReactancePU: 0.1, LimitMW: 80},
			{ID: 2, From: 1, To: 2, InService: true, ReactancePU: 0.1},
			{ID: 3, From: 2, To: 3, InService: true, ReactancePU: 0.1}}}
	return c.Split(map[int]int{1: 1, 2: 1, 3: 2}), Dispatch{MW: map[int]float64{1: 90, 2: 60},
		LMP: map[int]float64{1: 10, 2: 20, 3: 30}, Shadow: map[int]float64{1: 30}}
}

func TestEveryWrongAnswerIsCaught(t *testing.T) {
	regions, d := triangle()
	if err := CheckOptimal(regions, d); err != nil || Cost(regions, d.MW) != 2100 {
		t.Fatalf("the right answer: %v, cost %g", err, Cost(regions, d.MW))
	}
	for want, spoil := range map[string]func(d Dispatch){
		"outside its limits":  func(d Dispatch) { d.MW[1], d.MW[2] = -1, 151 },
		"NaN":                 func(d Dispatch) { d.MW[1] = math.NaN() },
		"out of balance":      func(d Dispatch) { d.MW[2] += 0.02 },
		"over its limit":      func(d Dispatch) { d.MW[1], d.MW[2] = 90.1, 59.9 },
		"but carries":         func(d Dispatch) { d.MW[1], d.MW[2] = 89.9, 60.1 },
		"shadow prices make":  func(d Dispatch) { d.LMP[3] += 0.01 },
		"is not in service":   func(d Dispatch) { d.Shadow[9] = 1 },
		"is no best response": func(d Dispatch) { d.LMP[1], d.LMP[2], d.LMP[3] = 10.01, 20.01, 30.01 },
	} {
		regions, d := triangle()
		spoil(d)
		if err := CheckOptimal(regions, d); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAHeldRegionMayNotMove(t *testing.T) {
	regions, d := triangle()
	regions[0] = Hold(regions[0], d.MW)
	if err := CheckFeasible(regions, d.MW); err != nil {
		t.Error(err)
	}
	if CheckFeasible(regions, map[int]float64{1: 80, 2: 70}) == nil {
		t.Error("a held generator moved unnoticed")
	}
}

func TestRandomGridsAreValidAndTheirFlowsObeyKirchhoff(t *testing.T) {
	for seed := range uint64(300) {
		buses := 1 + int(seed)%60
		count := 1 + int(seed)%7%buses
		g := Random(seed, buses, count)
		regions := g.Regions()
		if err := CheckFeasible(regions, g.WitnessMW); err != nil || len(regions) != count {
			t.Fatalf("seed %d: %d regions of %d, %v", seed, len(regions), count, err)
		}
		for _, r := range regions {
			if err := r.Validate(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		netMW, flowMW := map[int]float64{}, Flows(regions, g.WitnessMW)
		for _, b := range g.Case.Branches {
			netMW[b.From] -= flowMW[b.ID]
			netMW[b.To] += flowMW[b.ID]
		}
		for _, gen := range g.Case.Gens {
			netMW[gen.Bus] += g.WitnessMW[gen.ID]
		}
		for _, b := range g.Case.Buses {
			if off := netMW[b.ID] - b.LoadMW - b.ShuntMW; !(math.Abs(off) < 1e-6) {
				t.Fatalf("seed %d: bus %d is off by %g MW", seed, b.ID, off)
			}
		}
	}
}
