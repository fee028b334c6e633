package pooltest

import "tieline.dev/tieline/internal/protocol/pool"

// AddLosses gives the pool a cap on their price, and each branch a resistance and a point.
func (p *Pool) AddLosses() *pool.Amendment {
	for _, r := range p.Regions {
		for i := range r.Lines {
			r.Lines[i].Resistance, r.Lines[i].PointMW = 4e-4, float64(10+r.Lines[i].ID)
		}
		for i := range r.Ties {
			r.Ties[i].Resistance, r.Ties[i].PointMW = 2e-4, -20
		}
	}
	m := p.Pool.Current().Settings.Market
	m.LossPriceCap = 10000
	return p.SetMarket(m)
}
