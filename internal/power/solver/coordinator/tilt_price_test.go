package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Generator 1 rises from the price at which the other two are flat, so it has no part in the optimum. Branch 2 is full, but only the tilt prices it.
func TestALineThatOnlyTheTiltPricesLeavesNoWattsOnARisingOffer(t *testing.T) {
	data := sketch{regions: []int{1, 1, 2, 3}, loadsMW: []float64{0, 80, 30, 40},
		gens:     []grid.Gen{{Bus: 1, C1: 20, C2: 0.01}, {Bus: 4, C1: 20}, {Bus: 3, C1: 20}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 100), sketchedLine(2, 3, 0.05, 50), sketchedLine(1, 4, 0.1, 1000), sketchedLine(3, 4, 0.05, 1000)}}.split()
	for i := range data {
		data[i].Gens[0].MaxMW = []float64{150, 50, 150}[i]
		data[i] = data[i].Under(grid.DefaultMarket(), nil)
	}
	g, err := newTable(false).play(data, nil, ploy{}, NewSolver(hard), NewSolver(hard))
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range g.results {
		for _, gen := range result.Outputs.Gens {
			if want := []float64{0, 140, 10}[gen.Gen-1]; math.Abs(gen.MW-want) > 2e-6 {
				t.Errorf("generator %d has %.6f MW, and not %v", gen.Gen, gen.MW, want)
			}
		}
	}
}

// Two flat offers lie on the two sides of a full tie, and hardly differ in what they put on it. So the price of the rising offer
// magnifies their difference, and their tilts, tenfold.
func TestATiltThatAFullLineMagnifiesLeavesNoWattsOnARisingOffer(t *testing.T) {
	data := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 100, 300},
		gens:     []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 21}, {Bus: 3, C1: 28, C2: 0.01}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.01, 0), sketchedLine(2, 3, 0.09, 0), sketchedLine(1, 3, 0.1, 102.5)}}.split()
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		iv := p.solve(t, data)
		wantNear(t, "the rising offer's output", iv.dispatch.MW[3], 100, 1e-7)
		wantNear(t, "the cheapest offer's output", iv.dispatch.MW[1], 250, 1e-6)
	}
}
