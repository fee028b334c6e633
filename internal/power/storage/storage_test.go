package storage

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/grid"
)

var fiveMinutes = Rules{Market: grid.Market{RampMinutes: 5, ReserveRules: grid.ReserveRules{Products: []grid.Product{
	{Direction: grid.Up, HoldMinutes: 30}, {Direction: grid.Up}, {Direction: grid.Up, HoldMinutes: 60}, {Direction: grid.Down, HoldMinutes: 60}}}}}

// example is the store of docs/stores.md.
func example(readingMWh *float64) *grid.Region {
	return &grid.Region{
		Gens:     []grid.Gen{{ID: 9, InService: true, MinMW: -60, MaxMW: 60}},
		Reserves: []grid.ReserveOffer{{Gen: 9, Product: 1, MW: 30}},
		Stores: []grid.Store{{
			StoreSetting: grid.StoreSetting{Gen: 9, MinMWh: new(10.0), MaxMWh: new(50.0), Charge: new(0.9), Discharge: new(0.8)},
			Worth:        []grid.WorthPoint{{MWh: 10, Price: 80}, {MWh: 50}}, ReadingMWh: readingMWh,
		}},
	}
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-6 }

func isCurve(c grid.Curve, figures ...float64) bool {
	var got []float64
	for _, p := range c {
		got = append(got, p.MW, p.Price)
	}
	return slices.EqualFunc(got, figures, near)
}

func offer(t *testing.T, data *grid.Region, rules Rules, interval uint64, last map[int]Signed) *grid.Region {
	t.Helper()
	offered, err := Offer(data, rules, interval, last)
	if err != nil {
		t.Fatal(err)
	}
	return offered
}

func TestTheManualsExample(t *testing.T) {
	for _, c := range []struct {
		interval                     uint64
		reading                      *float64
		last                         Signed
		mwh, minMW, maxMW, reserveMW float64
		curve                        []float64
	}{
		{1, new(25.0), Signed{}, 25, -60, 60, 14, []float64{-60, 36.9, 0, 45, 0, 62.5, 60, 78.125}},
		{4, nil, Signed{1, 25, 48}, 10, -60, 0, 0, []float64{-60, 63.9, 0, 72}},
		{5, nil, Signed{4, 10, -60}, 14.5, -60, 43.2, 0, []float64{-60, 55.8, 0, 63.9, 0, 88.75, 43.2, 100}},
	} {
		r := offer(t, example(c.reading), fiveMinutes, c.interval, map[int]Signed{9: c.last})
		g := r.Gens[0]
		if r.Stored[0].MWh != c.mwh || g.MinMW != c.minMW || g.MaxMW != c.maxMW || r.Reserves[0].MW != c.reserveMW || !isCurve(g.Curve, c.curve...) {
			t.Errorf("interval %d: %v MWh, %+v, %+v", c.interval, r.Stored[0].MWh, g, r.Reserves)
		}
	}
}

func TestABoundStopsAStoreButNeverMovesIt(t *testing.T) {
	for was, wantMWh := range map[Signed]float64{{1, 25, 48}: 10, {1, 25, -60}: 50, {1, 4, 0}: 4, {1, 4, 10}: 4, {1, 70, -5}: 70, {1, 70, 0.96}: 60} {
		if got := offer(t, example(nil), fiveMinutes, 101, map[int]Signed{9: was}).Stored[0].MWh; got != wantMWh {
			t.Errorf("%+v leaves %v MWh, and not %v", was, got, wantMWh)
		}
	}
}

func TestEarlierProductsUseUpTheSpareEnergyOfTheirDirection(t *testing.T) {
	data := example(new(25.0))
	data.Reserves = []grid.ReserveOffer{{Gen: 9, Product: 1, MW: 10}, {Gen: 9, Product: 2, MW: 99}, {Gen: 9, Product: 3, MW: 99}, {Gen: 9, Product: 4, MW: 99}}
	for i, o := range offer(t, data, fiveMinutes, 1, nil).Reserves {
		if wantMW := []float64{10, 99, 7 - 5, 25/0.9 - 5}[i]; !near(o.MW, wantMW) || i > 0 && data.Reserves[i].MW != 99 {
			t.Errorf("product %d is offered for %v MW, and not %v", o.Product, o.MW, wantMW)
		}
	}
}

func TestTheSumIsClippedToTheOfferCapAndFloor(t *testing.T) {
	rules := fiveMinutes
	rules.Offers = grid.OfferLimits{Floor: new(40.95), Cap: new(75.0)}
	r := offer(t, example(new(25.0)), rules, 1, nil)
	if g := r.Gens[0]; !isCurve(g.Curve, -30, 40.95, 0, 45, 0, 62.5, 48, 75, 60, 75) || rules.Offers.Check(&g) != nil {
		t.Errorf("the curve is %v", g.Curve)
	}
}

