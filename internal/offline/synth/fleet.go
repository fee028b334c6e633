package synth

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A technology describes a typical unit.
type technology struct {
	perHundred int     // how many of every hundred units
	sizeMW     float64 // before the fleet is scaled to the load
	least      float64 // pmin over pmax
	price      float64 // $/MWh at no output
	rise       float64 // by how much of that the price has risen at full output
	flat       float64 // the share of units whose price does not rise
	ramp       float64 // the share of pmax by which it can move in a minute
	weather    bool
}

var technologies = []technology{
	{perHundred: 1, sizeMW: 1000, least: 0.8, price: 8, rise: 0.1, flat: 0.5, ramp: 0.005}, // nuclear
	{perHundred: 8, sizeMW: 380, least: 0.35, price: 19, rise: 0.45, ramp: 0.015},          // coal
	{perHundred: 20, sizeMW: 220, least: 0.2, price: 26, rise: 0.5, flat: 0.1, ramp: 0.04}, // combined cycle
	{perHundred: 33, sizeMW: 55, price: 48, rise: 0.6, flat: 0.25, ramp: 0.12},             // peaking
	{perHundred: 16, sizeMW: 50, price: 12, rise: 2.5, ramp: 0.25},                         // hydro, priced by its water
	{perHundred: 22, sizeMW: 70, flat: 1, ramp: 0.2, weather: true},                        // wind
}

const (
	busesPerGen = 6
	minGens     = 8
	hubSizeMW   = 150 // larger units connect at a hub
	// Without wind or its largest unit, the fleet covers this much of the peak.
	reserveFactor = 1.25
	// At their least, all units together make at most this much of the trough.
	mustRunFactor = 0.55
)

func (b *builder) addGenerators() {
	var mix []technology
	for _, t := range technologies {
		mix = append(mix, slices.Repeat([]technology{t}, t.perHundred)...)
	}
	// Fuel is cheap in some parts of the country, which drives long transfers.
	east, north := b.newSwing(0.12, 1500), b.newSwing(0.12, 1500)
	for i := range max(minGens, len(b.Buses)/busesPerGen) {
		// The stride gives even a tiny fleet a bit of most things.
		t := mix[(12+i*37)%len(mix)]
		g := b.newGen(t)
		at := b.places[g.Bus-1]
		g.C1 = round(t.price*b.spread(0.15)*east.at(int(at.X))*north.at(int(at.Y)), 2)
		if !b.chance(t.flat) {
			g.C2 = t.rise * g.C1 / (2 * g.MaxMW)
		}
		if t.weather {
			b.wind = append(b.wind, i)
			g.C1 = -5 * float64(b.IntN(2)) // some are paid a subsidy to run
		}
		b.Gens, b.kinds = append(b.Gens, g), append(b.kinds, t)
	}
	b.fitFleetToLoad()
}

func (b *builder) newGen(t technology) grid.Gen {
	g := grid.Gen{ID: len(b.Gens) + 1, Bus: 1 + b.IntN(b.lowBuses), InService: true, MaxMW: t.sizeMW * b.spread(0.35)}
	g.MinMW, g.C0 = t.least*g.MaxMW, round(t.least*g.MaxMW*b.between(2, 8), 0)
	if hubs := len(b.Buses) - b.lowBuses; hubs > 0 && g.MaxMW > hubSizeMW {
		g.Bus = 1 + b.lowBuses + b.IntN(hubs)
	}
	return g
}

