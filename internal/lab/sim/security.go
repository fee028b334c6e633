package sim

import (
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Secured has a scenario's pool guard against the loss of every branch, and keep two interfaces. Its emergency
// ratings and interface limits change in every interval, and every limit gives way at a price.
func Secured(s Scenario) Scenario {
	rng := rand.New(rand.NewPCG(s.Seed, 13))
	m := grid.DefaultMarket()
	m.RampMinutes, m.Contingencies.All = s.Settings.Market.RampMinutes, true
	branch := func() int { return (1 + rng.IntN(s.Regions)) * pick(rng, 1, -1) }
	m.Interfaces = []grid.Interface{{ID: 1, Branches: []int{branch(), branch()}}, {ID: 5, Branches: []int{branch(), branch(), branch()}}}
	s.Settings.Market = m
	s.Faults = slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return f.What.name == NewMarket(m).name })
	return s
}

// rate gives the branches emergency ratings near their usual ones. A tie's stays as it is.
func (m *market) rate(branches []grid.CaseBranch, interval uint64) {
	if !m.rules.Contingencies.On() {
		return
	}
	now := rand.New(rand.NewPCG(m.seed, 1<<32+interval))
	for i := range branches {
		b := &branches[i]
		b.EmergencyMW = b.LimitMW * (1 + rand.New(rand.NewPCG(m.seed, 1<<33+uint64(b.ID))).Float64())
		if change := 0.95 + now.Float64()/10; m.grid.RegionOf[b.From] == m.grid.RegionOf[b.To] {
			b.EmergencyMW *= change
		}
	}
}

func (m *market) limitInterfaces(regions []*grid.Region, interval uint64) []*grid.Region {
	if len(m.rules.Interfaces) == 0 {
		return regions
	}
	for i, r := range regions {
		regions[i] = r.WithInterfaces(m.rules.Interfaces)
		for k := range regions[i].Interfaces {
			f := &regions[i].Interfaces[k]
			mw := 10 + 100*rand.New(rand.NewPCG(m.seed+uint64(f.ID), 1<<34+interval)).Float64()
			f.MinMW, f.MaxMW = grid.Bound(-mw), grid.Bound(mw)
		}
	}
	return regions
}
