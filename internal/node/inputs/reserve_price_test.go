package inputs

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAMistypedPriceOfReserveIsTurnedAway(t *testing.T) {
	var s Store
	s.rules.InputBounds.MaxOfferPrice = 1000
	offering := func(mw, price float64) *grid.Region {
		return &grid.Region{Reserves: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: mw, Price: price}}}
	}
	for _, c := range []struct {
		was, price float64
		want       error
	}{{12, 1000, nil}, {12, 12000, ErrBeyondBound}, {12000, 12000, nil}} {
		err := s.checkStep(offering(50, c.was), offering(20, c.price), 1, 2, grid.Inputs{Reserves: make([]grid.ReserveSetting, 1)}, 2)
		if !errors.Is(err, c.want) {
			t.Errorf("a price that goes from %v to %v gives %v", c.was, c.price, err)
		}
	}
}
