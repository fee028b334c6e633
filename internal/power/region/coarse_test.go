package region

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

func TestAnAggregateKeepsTheDigitsThatItsDistanceAndThePricesNeed(t *testing.T) {
	const columns, busPrice = 900, 50
	exact := make([]float64, columns)
	for i := range exact {
		exact[i] = math.Sin(float64(i)) / 100
	}
	r := &Region{Units: make([]interior.Unit, 1), Bidders: make([]interior.Unit, 1)}
	for _, shadow := range []float64{100, 2000, 1e9} {
		for _, distance := range []float64{firstBand, 1, 1000} {
			s := &state{book: new(book), shadows: []float64{shadow}, pools: []pool{{1, []member{{price: busPrice + distance, injects: 1}}}}}
			bids := []model.Bid{{ShiftFactors: slices.Clone(exact)}}
			r.coarsen(bids, s, []float64{busPrice})
			squares := 0.0
			for i, factor := range bids[0].ShiftFactors {
				squares += math.Pow(shadow*(factor-exact[i]), 2)
			}
			if miss := math.Sqrt(squares); miss == 0 || miss > distance/5 {
				t.Errorf("with every line at $%g, one that is $%g away is mispriced by $%g", shadow, distance, miss)
			}
		}
	}
}
