package dispatch_test

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// heldWithAnIsland has region 4 sign while link 1 from the outside feeds a bus that is cut off. Link 2 brings 8 MW to its main piece.
func heldWithAnIsland() *endOfALink {
	regions := pooltest.Regions(4, 2)
	r := regions[3]
	line := r.Lines[0]
	line.ID, line.To, line.InService = 200, 12, false
	r.Buses, r.Lines = append(r.Buses, grid.Bus{ID: 12, LoadMW: 10}), append(r.Lines, line)
	p := &endOfALink{Pool: pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties})}
	r = p.Regions[3]
	p.setLink(2, 10)
	toIsland := r.OutsideLinks[0]
	p.setLink(0, 8)
	r.OutsideLinks[0].ID = 2
	r.OutsideLinks, r.Buses[2].ShuntMW = []grid.OutsideLink{toIsland, r.OutsideLinks[0]}, -10
	p.sign()
	return p
}

// ruledOn returns the region's stand-in and its outputs, once the two links are ruled to carry so much.
func (p *endOfALink) ruledOn(t *testing.T, islandMW, mainMW float64) (*model.StandIn, model.Outputs) {
	t.Helper()
	s, err := dispatch.OpenStandIn(p.Pool.Pool.Current(), 4, p.standIn)
	pooltest.Expect(t, "opening it", err, "")
	figures := []grid.Interchange{{Network: grid.LinkFigures + 1, ExportMW: islandMW}, {Network: grid.LinkFigures + 2, ExportMW: mainMW}}
	s = interior.Rescheduled(s, grid.Ruling{Terms: grid.Terms{Interchange: figures}})
	return s, p.part.Outputs.Rescheduled(p.standIn, &s.Frozen)
}

func TestAHeldRegionFollowsALinkFromTheOutsideThoughItsIslandCannot(t *testing.T) {
	if openbug.Expect(t, "the main piece has lost") {
		return
	}
	p := heldWithAnIsland()
	s, _ := p.ruledOn(t, 0, 0)
	if lostMW := p.standIn.BusMW[0] - s.BusMW[0]; math.Abs(lostMW-8) > 1e-6 {
		t.Errorf("both links have tripped, and the main piece has lost %g MW of its 8", lostMW)
	}
}

func TestAHeldIslandIsShortOnceItsLinkFromTheOutsideTrips(t *testing.T) {
	if openbug.Expect(t, "the island is short of") {
		return
	}
	_, o := heldWithAnIsland().ruledOn(t, 0, 8)
	if mw := model.TotalMW(o.Shortages); mw != 10 {
		t.Errorf("its link has tripped, and the island is short of %g MW of its 10", mw)
	}
}
