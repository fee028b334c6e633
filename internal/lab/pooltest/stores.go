package pooltest

import (
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// WithAStore is a pool of four regions, in which generator 2 is a store that is read at 25 MWh in every interval.
// It gives all its 50 MW, at an adder of $2.50/MWh.
func WithAStore() *Pool {
	regions, _ := gridtest.Towers(200)
	market := grid.DefaultMarket()
	market.Products = []grid.Product{{Direction: grid.Up, HoldMinutes: 30, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 850}}}}
	p := NewOn(regions, market)
	g := p.Regions[0].Gen(2)
	g.MinMW, g.C1 = -50, 0
	p.Regions[0].Stores = []grid.Store{{
		StoreSetting: grid.StoreSetting{Gen: 2, MinMWh: new(10.0), MaxMWh: new(50.0), Charge: new(0.9), Discharge: new(0.8)},
		Worth:        []grid.WorthPoint{{Price: 2}}, ReadingMWh: new(25.0),
	}}
	return p
}
