package check

import (
	"math"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// bidsOf bids every unit of a region with one generator, from each end of its range and from the middle.
func bidsOf(t *testing.T, g grid.Gen) *model.Report {
	g.ID, g.Bus, g.InService = 1, 1, true
	data := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: 50}}, Gens: []grid.Gen{g}}
	data.ShortagePrice, data.SurplusPrice = reliefs[0], -reliefs[1]
	network, err := interior.New(data)
	if err != nil {
		t.Fatal(err)
	}
	bids := new(model.Bids)
	for _, u := range interior.Units(data, network) {
		if u.Movable() {
			bids.Offers = append(bids.Offers, u.Bid(u.MinMW), u.Bid((u.MinMW+u.MaxMW)/2), u.Bid(u.MaxMW))
		}
	}
	return &model.Report{Bids: bids, Steps: model.BidStep}
}

var (
	reliefs     = []float64{5000, -2000}
	usualLimits = grid.OfferLimits{Floor: new(10.0), Cap: new(1000.0)}
)

func TestNoOfferBeyondTheCapOrTheFloorPasses(t *testing.T) {
	for name, g := range map[string]grid.Gen{
		"a cent over":        {MaxMW: 100, C1: 1000.01},
		"a cent under":       {MaxMW: 100, C1: 9.99},
		"over at its end":    {MaxMW: 100, C1: 900, C2: 1},
		"over on one step":   {MaxMW: 100, Curve: grid.Curve{{MW: 50, Price: 20}, {MW: 50, Price: 4000}}},
		"past a shortage":    {MaxMW: 100, C1: 5000, C2: 1},
		"short of a surplus": {MaxMW: 100, C1: -1999},
	} {
		g.InService = true
		disclosed := &model.Report{Disclosure: &model.Disclosure{Region: grid.Region{Gens: []grid.Gen{g}}}}
		if Offers(bidsOf(t, g), usualLimits, reliefs) == nil || Offers(disclosed, usualLimits, reliefs) == nil {
			t.Errorf("an offer that is %s passes", name)
		}
		disclosed.Disclosure.Gens[0].InService = false
		if err := Offers(disclosed, usualLimits, reliefs); err != nil {
			t.Errorf("%s, and out of service: %v", name, err)
		}
	}
}

func TestASketchMayStraddleTheCap(t *testing.T) {
	sketch := bidsOf(t, grid.Gen{MaxMW: 100, C1: 999.5, C2: 0.005})
	sketch.Steps = model.BidStep - 1
	if err := Offers(sketch, usualLimits, reliefs); err != nil {
		t.Error(err)
	}
}

func TestReserveIsHeldToTheCapButNotToTheFloor(t *testing.T) {
	for price, passes := range map[float64]bool{0: true, 1000: true, 1000.01: false} {
		bid := &model.Report{
			Steps:   model.BidStep,
			Entries: []model.Entry{{EntryName: model.RequirementEntry(grid.Requirement{Product: 1})}},
			Bids:    &model.Bids{Offers: []model.Bid{{HighMW: 10, Price: price, Effects: []model.Effect{{PerMW: 1}}}}},
		}
		data := grid.Region{Gens: []grid.Gen{{ID: 1, InService: true, C1: 20}}, Reserves: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 10, Price: price}}}
		for _, r := range []*model.Report{bid, {Disclosure: &model.Disclosure{Region: data}}} {
			if err := Offers(r, usualLimits, reliefs); (err == nil) != passes {
				t.Errorf("reserve at $%v: %v", price, err)
			}
		}
	}
}

func TestEveryOfferPassesOnceItsAgentHasHeldItToTheLimits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	size := func(from, to float64) float64 { return math.Pow(10, from+(to-from)*random.Float64()) }
	signed := func(from, to float64) float64 { return size(from, to) * float64(random.IntN(3)-1) }
	for range 20_000 {
		floor := signed(-2, 5)
		limits := grid.OfferLimits{Floor: &floor, Cap: new(floor + size(-2, 5))}
		g := grid.Gen{MinMW: signed(-7, 6.5), C1: signed(-2, 6), C2: math.Abs(signed(-12, 4))}
		g.MaxMW = g.MinMW + size(-9, 6.5)
		at := grid.Point{MW: g.MinMW + signed(-8, 2), Price: g.C1}
		for range random.IntN(2) * random.IntN(8) {
			g.Curve = append(g.Curve, at)
			at = grid.Point{MW: at.MW + math.Abs(signed(-7, 2)), Price: at.Price + math.Abs(signed(-3, 5))}
		}
		if limits.Check(&g) != nil {
			g.Curve = limits.Clamp(&g)
		}
		if err := Offers(bidsOf(t, g), limits, reliefs); err != nil {
			t.Fatalf("%+v, from %v to %v: %v", g, floor, *limits.Cap, err)
		}
	}
}

func TestAnEquivalentUnitIsHeldToNoOfferLimit(t *testing.T) {
	g := grid.Gen{ID: grid.FirstEquivalent, Bus: 1, InService: true, MaxMW: 300, Equivalent: true}
	data := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}}, Gens: []grid.Gen{g}}
	for _, limits := range []grid.OfferLimits{usualLimits, {Cap: new(-1.0)}} {
		if err := limits.Check(&g); err != nil {
			t.Error("as an input:", err)
		}
		disclosed := data.Under(grid.DefaultMarket(), nil)
		if err := RegionOffers(disclosed, limits); err != nil {
			t.Error("in a disclosure:", err)
		}
		disclosed.Gens[0].MaxMW = 1
		if RegionOffers(disclosed, limits) == nil {
			t.Error("a unit that offers power passes under an equivalent unit's number")
		}
		disclosed.Gens[0].MinMW, disclosed.Gens[0].MaxMW = -1, 0
		if RegionOffers(disclosed, limits) == nil {
			t.Error("a unit that takes power passes for an idle one")
		}
	}
}
