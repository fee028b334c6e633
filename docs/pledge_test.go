package docs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestEveryReaderTakesARosterWithAPledge(t *testing.T) {
	regions := pooltest.Compensated(0.1)
	regions[0].Branch(2).MWPerRad, regions[1].Branch(2).MWPerRad = -5000, -5000
	p := pooltest.NewOn(regions, grid.DefaultMarket())
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Pledge = &pool.Pledge{Ties: []int{2}} })
	readByBoth(t, p, p.Open().Save(), "")
}
