package explain_test

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

// Buses 1 and 2 are a station that exports only over a link, and may lose its first unit.
func TestThePricesOfAnIslandWithNoLoadAreExplained(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Links: []grid.CaseLink{{ID: 1, From: 2, To: 3, InService: true, MaxMW: 80}}}
	for i, loadMW := range []float64{0, 0, 300, 200, 200} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1, LoadMW: loadMW}})
		c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: []int{1, 1, 3, 4, 5}[i], InService: true, MaxMW: 300, C2: 0.01, C1: 30 + 5*float64(i)})
	}
	for i, ends := range [][2]int{{1, 2}, {3, 4}, {4, 5}, {5, 3}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.1, ResistancePU: 0.01})
	}
	regions := c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 3, 5: 4})
	regions[0], _ = regions[0].With(grid.Inputs{Flows: []grid.Flow{{Branch: 1, MW: 80}}})
	market := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	market.LossPriceCap, market.Contingencies.Named = 10000, []grid.NamedContingency{{Name: "a unit", Gens: []int{1}}}
	p := pooltest.NewOn(regions, market)
	o := p.Open().Save()
	for bus := 1; bus <= 5; bus++ {
		if e := explained(t, p, apitest.NewReplica(p).Networks(), o, bus); math.Abs(e.Split.Unexplained) > 1e-4 {
			t.Errorf("bus %d: %+v", bus, e.Split)
		}
	}
}
