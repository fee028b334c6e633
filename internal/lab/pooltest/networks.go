package pooltest

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// NewOn founds a pool of other regions, which are numbered from 1. Only a Run can save its dispatches.
func NewOn(regions []*grid.Region, m grid.Market, details ...func(*pool.Member)) *Pool {
	p := New(len(regions), 2, append(details, func(m *pool.Member) {
		if !m.Party.IsReplica() {
			m.Describe(regions[m.Party.ID-1])
		}
	})...)
	p.Regions = regions
	p.SetMarket(m)
	return p
}

// Congested is a pool of four regions on a ring with chords, in which a rating, a pair and an interface all bind.
func Congested(details ...func(*pool.Member)) *Pool {
	c, regionOf := &grid.Case{BaseMVA: 100}, map[int]int{}
	for bus := 1; bus <= 12; bus++ {
		regionOf[bus] = (bus + 2) / 3
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: float64(20 + 5*bus)}})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: bus, From: bus, To: bus%12 + 1, InService: true, ReactancePU: 0.05 + 0.01*float64(bus%4)})
		if bus%2 == 1 {
			c.Gens = append(c.Gens, grid.Gen{ID: len(c.Gens) + 1, Bus: bus, InService: true, MaxMW: 400, C2: 0.02, C1: float64(10 + 4*bus)})
		}
	}
	for _, ends := range [][2]int{{1, 3}, {4, 6}, {2, 8}, {5, 11}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.1})
	}
	c.Branches[0].LimitMW, c.Branches[11].EmergencyMW = 40, 110
	m := grid.DefaultMarket()
	m.RampMinutes, m.Contingencies.All, m.Interfaces = 0, true, []grid.Interface{{ID: 1, Branches: []int{6, 16}}}
	regions := c.Split(regionOf)
	for i, r := range regions {
		regions[i] = r.WithInterfaces(m.Interfaces)
		for k := range regions[i].Interfaces {
			regions[i].Interfaces[k].MaxMW = 60
		}
	}
	return NewOn(regions, m, details...)
}

// StandIns are those of a dispatch that a Run has saved, and nil for any other outcome.
func (p *Pool) StandIns(o *signed.Outcome) (standIns []*model.Frozen) {
	for _, part := range o.Parts {
		if p.standIns[part.StandIn] == nil {
			return nil
		}
		standIns = append(standIns, &p.standIns[part.StandIn].Frozen)
	}
	return standIns
}
