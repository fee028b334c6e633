package coordinator

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Both units ask just the shortage price, so the tilt alone says whether they run.
func TestBidsAndACentralSolveAgreeOnAnOfferAtTheShortagePrice(t *testing.T) {
	market := grid.DefaultMarket()
	for _, price := range []float64{market.ShortagePrice, 3500.1, 4096, 9000} {
		market.ShortagePrice = price
		data := sketch{regions: []int{1, 2, 2}, loadsMW: []float64{0, 50, 50}, gens: []grid.Gen{{Bus: 3, C1: price}, {Bus: 2, C1: price}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 25), sketchedLine(2, 3, 0.1, 25), sketchedLine(3, 1, 0.1, 0)}}.split()
		data[1].Gens[0].MaxMW, data[1].Gens[1].MaxMW = 100, 100
		for i := range data {
			data[i] = data[i].Under(market, nil)
		}
		central := newTestPool().centrally().solve(t, data).published[2]
		for i, byBids := range newTestPool().solve(t, data).published[2].Gens {
			wantNear(t, fmt.Sprintf("the central solve's output at $%v", price), central.Gens[i].MW, byBids.MW, 2e-7)
		}
	}
}
