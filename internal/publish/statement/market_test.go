package statement

import (
	"context"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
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

func TestTwoProductsThatHaveHadOneNumberAreNotAddedUp(t *testing.T) {
	p := pooltest.ShortOfReserve()
	p.Open().Save()
	market := p.Pool.Current().Settings.Market
	market.Products = slices.Clone(market.Products)
	market.Products[0].Name = "quick"
	p.SetMarket(market)
	p.Open().Save()
	var names []string
	for _, l := range balanced(t, p, 1, 2).Regions[0].Lines {
		if l.Item == (Item{Kind: Award, Gen: 1, Product: 1}) || l.Item == (Item{Kind: Obligation, Product: 1}) {
			names = append(names, l.Name+" "+string(l.Dollars))
		}
	}
	if want := []string{"(quick) 1062.50", "(spinning) 1062.50", "quick -2656.25", "spinning -2656.25"}; !slices.Equal(names, want) {
		t.Errorf("the lines are %q, want %q", names, want)
	}
}

func TestNoBidIsLackingWhileARegionIsNoMember(t *testing.T) {
	p := pooltest.New(5, 2)
	p.Save()
	p.Remove(5)
	p.Save()
	src := sourceOf(p)
	src.Bids = func(context.Context, *dispatch.Part) ([]grid.Bus, error) { return nil, nil }
	s, err := Make(t.Context(), src, 5, 1, 2)
	if err != nil || s.Saved != 2 || s.Regions[0].BidsLacking != 1 {
		t.Errorf("the statement is %+v, or %v", s, err)
	}
}
