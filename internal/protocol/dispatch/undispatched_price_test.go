package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A program of format 3 rejects such a part, so this one must too while they share a pool.
func TestAnUndispatchedRegionMayLackItsUnitsOwnPricesOnlyFromFormat4(t *testing.T) {
	for format, p := range map[int]*pooltest.Pool{3: pooltest.New(4, 3).InFormat(3), 4: pooltest.New(4, 3)} {
		market := grid.DefaultMarket()
		market.Contingencies.Named = []grid.NamedContingency{{Name: "unit", Gens: []int{p.Regions[0].Gens[0].ID}}}
		p.SetMarket(market)
		if err := dispatch.CheckOwnPrices(&dispatch.Part{Region: 1}, p.Pool.Current()); (err == nil) != (format == 4) {
			t.Errorf("in format %d: %v", format, err)
		}
	}
}
