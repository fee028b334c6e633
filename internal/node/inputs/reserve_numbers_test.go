package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func obligation(zone, product int, mw float64) grid.Inputs {
	o := grid.ObligationSetting{Region: 7}
	o.Zone, o.Product, o.MW = zone, product, mw
	return grid.Inputs{Obligations: []grid.ObligationSetting{o}}
}

func upward(name string, minutes float64) grid.Product {
	return grid.Product{Name: name, Direction: "up", Minutes: minutes}
}

var spinning, regulation = upward("spinning", 10), upward("regulation", 5)

func TestNoAmendmentMayGiveAReserveNumberAnotherMeaning(t *testing.T) {
	of := func(products ...grid.Product) grid.ReserveRules { return grid.ReserveRules{Products: products} }
	zoned := func(zones ...[]int) grid.ReserveRules { return grid.ReserveRules{Zones: zones} }
	slow := upward("slow", 30)
	for allowed, histories := range map[bool][][]grid.ReserveRules{
		true: {
			{of(), of(spinning)}, {of(spinning), of(spinning, slow)}, {of(spinning, slow), of(spinning)},
			{of(spinning, slow), of(), of(spinning, slow)}, {of(spinning), of(upward("spin", 10))},
			{of(spinning), of(upward("spinning", 15))}, {zoned([]int{1, 2}), zoned([]int{2, 3}, []int{4})},
			{of(spinning, slow), of(slow), of(slow)}, // which an older program let through
		},
		false: {
			{of(spinning), of(regulation, spinning)}, {of(spinning, slow), of(slow)}, {of(spinning), of(slow)},
			{of(spinning, slow), of(spinning), of(spinning, regulation)}, {of(upward("", 5), upward("", 10)), of(upward("", 10))},
			{zoned([]int{1, 2}, []int{2, 3}), zoned([]int{2, 3})},
		},
	} {
		for _, h := range histories {
			if err := inputs.CheckReserveNumbers(h[:len(h)-1], h[len(h)-1]); (err == nil) != allowed {
				t.Errorf("%+v: %v", h, err)
			}
		}
	}
}
