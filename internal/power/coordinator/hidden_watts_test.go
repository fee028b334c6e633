package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// fitBesideALoop has load that ends where a unit at $35 does, and the next unit at $300. Region 1 has an idle
// loop that magnifies its arithmetic, and many idle units. Both widen what it must allow for rounding.
func fitBesideALoop() []*grid.Region {
	const loadMW, gain = 4000, 3e5
	data := sketch{regions: []int{1, 1, 1, 2, 3}, loadsMW: []float64{0, 0, loadMW, 0, 0}, gens: []grid.Gen{{Bus: 4, C1: 35}, {Bus: 5, C1: 300}},
		branches: []grid.CaseBranch{sketchedLine(1, 4, 0.0025, 0), sketchedLine(4, 5, 0.01, 0), sketchedLine(1, 3, 0.0025, 0),
			sketchedLine(3, 2, 0.01, 0), sketchedLine(3, 2, -0.01*gain/(gain-1), 0)}}.split()
	data[1].Gens[0].MaxMW = loadMW
	for id := 10; id < 210; id++ {
		data[0].Gens = append(data[0].Gens, grid.Gen{ID: id, Bus: 1, InService: true, MaxMW: 1, C1: 900})
	}
	return data
}

// The replicas solve as if region 1's load were a little more. If that passed, the price would be $300.
func TestReplicasThatAllLieCannotHideAnIslandsImbalanceBesideACapacitor(t *testing.T) {
	sealed := 0
	for mw := 1e-10; mw < 1e-4; mw *= 1.2 {
		tb := &table{method: usualMethod, alone: true, regions: map[int]*region.Region{}, interval: 1}
		g, err := tb.play(fitBesideALoop(), nil, ploy{doctor: func(d *model.Disclosure) {
			if d.ID == 1 {
				d.Buses[2].ShuntMW += mw
			}
		}}, NewSolver(hard), NewSolver(hard))
		if err != nil {
			continue
		}
		sealed++
		if price, _ := g.results[1].Outputs.Price(3); price > 35.01 {
			t.Errorf("with %.3g MW hidden, the price is $%.2f", mw, price)
		}
	}
	if sealed == 0 {
		t.Error("even a lie of a tenth of a milliwatt was turned down, so the test shows nothing")
	}
}

// An earlier program's honest schedule might miss the sum too, so it must convict nobody.
func TestAScheduleThatHidesWattsBesideACapacitorIsTurnedDownButConvictsNobody(t *testing.T) {
	data := func() []*grid.Region {
		regions := fitBesideALoop()
		for _, r := range regions {
			r.Penalties = hard
		}
		return regions
	}
	in, _ := scheduled(t, data())
	u := doctored(t, data(), func(d []*grid.Region) { d[0].Buses[2].ShuntMW += 5e-8 })
	if verdict := NewSolver(hard).Check(in, u); verdict != check.Doubtful {
		t.Errorf("the verdict is %v", verdict)
	}
}
