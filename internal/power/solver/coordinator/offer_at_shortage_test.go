package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// Both units ask just the shortage price, so the tilt alone says whether they run.
func TestBidsAndACentralSolveAgreeOnAnOfferAtTheShortagePrice(t *testing.T) {
	if openbug.Expect(t, `the central solve's output is`) {
		return
	}
	price := grid.DefaultMarket().ShortagePrice
	data := sketch{regions: []int{1, 2, 2}, loadsMW: []float64{0, 50, 50}, gens: []grid.Gen{{Bus: 3, C1: price}, {Bus: 2, C1: price}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 25), sketchedLine(2, 3, 0.1, 25), sketchedLine(3, 1, 0.1, 0)}}.split()
	data[1].Gens[0].MaxMW, data[1].Gens[1].MaxMW = 100, 100
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), nil)
	}
	central := newTestPool().centrally().solve(t, data).published[2]
	wantNear(t, "the central solve's output", central.Gens[0].MW, newTestPool().solve(t, data).published[2].Gens[0].MW, 2e-7)
}
