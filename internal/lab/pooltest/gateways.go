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

// SharingAnOutside is a pool of ten regions, and a network outside it. Region 1 holds its gateways 101 and 102, with
// 30 MW of load between them. Region 2 holds 103, and 104 too, which nothing joins to the rest.
func SharingAnOutside() *Pool {
	regions := Regions(10, 2)
	for i, loads := range [][]grid.Bus{{{ID: 101, LoadMW: 10}, {ID: 102, LoadMW: 20}}, {{ID: 103, LoadMW: -30}, {ID: 104}}} {
		r := regions[i]
		r.Buses = append(r.Buses, loads...)
		r.Lines = append(r.Lines, grid.Branch{ID: 100 + r.ID, From: r.ID, To: loads[0].ID, InService: true, MWPerRad: 800})
		r.Outside = []grid.Outside{{ID: 11, Gateways: []grid.Gateway{{Bus: loads[0].ID, Share: 0.5}, {Bus: loads[1].ID}}}}
		shared := grid.Branch{ID: grid.FirstEquivalent + 1, From: 102, To: 103, InService: true, MWPerRad: 100}
		r.Ties = append(r.Ties, grid.Tie{Branch: shared, Neighbour: 3 - r.ID})
	}
	regions[0].Lines = append(regions[0].Lines, grid.Branch{ID: grid.FirstEquivalent, From: 101, To: 102, InService: true, MWPerRad: 100})
	return NewOn(regions, grid.Market{})
}

// AlongAnOutside has four regions, and a network outside the pool. Each of the first three holds one gateway, with a third of the export
// that it is given. The gateways are in a row, so regions 1 and 3 are no neighbours, and 30 MW enter at the first and leave at the last.
func AlongAnOutside(exportsMW ...float64) []*grid.Region {
	regions := Regions(4, 2)
	for i, r := range regions[:3] {
		gateway := 100 + r.ID
		r.Buses = append(r.Buses, grid.Bus{ID: gateway, LoadMW: 30 * float64(i-1), ShuntMW: -exportsMW[i] / 3})
		r.Lines = append(r.Lines, grid.Branch{ID: gateway, From: r.ID, To: gateway, InService: true, MWPerRad: 800})
		r.Outside = []grid.Outside{{ID: 11, ExportMW: exportsMW[i], Gateways: []grid.Gateway{{Bus: gateway, Share: 1.0 / 3}}}}
		if i > 0 {
			shared := grid.Branch{ID: grid.FirstEquivalent + i, From: gateway - 1, To: gateway, InService: true, MWPerRad: 100}
			regions[i-1].Ties = append(regions[i-1].Ties, grid.Tie{Branch: shared, Neighbour: r.ID})
			r.Ties = append(r.Ties, grid.Tie{Branch: shared, Neighbour: i})
		}
	}
	return regions
}
