package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A barrier finds roughly where a market clears, by an interior-point method, and the auction then makes that exact.
//
// The auction takes a step for each offer or limit that changes sides, and a step costs the square of the limits that bind. So across an
// interconnection a large change costs their cube. The barrier's iterations change any number at once, are a few dozen whatever has
// happened, and each takes time in proportion to the boundary: see fronts.go. It needs no start. Like the auction, it is not trusted.
type barrier struct {
	*auction // a copy, whose offers have this iteration's slopes
	fronts   []*front
	parts    []part

	bids   []bid // by offer
	limits []limit
	held   [][2]bool // by the market's row and side
	overOf []int     // by group: its pair, or 0
	baseMW []float64 // by the market's row, with nothing taken

	// Each bound is a pair of a room in MW and a price, of which one must end at zero. A bid's two come first.
	mw, price []float64
	misfit    []float64 // by pair: what its equation is out by
}

// A bid is an offer's own figures.
type bid struct{ takenMW, price, rise, misfit float64 }

// A limit is one side of a row. The islands' balances come first.
type limit struct {
	row          int
	side, highMW float64
	floor        float64 // its multiplier is this plus its pair's price
	pair, over   int     // its room and its multiplier; its group's overload and what that leaves of the cap
	priceCap     float64
	home         int // the part that has its first branch
	regions      int32
}

const (
	firstGap    = 1e7  // $/h for each pair
	lastGap     = 1e-3 // at which the auction takes over
	heldShare   = 0.05 // a limit is taken in once its room is under this share of its rating
	correctors  = 2    // of Gondzio's kind, in each iteration
	steepest    = 1e6  // MW for each $/MWh
	barrierRows = 500  // so many limits must be far off for the barrier to pay: see swamped
)

const fewestIterations, barrierIterations = 16, 100

// give is how many MW a pair's room falls for each $/MWh that its price rises.
func (b *barrier) give(pair int) float64 { return b.mw[pair] / b.price[pair] }

func (b *barrier) addPair(mw, price float64) int {
	b.mw, b.price, b.misfit = append(b.mw, mw), append(b.price, price), append(b.misfit, 0)
	return len(b.mw) - 1
}

// central returns where, from 0 to size, a pull and a barrier at each end balance.
func central(size, pull, gap float64) float64 {
	near := 2 * gap * size / (2*gap + math.Abs(pull)*size + math.Hypot(2*gap, pull*size))
	if pull > 0 {
		return size - max(near, size*1e-9)
	}
	return near
}

func newBarrier(a *auction) *barrier {
	m := a.problem
	if a.factors.fronts == nil {
		a.factors.fronts = planFronts(m.Network)
	}
	b := &barrier{auction: &auction{problem: m, offers: offersOf(m)}, fronts: a.factors.fronts, parts: make([]part, len(m.In)),
		bids: make([]bid, len(a.offers)), held: make([][2]bool, len(m.Rows)), overOf: make([]int, len(m.Overloads))}
	idle := m.NewPoint()
	copy(m.OfLinks(idle.TakenMW), m.OfLinks(a.point.TakenMW)) // a link would join distant fronts, so it stays where it is
	m.Flow(idle)
	b.baseMW = m.FlowsMW(idle)
	for k := range b.offers {
		o, p := &b.offers[k], &b.parts[b.offers[k].input]
		b.bids[k].rise = 1 / o.slope
		if o.link == nil {
			p.first = k - len(p.offers)
			p.offers = b.offers[p.first : k+1]
		}
		o.link = nil // it is in no part, and answers to no price
		if k < a.bids() {
			sizeMW := max(o.highMW-o.lowMW, 1e-9)
			mw := central(sizeMW, a.offers[k].lift-(o.lowMW+sizeMW/2)/o.slope, firstGap)
			b.addPair(mw, firstGap/mw)
			b.addPair(sizeMW-mw, firstGap/(sizeMW-mw))
			b.bids[k].takenMW, b.bids[k].price = o.lowMW+mw, o.price
		}
	}
	b.eachPrice(a.point.Prices, a.point.Multipliers, func(k int, price float64) {
		if k >= a.bids() {
			b.bids[k].takenMW = price
		}
	})
	for i := range b.parts {
		b.parts[i].buses = m.Start[i+1] - m.Start[i]
	}
	for k, t := range m.Ties {
		b.parts[t.Ends[0].Input].ties = append(b.parts[t.Ends[0].Input].ties, k)
	}
	for j := range m.Roots {
		ceiling := m.Rows[j].Ceiling
		price := ceiling + min(max(a.point.Multipliers[j], -ceiling/2), ceiling/2)
		b.limits = append(b.limits, limit{row: j, side: 1, floor: -ceiling, priceCap: 2 * ceiling,
			pair: b.addPair(firstGap/price, price), over: b.addPair(firstGap/(2*ceiling-price), 2*ceiling-price)})
	}
	return b
}

