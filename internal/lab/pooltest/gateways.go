package pooltest

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// LoseGateway gives a region an equivalent branch to region 99, which is not in the pool, with every agent's consent.
func (p *Pool) LoseGateway(region int) {
	r := p.Regions[region-1]
	branch := grid.Branch{ID: grid.FirstEquivalent + region, From: r.Buses[0].ID, To: 9999, InService: true, MWPerRad: 100}
	r.Ties = append(r.Ties, grid.Tie{Branch: branch, Neighbour: 99})
	p.Rotate(pool.Agent(region), func(m *pool.Member) { m.Territory = pool.TerritoryOf(r) })
}