func TestAStoreThatCannotBeBidIsIdle(t *testing.T) {
	for want, spoil := range map[string]func(*grid.Region, *Rules){
		"":                          func(r *grid.Region, _ *Rules) { r.Stores[0].ReadingMWh = nil },
		"needs all of":              func(r *grid.Region, _ *Rules) { r.Stores[0].Charge = nil },
		"must allow 0 MW":           func(r *grid.Region, _ *Rules) { r.Gens[0].MinMW = 1 },
		"needs the market's":        func(_ *grid.Region, rules *Rules) { rules.Market.RampMinutes = 0 },
		"pool's period of 1 minute": func(_ *grid.Region, rules *Rules) { rules.Period = time.Minute },
	} {
		data, rules := example(new(25.0)), fiveMinutes
		spoil(data, &rules)
		r, err := Offer(data, rules, 1, nil)
		if g := r.Gens[0]; g.MinMW != 0 || g.MaxMW != 0 || r.Stored != nil || (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %+v, %v", want, g, err)
		}
	}
}

func TestAStoreThatIsNotDeclaredIdlesAndKeepsItsEnergyUntilAnInputEndsIt(t *testing.T) {
	data := example(nil)
	data.Stores = nil
	for was, wantMWh := range map[Signed]float64{{1, 25, 48}: 17, {1, 5, 48}: 0, {1, 25, -48}: 25, {2, 17, 0}: 17} {
		r, err := Offer(data, fiveMinutes, 3, map[int]Signed{9: was})
		if err == nil || !strings.Contains(err.Error(), "generator 9") {
			t.Errorf("got %v", err)
		}
		if g := r.Gens[0]; g.MinMW != 0 || g.MaxMW != 0 || r.Stored[0].MWh != wantMWh {
			t.Errorf("after %+v it is %+v, with %+v", was, g, r.Stored)
		}
	}
	zero := new(0.0)
	data.Stores = []grid.Store{{StoreSetting: grid.StoreSetting{Gen: 9, MinMWh: zero, MaxMWh: zero, Charge: zero, Discharge: zero}}}
	if r := offer(t, data, fiveMinutes, 3, map[int]Signed{9: {1, 25, 48}}); r.Gens[0].MaxMW != 60 || r.Stored != nil {
		t.Errorf("a store that has ended is %+v, with %+v", r.Gens[0], r.Stored)
	}
}

// The longest curves and worths are drawn, with steps and prices below 0. Each price is worked out from the equations alone.
func TestEveryCurveIsValidAndHasThePricesOfTheEquations(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	rising := func(low, high float64) (figures []float64) {
		for range grid.MaxStorePoints {
			figures = append(figures, math.Round(10*(low+(high-low)*draw.Float64()))/10)
		}
		slices.Sort(figures)
		return figures
	}
	for trial := range 500 {
		e, rules := 20+10*draw.Float64(), fiveMinutes
		data := example(&e)
		s, own, worth := &data.Stores[0], &data.Gens[0].Curve, grid.Curve{}
		s.Worth, s.Charge = nil, new([]float64{0.9, 1, 1e-300}[trial%3])
		mw, price, mwh, fall := rising(-60, 60), rising(-9, 9), rising(e-4, e+4), rising(-100, 30)
		for i := range mw {
			*own, worth = append(*own, grid.Point{MW: mw[i], Price: price[i]}), append(worth, grid.Point{MW: mwh[i], Price: fall[i]})
			s.Worth = append(s.Worth, grid.WorthPoint{MWh: mwh[i], Price: -fall[i]})
		}
		rules.Offers.Cap = new([]float64{1e6, 60}[trial%2])
		r := offer(t, data, rules, 1, nil)
		if err := r.Gens[0].Validate(); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			mw, efficiency := 120*draw.Float64()-60, *s.Charge
			if mw > 0 {
				efficiency = 1 / *s.Discharge
			}
			w, _ := pricesAt(worth, r.Stored[0].MWh-mw/12*efficiency)
			want, _ := pricesAt(*own, mw)
			if w > 0 { // the worth itself is below 0
				efficiency = 1
			}
			if got, _ := pricesAt(r.Gens[0].Curve, mw); math.Abs(got-min(want-w*efficiency, *rules.Offers.Cap)) > 1e-4 {
				t.Fatalf("trial %d: %v MW costs %v, and not %v", trial, mw, got, want-w*efficiency)
			}
		}
	}
}