// fitFleetToLoad is what lets the pro rata dispatch balance in every interval.
func (b *builder) fitFleetToLoad() {
	troughMW, peakMW := math.Inf(1), 0.0
	for m := range b.moments {
		mw := m.totalLoadMW()
		troughMW, peakMW = min(troughMW, mw), max(peakMW, mw)
	}
	firm, leastMW, firmMW := b.firmBySize(), 0.0, 0.0
	for _, g := range firm {
		leastMW, firmMW = leastMW+g.MinMW, firmMW+g.MaxMW
	}
	scale := reserveFactor * peakMW / (firmMW - firm[0].MaxMW)
	leastScale := min(scale, mustRunFactor*troughMW/leastMW)
	for i := range b.Gens {
		g := &b.Gens[i]
		g.MinMW, g.MaxMW, g.C2 = round(g.MinMW*leastScale, 1), round(g.MaxMW*scale, 1), round(g.C2/scale, 6)
	}
}

// firmBySize returns the units that do not follow the weather, largest first.
func (b *builder) firmBySize() []grid.Gen {
	firm := slices.DeleteFunc(slices.Clone(b.Gens), func(g grid.Gen) bool {
		_, isWind := slices.BinarySearch(b.wind, g.ID-1)
		return isWind
	})
	slices.SortStableFunc(firm, func(a, b grid.Gen) int { return cmp.Compare(b.MaxMW, a.MaxMW) })
	return firm
}

// varyOffers lets the wind rise and fall, has a few units reprice in each
// interval, and now and then trips one of the largest for half an hour.
func (b *builder) varyOffers() {
	const tripEvery, tripFrom, tripUntil = 4 * intervalsPerHour, 3, 9
	firm, weather := b.firmBySize(), b.newSwing(0.4, 150)
	large, others := firm[:1+len(firm)/100], firm[1+len(firm)/100:]
	var tripped grid.Gen
	for step := 1; step < len(b.changes); step++ {
		offer := func(g grid.Gen) {
			b.changes[step].Offers = append(b.changes[step].Offers, grid.Offer{Gen: g.ID, Limits: &grid.Limits{MinMW: g.MinMW, MaxMW: g.MaxMW}, Polynomial: &grid.Polynomial{C2: g.C2, C1: g.C1}})
		}
		for _, i := range b.wind {
			if g := b.Gens[i]; b.chance(0.1) {
				g.MaxMW = round(g.MaxMW*weather.at(step)/weather.at(0)*b.between(0.85, 1.05), 1)
				offer(g)
			}
		}
		for _, g := range others {
			if b.chance(0.005) {
				g.C1 = round(g.C1*b.between(0.92, 1.08), 2)
				offer(g)
			}
		}
		switch step % tripEvery {
		case tripFrom:
			tripped = large[b.IntN(len(large))]
			offer(grid.Gen{ID: tripped.ID, C2: tripped.C2, C1: tripped.C1})
		case tripUntil:
			offer(tripped)
		}
	}
}

// proRata runs every unit at the same fraction of its range, which spreads
// generation about as the load is spread, and leaves every unit room both ways.
func (m *moment) proRata() []float64 {
	leastMW, rangeMW := 0.0, 0.0
	for _, g := range m.gens {
		leastMW, rangeMW = leastMW+g.MinMW, rangeMW+g.MaxMW-g.MinMW
	}
	fraction, mw := (m.totalLoadMW()-leastMW)/rangeMW, make([]float64, len(m.gens))
	for i, g := range m.gens {
		mw[i] = g.MinMW + fraction*(g.MaxMW-g.MinMW)
	}
	return mw
}

// meritOrder is nearly the cheapest dispatch of a grid without line limits.
func (m *moment) meritOrder() []float64 {
	const flattest = 1e-4 // a slope for flat offers, so that supply is continuous
	mw, loadMW := make([]float64, len(m.gens)), m.totalLoadMW()
	for low, high := -100.0, 1000.0; high-low > 1e-7; {
		price, supplyMW := (low+high)/2, 0.0
		for i, g := range m.gens {
			mw[i] = min(max((price-g.C1)/(2*max(g.C2, flattest)), g.MinMW), g.MaxMW)
			supplyMW += mw[i]
		}
		if supplyMW < loadMW {
			low = price
		} else {
			high = price
		}
	}
	return mw
}
