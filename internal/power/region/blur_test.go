package region

import (
	"math"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

func flatUnit(id int, offer float64) interior.Unit {
	return interior.NewUnit(grid.Gen{ID: id, InService: true, MaxMW: 100, C1: offer}, interior.UnitKey{}, 0, 0, offer)
}

// The prices swing from one side of the offers to the other, and pass through them
// while the pool is still far from its optimum.
func TestOffersInOneCellGiveTheSameSupplyLines(t *testing.T) {
	middle := flatUnit(7, 40).Blurred(interior.WidestBlur).C1
	lines := func(offer float64) (all []supply) {
		u := flatUnit(7, offer)
		s := coldSupply(&u)
		for _, round := range []struct{ price, slopeScale float64 }{{41, 1e3}, {39.5, 1e3}, {60, 10}, {20, 1}, {50, 1e-9}} {
			all = append(all, s)
			s = stepUnit(&u, s, round.price-s.anchor, newPace(&model.Slice{Signals: model.Signals{SlopeScale: round.slopeScale, Closing: round.slopeScale < 1}}, 1, nil, steepest))
			s.anchor = round.price
		}
		u.MaxMW *= 2 // its last output is now between its limits, but was never published as marginal
		return append(all, s, warmSupply(&u, s))
	}
	low, high := lines(middle-0.49), lines(middle+0.49)
	for i := range low {
		if low[i] != high[i] {
			t.Errorf("line %d tells the offers apart: %+v and %+v", i, low[i], high[i])
		}
	}
}

// SlopeScale can be high in a closing round, so it cannot be left to remove the blur.
func TestBlurCannotConvergeAGeneratorOnTheWrongSideOfItsOffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for id := range 2000 {
		u := flatUnit(id, 200*random.Float64()-50)
		price := u.C1 + math.Ldexp(random.NormFloat64(), 1-random.IntN(12))
		s := stepUnit(&u, coldSupply(&u), price, newPace(&model.Slice{Signals: model.Signals{SlopeScale: model.ColdSlopeScale, Closing: true}}, 1, nil, steepest))
		if seen := u.Blurred(s.blur).C1; s.blur > 0 && ((seen < price) != (u.C1 < price) || math.Abs(seen-price) < narrowestBlur) {
			t.Fatalf("at a price of %g, an offer of %g passes for %g", price, u.C1, seen)
		}
	}
}
