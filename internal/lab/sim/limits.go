package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// Limited draws all of a pool's limits: every contingency, a list or none, hard pairs or capped ones, and a map
// of interfaces. Its amendments draw the contingencies afresh. It keeps the scenario's other prices, so ratings
// and interfaces may be hard too. Every operator then changes its limits in every interval: see rerate.
func Limited(s Scenario) Scenario {
	d, all := drawer{rand.New(rand.NewPCG(s.Seed, 14)), s}, newMarket(s).grid
	interfaces := gridtest.AddRandomInterfaces(all.Regions(), s.Seed, 0)
	if d.IntN(3) == 0 {
		interfaces = nil
	}
	alwaysSoft := true
	limit := func(m grid.Market) grid.Market {
		if d.IntN(2) == 0 && !givesWay(m) {
			m.Penalties = gridtest.RandomPenalties(d.Rand)
		}
		m.Contingencies, m.Interfaces = d.contingencies(all.Case.Branches), interfaces
		m.ContingencyPriceCap = pick[float64](d.Rand, 0, 30, 2000, 2000)
		alwaysSoft = alwaysSoft && givesWay(m) && m.ContingencyPriceCap > 0
		return m
	}
	d.Settings.Market, d.Faults = limit(s.Settings.Market), slices.Clone(s.Faults)
	for i, f := range d.Faults {
		if f.What.name == NewMarket(grid.Market{}).name {
			d.Faults[i].What = NewMarket(limit(d.market()))
		}
	}
	// Under a hard limit the operators must relent, or the run would never end.
	if d.ReratesUntil = math.MaxUint64; !alwaysSoft {
		d.ReratesUntil, d.TradesUntil = d.Intervals, min(d.TradesUntil, d.Intervals)
	}
	return d.Scenario
}

// contingencies may list branches that are out of service, and bridges.
func (d *drawer) contingencies(branches []grid.CaseBranch) (c grid.Contingencies) {
	share := pick(d.Rand, 0, 0.1, 0.5, 0.5, 1, 1)
	if share == 1 {
		return grid.Contingencies{All: true}
	}
	for _, b := range branches {
		if d.Float64() < share {
			c.Branches = append(c.Branches, b.ID)
		}
	}
	return c
}

// rerate has each operator give its own ratings and interface limits for an interval. So the two ends of a tie
// differ, and an interface's limits may cross. Limits that are hard from the start are mostly left roomy, or few
// intervals would have a dispatch.
func (m *market) rerate(regions []*grid.Region, interval uint64) {
	if len(m.rules.Interfaces) > 0 {
		gridtest.AddRandomInterfaces(regions, m.seed, int(interval))
	}
	now := rand.New(rand.NewPCG(m.seed, 1<<35+interval))
	roomyLines, roomyPairs := m.rules.LinePriceCap == 0 && now.IntN(4) > 0, m.rules.ContingencyPriceCap == 0 && now.IntN(4) > 0
	rate := func(b *grid.Branch) {
		always := rand.New(rand.NewPCG(m.seed, 1<<36+uint64(b.ID)))
		usualMW := cmp.Or(b.LimitMW, pick[float64](always, 0, 100))
		b.EmergencyMW = usualMW * (1 + always.Float64()) * pick(now, 1, 1, 1, 0.95+now.Float64()/10, 2*now.Float64(), 0)
		if roomyPairs {
			b.EmergencyMW *= pick[float64](always, 0, 0, 2, 4)
		}
		if change := pick(now, 0, 0.3, 0.9, 1.1, 2); now.IntN(5) == 0 && !(roomyLines && change < 1) {
			b.LimitMW = usualMW * change
		}
	}
	for _, r := range regions {
		for i := range r.Lines {
			rate(&r.Lines[i])
		}
		for i := range r.Ties {
			rate(&r.Ties[i].Branch)
		}
		for i := range r.Interfaces {
			if f := &r.Interfaces[i]; roomyLines {
				f.MinMW, f.MaxMW = min(f.MinMW, 0)*4-50, max(f.MaxMW, 0)*4+50
			}
		}
	}
}
