package region

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The region would otherwise wait for the central solve, which a pool of its size has no time for.
func TestMoreOffersNearThePriceThanAReportHoldsDoNotCrowdOutThoseThatMustMove(t *testing.T) {
	data := ladder(0)
	for id := range model.MaxBids {
		data.Gens = append(data.Gens, grid.Gen{ID: 100 + id, Bus: 1, InService: true, MaxMW: 10, C1: 55.005})
	}
	if offers := play(t, resumed(model.Method{Bids: true, Window: 0.01}), data, 55); offers[1] != 5 {
		t.Errorf("five units want to move, and %d are bid", offers[1])
	}
}