// flows returns what some amounts of the offers add to every row.
func (b *barrier) flows(takenMW func(k int) float64) []float64 {
	m := b.problem
	flowsMW, angles := make([]float64, len(m.Rows)), make([]float64, len(m.Island))
	dense.InRuns(len(b.parts), offerNs*len(b.offers)/len(b.parts)+1, func(from, to int) {
		var sum []float64
		for i := from; i < to; i++ {
			p := &b.parts[i]
			n := p.buses + m.FirstLine[i+1] - m.FirstLine[i]
			sum = slices.Grow(sum[:0], n)[:n]
			clear(sum)
			for k := range p.offers {
				v := p.offers[k].shiftFactors
				dense.AddScaled(sum[n-len(v):], takenMW(p.first+k), v)
			}
			copy(m.Lines(flowsMW, i), sum[copy(m.Buses(angles, i), sum):])
		}
	})
	for bus, mw := range angles {
		flowsMW[m.Island[bus]] += mw
	}
	m.Factor.Solve(angles, nil)
	dense.InRuns(m.FirstSum(), 2*offerNs, func(from, to int) {
		for j := from; j < to; j++ {
			r, mw := &m.Rows[j], flowsMW[j]
			for _, t := range r.Terms {
				mw += t.MWPerRad * angles[r.Start+t.Bus]
			}
			flowsMW[j] = mw
		}
	})
	for j := m.FirstSum(); j < len(m.Rows); j++ {
		for _, part := range m.PartsOf(j) {
			flowsMW[j] += part.Weight * flowsMW[part.Row]
		}
	}
	return flowsMW
}

// takeIn holds the limits that are nearly full.
func (b *barrier) takeIn(flowsMW []float64, gap float64, warm []float64) {
	m := b.problem
	for j := len(m.Roots); j < len(m.Rows); j++ {
		r, g := &m.Rows[j], groupOf(b.problem, j)
		l, side := limit{row: j, side: 1, highMW: r.HighMW, priceCap: r.Ceiling, home: r.Input}, 0
		if r.Sum == nil && flowsMW[j] < (r.LowMW+r.HighMW)/2 {
			l.side, l.highMW, side = -1, -r.LowMW, 1
		}
		roomMW := l.highMW - l.side*flowsMW[j]
		if g >= 0 {
			l.over, l.priceCap = b.overOf[g], min(m.Overloads[g].Price, r.Ceiling)
			if l.over > 0 {
				roomMW += b.mw[l.over]
			}
		}
		if b.held[j][side] || math.IsInf(r.HighMW, 1) || r.Sum != nil && len(r.Sum.Rows) == 0 || roomMW > heldShare*math.Abs(l.highMW) && (warm == nil || warm[j] == 0) {
			continue
		}
		b.held[j][side] = true
		mw := max(math.Abs(roomMW), 2*gap/l.priceCap)
		if l.over == 0 {
			l.over = b.addPair(gap/(l.priceCap-gap/mw), l.priceCap-gap/mw)
		}
		l.pair = b.addPair(mw, gap/mw)
		rows := []int{j}
		if r.Sum != nil {
			rows = r.Sum.Rows
		}
		l.home = m.Rows[rows[0]].Input
		if g >= 0 {
			b.overOf[g] = l.over
		}
		for k, row := range rows {
			p, weight := &b.parts[m.Rows[row].Input], l.side
			if r.Sum != nil {
				weight = r.Sum.Parts[k].Weight
			}
			if n := len(p.limits); n == 0 || int(p.limits[n-1]) != len(b.limits) {
				p.limits, l.regions = append(p.limits, int32(len(b.limits))), l.regions+1
			}
			p.uses = append(p.uses, use{len(p.limits) - 1, row, weight})
		}
		b.limits = append(b.limits, l)
	}
}

