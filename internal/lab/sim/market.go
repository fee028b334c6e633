package sim

import (
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// A Twist is something unusual about one interval's inputs.
type Twist int

const (
	// Shortage is a load that all generators together cannot serve.
	Shortage Twist = iota + 1
	// Outage takes out a line inside a region, which may leave no dispatch.
	Outage
	// TieOutage takes out a tie. No region may be absent then, or next.
	TieOutage
	// Reliance is a load that only the first region's generators can serve.
	Reliance
	// AbsurdLoad is a load of up to the most that an operator may state.
	AbsurdLoad
	// Glut is a minimum output that all loads together cannot take.
	Glut
)

// A market is a small grid's true data, interval by interval. Without a twist
// or ramp limits, an interval is feasible.
type market struct {
	seed   uint64
	twists map[uint64]Twist
	grid   *gridtest.Grid
	given  func(uint64) []*grid.Region
	known  map[uint64][]*grid.Region

	tradesUntil, reratesUntil uint64
	rules                     grid.Market // as the pool is founded
}

func newMarket(s Scenario) *market {
	buses := s.Regions * (2 + int(s.Seed%3))
	m := &market{s.Seed, s.Twists, gridtest.Random(s.Seed, buses, s.Regions), s.Data, map[uint64][]*grid.Region{}, s.TradesUntil, s.ReratesUntil, s.Settings.Market}
	if m.tradesUntil > 0 {
		m.addResponsiveUnits()
	}
	return m
}

func (m *market) data(interval uint64) []*grid.Region {
	if m.known[interval] == nil && m.given != nil {
		m.known[interval] = m.given(interval)
	}
	if m.known[interval] != nil {
		return m.known[interval]
	}
	rng, c := rand.New(rand.NewPCG(m.seed, interval)), *m.grid.Case
	c.Buses, c.Gens, c.Branches = slices.Clone(c.Buses), slices.Clone(c.Gens), slices.Clone(c.Branches)
	for i := range c.Gens {
		g := &c.Gens[i]
		g.C1 += float64(rng.IntN(5) - 2)
		// A load that the generator at its own bus can follow moves no flow.
		if bus := slices.IndexFunc(c.Buses, func(b grid.CaseBus) bool { return b.ID == g.Bus }); g.InService {
			c.Buses[bus].LoadMW += (g.MaxMW - g.MinMW) * (rng.Float64() - 0.5) / 50
		}
	}
	if 0 < interval && interval <= m.tradesUntil {
		m.trade(c.Gens, interval)
	}
	switch twist := m.twists[interval]; twist {
	case AbsurdLoad:
		c.Buses[rng.IntN(len(c.Buses))].LoadMW = pick(rng, 1e5, 1e6, grid.MaxLoadMW, -grid.MaxLoadMW)
	case Glut:
		flood(rng, c.Gens)
	case Shortage:
		c.Buses[rng.IntN(len(c.Buses))].LoadMW += 1e3 * float64(1+len(c.Gens))
	case Reliance:
		extraMW, first := 1e3*float64(1+len(c.Gens)), m.data(0)[0].ID
		c.Gens[slices.IndexFunc(c.Gens, func(g grid.Gen) bool { return g.InService && m.grid.RegionOf[g.Bus] == first })].MaxMW += 2 * extraMW
		c.Buses[slices.IndexFunc(c.Buses, func(b grid.CaseBus) bool { return m.grid.RegionOf[b.ID] != first })].LoadMW += extraMW
		for i := range c.Branches {
			c.Branches[i].LimitMW = 0
		}
	case Outage, TieOutage:
		for _, i := range rng.Perm(len(c.Branches)) {
			if b := &c.Branches[i]; b.InService && (m.grid.RegionOf[b.From] != m.grid.RegionOf[b.To]) == (twist == TieOutage) {
				b.InService = false
				break
			}
		}
	}
	m.known[interval] = m.split(&c, interval)
	return m.known[interval]
}

// split gives each region its part of a case, and its limits for an interval.
func (m *market) split(c *grid.Case, interval uint64) []*grid.Region {
	if m.reratesUntil == 0 {
		m.rate(c.Branches, interval)
		return m.limitInterfaces(c.Split(m.grid.RegionOf), interval)
	}
	regions := c.Split(m.grid.RegionOf)
	for i, r := range regions {
		regions[i] = r.WithInterfaces(m.rules.Interfaces)
	}
	if 0 < interval && interval <= m.reratesUntil {
		m.rerate(regions, interval)
	}
	return regions
}

func (m *market) region(interval uint64, id int) *grid.Region {
	regions := m.data(interval)
	return regions[slices.IndexFunc(regions, func(r *grid.Region) bool { return r.ID == id })].Clone()
}

// meshed is a ring of regions that can each serve their own load, so that any of
// them can be held at their last outputs.
func meshed(regions int) func(uint64) []*grid.Region {
	return func(interval uint64) []*grid.Region {
		c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
		for i := 1; i <= regions; i++ {
			regionOf[i] = i
			c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i, LoadMW: 50 + float64((i+int(interval))%5)}, Area: i})
			c.Gens = append(c.Gens, grid.Gen{ID: i, Bus: i, InService: true, MaxMW: 150, C1: 20 + float64(i%7), C2: 0.05})
			c.Branches = append(c.Branches, grid.CaseBranch{ID: i, From: i, To: i%regions + 1, InService: true, ReactancePU: 0.1, LimitMW: 200})
		}
		return c.Split(regionOf)
	}
}
