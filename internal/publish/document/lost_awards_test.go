package document

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAnExportIsNotBlamedForAwardsThatAnAmendmentDropped(t *testing.T) {
	b := &Bid{Data: &grid.Region{Reserves: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 50, Price: 10}}}}
	for costPerH, fits := range map[float64]bool{-1: false, 200: true, 500: true, 501: false} {
		part := &dispatch.Part{Outputs: model.Outputs{CostPerH: costPerH}}
		if (b.checkSums(part, true, 0, 0) == nil) != fits || b.checkSums(part, false, 0, 0) == nil {
			t.Errorf("a cost of $%g/h is misjudged", costPerH)
		}
	}
}

func TestAProductThatStillHasItsAwardsExcusesNoCost(t *testing.T) {
	b := &Bid{Data: &grid.Region{Reserves: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 50, Price: 10}}}}
	for costPerH, fits := range map[float64]bool{200: true, 201: false} {
		part := &dispatch.Part{Outputs: model.Outputs{CostPerH: costPerH, Awards: []model.Award{{Gen: 1, Product: 1, MW: 20}}}}
		if (b.checkSums(part, true, 0, 0) == nil) != fits {
			t.Errorf("a cost of $%g/h is misjudged", costPerH)
		}
	}
}

func TestAwardsMayBeLostThoughTheirProductsHaveComeBack(t *testing.T) {
	p := pooltest.NewOn(pooltest.Regions(4, 2), pooltest.Market).InFormat(4)
	p.Upgrade()
	p.AddReserves()
	with := p.Pool.Current().Settings.Market
	if hadOtherProducts(p.Pool, p.Pool.Current()) {
		t.Error("the first products excuse a cost")
	}
	p.SetMarket(pooltest.Market)
	p.SetMarket(with)
	if !hadOtherProducts(p.Pool, p.Pool.Current()) {
		t.Error("a true export would be blamed")
	}
}
