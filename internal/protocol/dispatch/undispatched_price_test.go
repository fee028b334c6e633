package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAnUndispatchedRegionMayLackItsUnitsOwnPrices(t *testing.T) {
	p, market := pooltest.New(4, 3), grid.DefaultMarket()
	market.Contingencies.Named = []grid.NamedContingency{{Name: "unit", Gens: []int{p.Regions[0].Gens[0].ID}}}
	p.SetMarket(market)
	if err := dispatch.CheckOwnPrices(&dispatch.Part{Region: 1}, p.Pool.Current()); err != nil {
		t.Error(err)
	}
}
