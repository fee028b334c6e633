package synth

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A service is a product, with the share of its load that each region owes, the share of the units that offer it, and their usual price.
type service struct {
	grid.Product
	ofLoad, ofUnits, price float64
}

var services = []service{
	{grid.Product{Name: "regulation up", Direction: grid.Up, Minutes: 5, CountsToward: []int{2},
		Shortfall: []grid.ShortfallStep{{Share: 1, Price: 400}}}, 0.01, 0.3, 8},
	{grid.Product{Name: "spinning", Direction: grid.Up, Minutes: 10,
		Shortfall: []grid.ShortfallStep{{Share: 0.1, Price: 300}, {Share: 1, Price: 850}}}, 0.04, 0.7, 3},
	{grid.Product{Name: "regulation down", Direction: grid.Down, Minutes: 5,
		Shortfall: []grid.ShortfallStep{{Share: 1, Price: 250}}}, 0.01, 0.3, 6},
}

// addReserves keeps the workload feasible, since every product has a demand curve. No wind farm offers any.
func (b *builder) addReserves(m *grid.Market) {
	first, loadsMW := &b.changes[0], make([]float64, slices.Max(b.region)+1)
	for i, bus := range b.Buses {
		loadsMW[b.region[i]] += bus.LoadMW
	}
	for i, s := range services {
		m.Products = append(m.Products, s.Product)
		for region, mw := range loadsMW {
			owed := grid.Obligation{Requirement: grid.Requirement{Product: i + 1}, MW: round(s.ofLoad*mw, 2)}
			first.Obligations = append(first.Obligations, grid.ObligationSetting{Region: region + 1, Obligation: owed})
		}
		for k, g := range b.Gens {
			if !slices.Contains(b.wind, k) && b.chance(s.ofUnits) {
				mw, price := round(g.MaxMW*b.between(0.1, 0.3), 1), round(s.price*b.spread(0.5), 2)
				first.Reserves = append(first.Reserves, grid.ReserveSetting{Gen: g.ID, Product: i + 1, MW: &mw, Price: &price})
			}
		}
	}
}
