package explain_test

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAUnitThatMayBeLostIsNoLoadThoughItsRegionListsNoUnits(t *testing.T) {
	c := grid.Case{BaseMVA: 100}
	for id := 1; id <= 4; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: 100}})
		c.Gens = append(c.Gens, grid.Gen{ID: id, Bus: id, InService: true, MaxMW: 300, C2: 0.01, C1: 30})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: id, To: id%4 + 1, InService: true, ReactancePU: 0.1, ResistancePU: 0.01})
	}
	market := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	market.LossPriceCap, market.Contingencies.Named = 10000, []grid.NamedContingency{{Name: "a unit", Gens: []int{1}}}
	regions := c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4})
	regions[2], _ = regions[2].With(grid.Inputs{Flows: []grid.Flow{{Branch: 3, MW: 80}}})
	p := pooltest.NewOn(regions, market)
	o := p.Open().Save()
	o.Parts[0].Outputs.Gens, o.Parts[0].Outputs.OwnPrices = nil, nil // as for an undispatched region
	for bus := 2; bus <= 4; bus++ {
		if e := explained(t, p, apitest.NewReplica(p).Networks(), o, bus); math.Abs(e.Split.Unexplained) > 1e-4 {
			t.Errorf("bus %d: %+v", bus, e.Split)
		}
	}
}