// eachOffersPrice calls do with each offer's price, for some multipliers by limit.
func (b *barrier) eachOffersPrice(multiplier func(n int, l *limit) float64, do func(k int, price float64)) {
	byRow := make([]float64, len(b.problem.Rows))
	for n := range b.limits {
		byRow[b.limits[n].row] += b.limits[n].side * multiplier(n, &b.limits[n])
	}
	b.eachPrice(priceChanges(b.problem, byRow).Coarse, byRow, do)
}

// A course is a change of every pair and of every bid, and how much of it the rooms and the prices can take.
type course struct {
	mw, price, takenMW  []float64
	mwShare, priceShare float64
}

// course solves for the step that mends the misfits, and changes each pair's product by so much.
func (b *barrier) course(change []float64) *course {
	m, bounded := b.problem, b.auction.bids()
	c := &course{mw: make([]float64, len(change)), price: make([]float64, len(change)), takenMW: make([]float64, len(b.bids))}
	for k := range b.bids {
		pull := -b.bids[k].misfit
		if k < bounded {
			pull += change[2*k]/b.mw[2*k] - change[2*k+1]/b.mw[2*k+1]
		}
		c.takenMW[k] = b.offers[k].slope * pull
	}
	flowsMW, x := b.flows(func(k int) float64 { return c.takenMW[k] }), make([]float64, 2*len(m.Island)+len(b.limits))
	multipliers := x[2*len(m.Island):]
	for n, l := range b.limits {
		mw := b.misfit[l.pair] + l.side*flowsMW[l.row] + change[l.pair]/b.price[l.pair] - (change[l.over]+b.mw[l.over]*b.misfit[l.over])/b.price[l.over]
		c.price[l.over] = -b.misfit[l.over]
		if n < len(m.Roots) {
			x[2*m.Roots[n]] = -mw
		} else {
			multipliers[n] = mw
		}
	}
	b.reduce(b.fronts[len(b.fronts)-1], x)
	b.extend(b.fronts[len(b.fronts)-1], x)
	for island, root := range m.Roots {
		multipliers[island] = -x[2*root]
	}
	byRow, prices := make([]float64, len(m.Rows)), make([]float64, len(m.Island))
	for n, l := range b.limits {
		c.price[l.pair] = multipliers[n]
		c.price[l.over] -= multipliers[n]
		byRow[l.row] += l.side * multipliers[n]
	}
	for bus := range prices {
		prices[bus] = x[2*bus]
	}
	b.eachPrice(prices, byRow, func(k int, price float64) { c.takenMW[k] += b.offers[k].slope * price })
	mwFall, priceFall := 1.0, 1.0
	for pair := range change {
		if pair < 2*bounded {
			c.mw[pair] = c.takenMW[pair/2] * float64(1-2*(pair%2))
			c.price[pair] = (change[pair] - b.price[pair]*c.mw[pair]) / b.mw[pair]
		} else {
			c.mw[pair] = (change[pair] - b.mw[pair]*c.price[pair]) / b.price[pair]
		}
		if -c.mw[pair] > mwFall*b.mw[pair] {
			mwFall = -c.mw[pair] / b.mw[pair]
		}
		if -c.price[pair] > priceFall*b.price[pair] {
			priceFall = -c.price[pair] / b.price[pair]
		}
	}
	c.mwShare, c.priceShare = 1/mwFall, 1/priceFall
	return c
}

func (b *barrier) product(c *course, pair int, mwShare, priceShare float64) float64 {
	return (b.mw[pair] + mwShare*c.mw[pair]) * (b.price[pair] + priceShare*c.price[pair])
}

// measure works out the misfits and the offers' slopes, and returns the worst misfit of a limit.
func (b *barrier) measure(gap float64, warm []float64) {
	flowsMW, bounded := b.flows(func(k int) float64 { return b.bids[k].takenMW }), b.auction.bids()
	dense.AddScaled(flowsMW, 1, b.baseMW)
	b.takeIn(flowsMW, gap, warm)
	for _, l := range b.limits {
		b.misfit[l.pair], b.misfit[l.over] = l.side*flowsMW[l.row]+b.mw[l.pair]-b.mw[l.over]-l.highMW, b.price[l.over]-l.priceCap
	}
	for _, l := range b.limits {
		b.misfit[l.over] += b.price[l.pair]
	}
	b.eachOffersPrice(func(_ int, l *limit) float64 { return l.floor + b.price[l.pair] }, func(k int, price float64) {
		own := &b.bids[k]
		stiffness := own.rise + 1/steepest
		own.misfit = own.price + own.rise*own.takenMW - price
		if k < bounded {
			own.misfit, stiffness = own.misfit-b.price[2*k]+b.price[2*k+1], stiffness+b.price[2*k]/b.mw[2*k]+b.price[2*k+1]/b.mw[2*k+1]
		}
		b.offers[k].slope = 1 / stiffness
	})
}

