package figures_test

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func losingGens(gens ...int) grid.Market {
	named := []grid.NamedContingency{{Branches: []int{1}, Gens: gens}}
	return grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}}
}

func stationsLosing(gens ...int) *pooltest.Pool {
	regions, _ := gridtest.Stations(200)
	return pooltest.NewOn(regions, losingGens(gens...))
}

func TestAUnitIsLostOnlyAtItsEnrolledBus(t *testing.T) {
	p := stationsLosing(11)
	p.Regions[0].Gens[2].Bus--
	run := p.Open()
	if _, err := run.Reports[0].Whole(p.Pool.Current(), run.Topologies[0]); err == nil || !strings.Contains(err.Error(), "enrolled bus") {
		t.Errorf("a unit that has moved gives %v", err)
	}
}

func TestOnlyAUnitThatMayBeLostHasItsOwnPrice(t *testing.T) {
	p := stationsLosing(11, 12)
	p.Open().Save()
	o := p.Open(1).Save()
	for index := range 2 { // of which the first is held
		head, parts := *o.Head, slices.Clone(o.Parts)
		out := &parts[index].Outputs
		out.OwnPrices = append([]model.OwnPrice{{Gen: out.Gens[0].Gen, LMP: 999}}, out.OwnPrices...)
		head.Parts = dispatch.PartsTree(parts).Root()
		if err := head.CheckParts(p.Pool.Current(), parts); err == nil || !strings.Contains(err.Error(), "price of their own") {
			t.Errorf("region %d's gives %v", index+1, err)
		}
	}
}

func TestAStandInIsRefittedIfItLacksWhatALostUnitNeeds(t *testing.T) {
	for _, c := range []struct {
		was, is []int
		refits  bool
	}{
		{nil, []int{12}, true},
		{[]int{12}, []int{11, 12}, true},
		{[]int{11}, nil, true},
		{[]int{12}, nil, false},
		{[]int{11}, []int{11, 12}, false},
	} {
		p := stationsLosing(c.was...)
		p.EnrolStandIn(1)
		last := p.Open().Save()
		p.SetMarket(losingGens(c.is...))
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{1})
		if refits := holding.Needs(1, last.Last()).Signed; refits != c.refits {
			t.Errorf("from %v to %v, region 1 is refitted: %v", c.was, c.is, refits)
		}
	}
}
