package pooltest

import (
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// AddReserves gives the pool one product. Each region asks for 10 MW of it, and its first generator offers 15.
func (p *Pool) AddReserves() *pool.Amendment {
	for _, r := range p.Regions {
		r.Reserves = []grid.ReserveOffer{{Gen: r.Gens[0].ID, Product: 1, MW: 15, Price: float64(r.ID)}}
		r.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 10}}
	}
	m := p.Pool.Current().Settings.Market
	m.Products = []grid.Product{{Name: "spinning", Direction: grid.Up, Minutes: 10, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 850}}}}
	return p.SetMarket(m)
}

// ShortOfReserve is a pool of four regions in which the first asks for 50 MW. So its dispatches are 20 MW short.
func ShortOfReserve() *Pool {
	regions, _ := gridtest.Towers(200)
	p := NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties})
	p.AddReserves()
	p.Regions[0].Obligations[0].MW = 50
	return p
}