// leastFactorWork is what the next factoring must count, since all of a part's limits meet in one front. A region can
// make that more than a round's whole budget, and a factoring cannot be stopped halfway.
func (b *barrier) leastFactorWork() (work int64) {
	for i := range b.parts {
		n := int64(len(b.parts[i].limits))
		work += n * n * n / 48
	}
	return work
}

// run is Mehrotra's method with Gondzio's correctors. It reports whether the point is worth starting from.
func (b *barrier) run(warm []float64, limit int64) bool {
	const edge, longer, spread = 0.995, 0.3, 10
	m, gap := b.problem, firstGap
	courseWork := iterationWork(m, b.offers)
	for iteration := 0; iteration < barrierIterations && m.Work < limit; iteration++ {
		b.measure(gap, warm)
		warm, gap = nil, dense.Dot(b.mw, b.price)/float64(len(b.mw))
		if !(gap > lastGap) {
			break
		}
		if fewestIterations*b.leastFactorWork() > limit {
			return false
		}
		dense.InParallel(len(b.parts), b.respond)
		b.factor(b.fronts[len(b.fronts)-1], make([]int32, 2*len(m.Island)+len(b.limits)))
		for _, f := range b.fronts {
			m.Work += f.work
		}
		change, after := make([]float64, len(b.mw)), 0.0
		for pair := range change {
			change[pair] = -b.mw[pair] * b.price[pair]
		}
		c := b.course(change)
		for pair := range change {
			after += b.product(c, pair, c.mwShare, c.priceShare) / float64(len(change))
		}
		aim := gap * math.Pow(after/gap, 3)
		for pair := range change {
			change[pair] += aim - c.mw[pair]*c.price[pair]*min(1, 3*max(c.mwShare, c.priceShare))
		}
		c, m.Work = b.course(change), m.Work+3*courseWork
		for tries := 0; tries < correctors && min(c.mwShare, c.priceShare) < 0.8; tries++ {
			for pair := range change {
				product := b.product(c, pair, min(1, c.mwShare+longer), min(1, c.priceShare+longer))
				change[pair] += max(min(max(product, aim/spread), aim*spread)-product, -aim*spread)
			}
			next := b.course(change)
			m.Work += courseWork
			if !(next.mwShare+next.priceShare > c.mwShare+c.priceShare) {
				break
			}
			c = next
		}
		if !dense.Within(math.MaxFloat64, c.takenMW...) {
			break
		}
		dense.AddScaled(b.mw, edge*c.mwShare, c.mw)
		dense.AddScaled(b.price, edge*c.priceShare, c.price)
		for k, mw := range c.takenMW {
			b.bids[k].takenMW += edge * c.mwShare * mw
		}
	}
	return gap < 1
}

// restart moves an auction to where a barrier has ended, and reports whether it could. The offers are then too near
// their margins for the multipliers to say what is taken of them, so the point says that.
func (a *auction) restart(limit int64) bool {
	b := newBarrier(a)
	if !b.run(a.point.Multipliers, limit) {
		return false
	}
	p := a.point
	clear(p.Multipliers)
	clear(p.FineMultipliers)
	for n, l := range b.limits {
		switch g, price := groupOf(a.problem, l.row), b.price[l.pair]; {
		case g < 0 && b.mw[l.over] > b.price[l.over]:
			p.Multipliers[l.row] = l.side * a.problem.Rows[l.row].Ceiling
		case price > b.mw[l.pair] || n < len(a.problem.Roots):
			p.Multipliers[l.row] = l.side * (l.floor + min(price, l.priceCap))
		}
	}
	for g, over := range b.overOf {
		if over > 0 && b.mw[over] > b.price[over] {
			a.setKey(g, a.dearest(g))
		}
	}
	for k := range a.problem.FirstBid[len(a.problem.In)] {
		p.TakenMW[k] = b.bids[k].takenMW
	}
	clear(a.isActive)
	for _, o := range a.listed {
		o.listed, o.marginal = false, false
	}
	a.active, a.listed = nil, nil
	a.dropColumns()
	a.addRows(a.startingRows())
	return true
}
