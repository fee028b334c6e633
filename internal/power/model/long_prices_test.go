package model

import "testing"

func TestAPriceHasSixDecimalsUnlessItIsTooLongForThemAndIsNeverBeyondCents(t *testing.T) {
	for price, want := range map[float64]bool{999_999_999.999999: true, 1e9: true, -1e10 / 3: true, maxBusPrice: true, 1e8 / 3: false, -2 * maxBusPrice: false} {
		for _, o := range []Outputs{{Prices: []Price{{1, price}}}, {OwnPrices: []OwnPrice{{1, price}}}} {
			if err := o.Validate(); (err == nil) != want {
				t.Errorf("%v: %v", price, err)
			}
		}
	}
}
