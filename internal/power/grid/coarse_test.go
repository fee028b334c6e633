package grid

import (
	"math"
	"reflect"
	"testing"
)

func TestCoarsePricesAreNearAndFewAndNeverFall(t *testing.T) {
	last, rungs := math.Inf(-1), 0
	for price := -1000.0; price < 1000; price += 0.01 {
		coarse := CoarsePrice(price)
		if coarse < last || math.Abs(coarse-price) > max(0.5, 0.05*math.Abs(price)) {
			t.Fatalf("%v becomes %v, after %v", price, coarse, last)
		}
		if coarse > last {
			last, rungs = coarse, rungs+1
		}
	}
	if rungs > 120 {
		t.Errorf("there are %d rungs", rungs)
	}
}

// offering has every kind of price, each raised by a shift.
func offering(shift float64) *Region {
	return &Region{
		ID: 1, Buses: []Bus{{ID: 1}},
		Gens: []Gen{
			{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 21 + shift},
			{ID: 2, Bus: 1, InService: true, MinMW: 10, MaxMW: 100, C1: 21 + shift, C2: 0.02 + shift/1000},
			{ID: 3, Bus: 1, InService: true, MaxMW: 100, Curve: Curve{{0, -21 + shift}, {50, 21 + shift}, {50, 97 + shift}}},
			{ID: 4, Bus: 1, MaxMW: 100, C1: 55 + shift},
		},
		Reserves: []ReserveOffer{{Gen: 1, Product: 1, MW: 5, Price: 97 + shift}},
		Stores:   []Store{{StoreSetting: StoreSetting{Gen: 1}, Worth: []WorthPoint{{MWh: 5, Price: 21 + shift}}}},
	}
}

// This is the bound on what an outlook can show: it is given the same, whichever of these the offers are.
func TestNearbyOffersGiveTheSameCoarseRegion(t *testing.T) {
	exact := offering(0)
	low, high := exact.Coarse(OfferLimits{}), offering(0.3).Coarse(OfferLimits{})
	if !reflect.DeepEqual(low, high) || low.Validate() != nil {
		t.Errorf("%+v\ndiffers from\n%+v, or is not valid: %v", low, high, low.Validate())
	}
	if !reflect.DeepEqual(exact, offering(0)) {
		t.Error("the region that is bid has changed")
	}
}

// A price beyond the cap would convict the agent.
func TestRoundingBreaksNoOfferLimit(t *testing.T) {
	limits := OfferLimits{Floor: new(-21.0), Cap: new(97.0)}
	r := offering(0).Coarse(limits)
	for _, g := range r.Gens {
		if err := limits.Check(&g); err != nil {
			t.Error(err)
		}
	}
	if err := limits.CheckReserve(r.Reserves[0]); err != nil || CoarsePrice(97) <= 97 || CoarsePrice(-21) >= -21 {
		t.Errorf("%v, or these prices no longer round outwards", err)
	}
}
