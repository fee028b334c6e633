package gridtest

import (
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// RandomMarket returns a small grid with every penalty price set, so that it has a
// dispatch whatever else is drawn. Beyond what Random has, it has offer curves, offers
// that tie with each other and with the penalties, storage, responsive demand, negative
// and absurd loads, absurd minimum outputs, outages that split islands, and lines that
// are far too small. One seed's intervals, which count from 0, have the same buses,
// generators and branches, and each differs a little or a lot from the one before.
func RandomMarket(seed uint64, interval int) []*grid.Region {
	random := rand.New(rand.NewPCG(seed, 1))
	buses := 1 + random.IntN([]int{6, 20, 40, 80}[random.IntN(4)])
	b := builder{random, Random(seed, buses, 1+random.IntN(min(buses, 8)))}
	penalties := RandomPenalties(random)
	b.addMarket()
	for range interval {
		b.drift()
	}
	b.Rand = rand.New(rand.NewPCG(seed, 2+uint64(interval)))
	b.shock()
	regions := b.Regions()
	for _, r := range regions {
		r.Penalties = penalties
	}
	return regions
}

// RandomPenalties returns the usual prices half the time. The others may be in any
// order, and as low as the offers.
func RandomPenalties(random *rand.Rand) grid.Penalties {
	if random.IntN(2) == 0 {
		return grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000, ContingencyPriceCap: 2000}
	}
	price := func() float64 { return []float64{20, 40, 250, 1000, 2000, 5000, 30000}[random.IntN(7)] }
	return grid.Penalties{ShortagePrice: price(), SurplusPrice: price(), LinePriceCap: price(), ContingencyPriceCap: price()}
}

// RandomCurve returns a curve of steps, slopes or both for a generator with these
// limits. Its points may lie on the limits or beyond them. Some curves have round
// prices, so that they tie with others.
func RandomCurve(random *rand.Rand, minMW, maxMW float64) grid.Curve {
	b := builder{Rand: random}
	points := 1 + b.IntN([]int{2, 8, 20, grid.MaxCurvePoints}[b.IntN(4)])
	margin := b.pick(0, 0, 0.2) * (maxMW - minMW + 1)
	outputs := []float64{minMW, maxMW}[:b.IntN(3)]
	for len(outputs) < points {
		outputs = append(outputs, math.Round(1000*b.between(minMW-margin, maxMW+margin))/1000)
	}
	slices.Sort(outputs)
	steps, tick := b.pick(0, 0.5, 1, 1), b.pick(0.01, 0.01, 5, 20)
	price, rise := b.between(-20, 60), b.pick(2, 40, 40, 100, 1000)*2/float64(points)
	var curve grid.Curve
	add := func(mw float64) { curve = append(curve, grid.Point{MW: mw, Price: tick * math.Round(price/tick)}) }
	for _, mw := range outputs {
		if b.chance(steps) {
			add(mw)
		}
		price += b.between(0, rise)
		add(mw)
	}
	return curve[:points]
}

func (b builder) pick(values ...float64) float64 { return values[b.IntN(len(values))] }
func (b builder) anyBus() *grid.CaseBus          { return &b.Case.Buses[b.IntN(len(b.Case.Buses))] }

func (b builder) addMarket() {
	for range b.IntN(3) { // storage, or demand that responds to price or must be served in part
		mw := b.between(5, 100)
		b.Case.Gens = append(b.Case.Gens, grid.Gen{ID: len(b.Case.Gens) + 1, Bus: b.anyBus().ID, InService: true,
			MinMW: -mw, MaxMW: mw * b.pick(1, 0, 0, -0.5), C1: b.pick(20, 200, 900, 5000), C2: b.pick(0, 0.1)})
	}
	curves := b.pick(0, 0.5, 1, 1)
	for i := range b.Case.Gens {
		if b.chance(curves) {
			b.offerCurve(i)
		}
	}
	if b.chance(0.3) {
		b.anyBus().LoadMW = -b.between(1, 200)
	}
	tight := b.pick(0, 0, 0.1, 0.5)
	for i := range b.Case.Branches {
		if b.chance(tight) {
			b.Case.Branches[i].LimitMW = math.Ceil(b.Case.Branches[i].LimitMW * b.between(0.05, 0.9))
		}
	}
}

func (b builder) offerCurve(i int) {
	g := &b.Case.Gens[i]
	g.C2, g.C1, g.Curve = 0, 0, RandomCurve(b.Rand, g.MinMW, g.MaxMW)
	if i > 0 && len(b.Case.Gens[i-1].Curve) > 0 && b.chance(0.2) {
		g.Curve = b.Case.Gens[i-1].Curve
	}
}

// drift makes the changes that last.
func (b builder) drift() {
	trend, noise := b.between(0.95, 1.05), b.pick(0, 0.01, 0.1)
	for i := range b.Case.Buses {
		b.Case.Buses[i].LoadMW *= trend + b.between(-noise, noise)
	}
	for i := range b.Case.Gens {
		if b.chance(0.05) {
			b.offerCurve(i)
		}
	}
	if len(b.Case.Branches) > 0 && b.chance(0.3) {
		b.switchBranch()
	}
}

// switchBranch leaves alone a branch that has a series capacitor beside it, for the
// network is regular only as long as the one outweighs the other.
func (b builder) switchBranch() {
	row := &b.Case.Branches[b.IntN(len(b.Case.Branches))]
	if !slices.ContainsFunc(b.Case.Branches, func(c grid.CaseBranch) bool {
		return c.ReactancePU < 0 && min(c.From, c.To) == min(row.From, row.To) && max(c.From, c.To) == max(row.From, row.To)
	}) {
		row.InService = !row.InService
	}
}

// shock makes the changes that last for one interval.
func (b builder) shock() {
	for range b.IntN(4) {
		g := new(grid.Gen) // a grid of dead islands has none
		if len(b.Case.Gens) > 0 {
			g = &b.Case.Gens[b.IntN(len(b.Case.Gens))]
		}
		switch b.IntN(8) {
		case 0, 1:
			b.anyBus().LoadMW = b.pick(1, 1, 1, -1) * b.pick(1e8, 1e6, math.Pow(10, b.between(3, 8)))
		case 2:
			g.MinMW = math.Pow(10, b.between(2, 6.5))
			g.MaxMW = g.MinMW * b.pick(1, 1.5)
		case 3:
			g.MinMW, g.MaxMW = 0, 0
		case 4: // scarcity or a glut everywhere
			scale := b.pick(0, 0.2, 1.5, 3)
			for i := range b.Case.Buses {
				if bus := &b.Case.Buses[i]; math.Abs(bus.LoadMW) < grid.MaxMW {
					bus.LoadMW *= scale
				}
			}
		case 5:
			for range min(3, len(b.Case.Branches)) {
				b.switchBranch()
			}
		case 6: // narrow windows, as ramp limits make
			for i, g := range b.Case.Gens {
				own, startMW := span{g.MinMW, g.MaxMW}, b.WitnessMW[g.ID]
				reachMW := (g.MaxMW - g.MinMW) * b.between(0.01, 0.2)
				b.Case.Gens[i].MinMW, b.Case.Gens[i].MaxMW = own.nearest(startMW-reachMW), own.nearest(startMW+reachMW)
			}
		}
	}
}
