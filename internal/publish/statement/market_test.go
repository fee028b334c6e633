package statement

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

// wantLine takes the rates of a line in a statement of five minutes.
func wantLine(t *testing.T, a Account, item Item, mw, perH float64) {
	t.Helper()
	l := a.Lines[slices.IndexFunc(a.Lines, func(l Line) bool { return l.Item == item })]
	if math.Abs(Float(l.MWh)-mw/12) > 0.002 || math.Abs(Float(l.Dollars)-perH/12) > 0.01 {
		t.Errorf("%+v is not %v MW and $%v/h", l, mw, perH)
	}
}

// Region 1 owes 50 of the 80 MW that are required, and keeps 15 of the 60 MW that there are.
func TestARegionPaysOnlyForTheReserveThatThereIs(t *testing.T) {
	p := pooltest.ShortOfReserve()
	p.Open().Save()
	a := balanced(t, p, 1, 1).Regions[0]
	wantLine(t, a, Item{Kind: Award, Gen: 1, Product: 1}, 0, 850*15)
	wantLine(t, a, Item{Kind: Obligation, Product: 1}, 0, -850*37.5)
	wantLine(t, a, Item{Kind: Reserve}, 0, 850*22.5)
}

func TestAUnitThatMayBeLostIsSettledAtItsOwnPriceAndLossesHaveALine(t *testing.T) {
	regions, named := gridtest.Stations(200)
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	p.AddLosses()
	out := &p.Open().Save().Parts[2].Outputs
	mw, own := out.Gens[2].MW, *out.OwnPrice(13)
	if lmp, _ := out.Price(32); mw*(lmp-own) < 1 || out.LossMW == 0 {
		t.Fatalf("the unit makes %v MW at %v, its bus has %v, and the losses are %v MW", mw, own, lmp, out.LossMW)
	}
	a := balanced(t, p, 1, 1).Regions[2]
	wantLine(t, a, Item{Kind: Unit, Gen: 13, Bus: 32}, mw, mw*own)
	wantLine(t, a, Item{Kind: Losses}, -out.LossMW, 0)
}
