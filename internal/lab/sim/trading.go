package sim

import (
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withMarket gives half of all seeds offer curves, ramp limits and penalty prices. It has
// random numbers of its own, so that a seed's faults are the same with or without them.
func withMarket(s Scenario) Scenario {
	d := drawer{rand.New(rand.NewPCG(s.Seed, 9)), s}
	if d.IntN(2) == 0 {
		return s
	}
	d.Settings.Market = d.market()
	alwaysSoft := givesWay(d.Settings.Market)
	// An amendment starts an interval's rounds over: see withMethod.
	for range pick(d.Rand, 0, 0, 1, 2) {
		if next := d.market(); !d.Owed {
			d.Faults = append(d.Faults, Fault{At: d.moment(), Whom: Leader, What: NewMarket(next)})
			alwaysSoft = alwaysSoft && givesWay(next)
		}
	}
	// Under a hard limit, ramps can leave no dispatch for ever, and the run would never end.
	if d.TradesUntil = d.Intervals; alwaysSoft {
		d.TradesUntil = math.MaxUint64
	}
	twists := map[uint64]Twist{}
	for interval := uint64(1); interval <= d.Intervals; interval++ {
		twists[interval] = s.Twists[interval]
		if twist := pick(d.Rand, 0, 0, 0, Shortage, AbsurdLoad, Glut, Outage); twists[interval] == 0 && (alwaysSoft || !d.Owed) {
			twists[interval] = twist
		}
	}
	d.Twists = twists
	return d.Scenario
}

// market draws a pool's rules. In one of four, some or all limits stay hard.
func (d *drawer) market() grid.Market {
	m := grid.Market{RampMinutes: pick[float64](d.Rand, 0, 1, 5, 5, 5), Penalties: gridtest.RandomPenalties(d.Rand)}
	if d.IntN(4) == 0 {
		for _, price := range []*float64{&m.ShortagePrice, &m.SurplusPrice, &m.LinePriceCap} {
			*price *= pick[float64](d.Rand, 0, 0, 1)
		}
	}
	return m
}

func givesWay(m grid.Market) bool { return min(m.ShortagePrice, m.SurplusPrice, m.LinePriceCap) > 0 }

// NewMarket amends the pool's ramp time and penalty prices.
func NewMarket(m grid.Market) Harm {
	return Harm{"another market", func(w *world, _ *node) func() {
		settings := w.pool.Current().Settings
		settings.Market = m
		w.amend(&pool.Amendment{Reason: "another market", Settings: &settings})
		return func() {}
	}}
}

// penalties are those of the newest roster.
func (w *world) penalties() grid.Penalties { return w.pool.Current().Settings.Market.Penalties }

// addResponsiveUnits adds some storage, and demand that responds to price. Each takes the
// place of some load at its bus, and can move either way from there. So the grid is as
// feasible as it was, and the unit can follow that load as it drifts.
func (m *market) addResponsiveUnits() {
	rng, c := rand.New(rand.NewPCG(m.seed, 10)), m.grid.Case
	for range rng.IntN(3) {
		mw, bus := 5+50*rng.Float64(), &c.Buses[rng.IntN(len(c.Buses))]
		bus.LoadMW -= mw / 2
		m.grid.WitnessMW[len(c.Gens)+1] = -mw / 2
		c.Gens = append(c.Gens, grid.Gen{
			ID: len(c.Gens) + 1, Bus: bus.ID, InService: true,
			MinMW: -mw, MaxMW: pick(rng, 0, mw), C1: pick[float64](rng, 20, 200, 900),
		})
	}
}

// trade gives generators their curves, ramp rates and telemetry for an interval. Most
// keep their curves from one interval to the next.
func (m *market) trade(gens []grid.Gen, interval uint64) {
	for i := range gens {
		g, lasting := &gens[i], rand.New(rand.NewPCG(m.seed, uint64(i+1)<<32))
		fleeting := rand.New(rand.NewPCG(m.seed, uint64(i+1)<<32+interval+1))
		rangeMW := g.MaxMW - g.MinMW
		rate := func() float64 { return rangeMW * pick(lasting, 0, 0.001, 0.01, 0.01, 0.05) }
		g.RampUp, g.RampDown = rate(), rate()
		if lasting.IntN(4) > 0 {
			g.C2, g.C1, g.Curve = 0, 0, gridtest.RandomCurve(pick(fleeting, lasting, lasting, lasting, fleeting), g.MinMW, g.MaxMW)
		}
		if fleeting.IntN(6) == 0 { // it may be outside the generator's limits
			g.TelemetryMW = new(m.grid.WitnessMW[g.ID] + rangeMW*pick(fleeting, 0.01, 1)*(fleeting.Float64()-0.5))
		}
	}
}

// flood makes some generator's minimum output more than the whole grid can take.
func flood(rng *rand.Rand, gens []grid.Gen) {
	if running := slices.IndexFunc(gens, func(g grid.Gen) bool { return g.InService }); running >= 0 {
		g := &gens[running]
		g.MinMW = pick(rng, 1e3*float64(1+len(gens)), 1e6)
		g.MaxMW = g.MinMW + 100
	}
}
