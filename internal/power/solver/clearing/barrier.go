package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A barrier finds roughly where a market clears, by an interior-point method, and the auction then makes that exact.
//
// The auction takes a step for each offer or limit that changes sides, and a step costs the square of the limits that bind. So across an
// interconnection a large change costs their cube. The barrier's iterations change any number at once, are about twenty whatever has
// happened, and each takes time in proportion to the boundary: see fronts.go. Like the auction, it is not trusted.
//
// It works only on the limits that are still in doubt (doubt.go), and does not let a few of those stop a step (course.go).
type barrier struct {
	*auction // a copy, whose offers have this iteration's slopes
	fronts   []*front
	tiers    tiers
	parts    []part

	bids   []bid    // by offer
	limits []*limit // the islands' balances come first
	pairs  []*pair  // of both, the bids' first
	gap    float64  // the mean of their products, in $/h

	// Centring the bids moves every flow, by the market's row. Steps undo all but a share of that, and it must not choose the limits.
	strayMW    []float64
	strayShare float64

	held   [][2]bool   // by the market's row and side
	capped []float64   // by the market's row: its multiplier, if it is so surely overloaded that it is not held
	overOf []*overload // by group, or nil
	baseMW []float64   // by the market's row, with nothing taken
}

// A pair is a bound's room and its price, of which one must end at zero.
type pair struct {
	mw, price         float64
	weight            float64 // its product aims at so many times the gap
	aim               float64 // the change of their product that a course is to make
	mwMove, priceMove float64 // in the last course
}

// give is how many MW the room falls for each $/MWh that the price rises.
func (p *pair) give() float64 { return p.mw / p.price }

// A bid is an offer's own figures. A misfit, here and below, is what its equation is out by.
type bid struct {
	low, high       pair
	takenMW, moveMW float64
	rise, misfit    float64
}

// A limit is one side of a row.
type limit struct {
	pair         // its room and its multiplier
	over         *overload
	row          int
	side, highMW float64
	floor        float64 // its multiplier is this plus its pair's price
	misfitMW     float64
	home         int // the part that has its first branch
	regions      int32
}

// An overload is a limit's, or its group's. Its pair's price is what the limits leave of the cap.
type overload struct {
	pair
	priceCap, misfit float64
	limits           int
}

const (
	firstGap                  = 1e4
	lastGap                   = 0.03      // at which the auction takes over
	widthPerGap               = 10.0      // of the auction's first stage
	limitWeight               = 3.0       // where a bid of 25 MW has 1
	stallingGap, stalledShare = 1e-2, 0.9 // see ends
	steepest                  = 1e6       // MW for each $/MWh

	fewestIterations, barrierIterations = 12, 70
)

func newBarrier(a *auction) *barrier {
	m := a.problem
	if a.factors.fronts == nil {
		a.factors.fronts = planFronts(m.Network)
	}
	own := &auction{problem: m, offers: offersOf(m), meanFactors: a.meanFactors, placings: a.placings}
	b := &barrier{auction: own, fronts: a.factors.fronts, parts: make([]part, len(m.In)), gap: firstGap,
		bids: make([]bid, len(a.offers)), held: make([][2]bool, len(m.Rows)), capped: make([]float64, len(m.Rows)),
		overOf: make([]*overload, len(m.Overloads))}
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
		if k < a.bids() && o.link == nil {
			b.bids[k].centre(o, a.offers[k].lift)
			b.pairs = append(b.pairs, &b.bids[k].low, &b.bids[k].high)
		}
	}
	b.eachPrice(a.point.Prices, a.point.Multipliers, nil, func(k int, price float64) {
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
	b.strayShare, b.strayMW = 1, b.flows(func(k int) float64 {
		if k >= a.bids() {
			return 0
		}
		return b.bids[k].takenMW - a.point.TakenMW[k]
	})
	for j := range m.Roots {
		ceiling := m.Rows[j].Ceiling
		price := ceiling + min(max(a.point.Multipliers[j], -ceiling/2), ceiling/2)
		over := &overload{pair: b.centred(2*ceiling - price), priceCap: 2 * ceiling, limits: 1}
		b.limits = append(b.limits, &limit{pair: b.centred(price), over: over, row: j, side: 1, floor: -ceiling})
	}
	b.holdPriced(a.point.Multipliers)
	return b
}

// centre starts a bid where its lift and a barrier at each end balance. A small bid weighs less, or thousands
// of loads would stay undecided until the last iterations.
func (b *bid) centre(o *offer, lift float64) {
	sizeMW := max(o.highMW-o.lowMW, 1e-9)
	weight := clip(sizeMW, 0.1, 1000) / 25
	gap, pull := weight*firstGap, lift-b.rise*(o.lowMW+sizeMW/2)
	mw := 2 * gap * sizeMW / (2*gap + math.Abs(pull)*sizeMW + math.Hypot(2*gap, pull*sizeMW))
	if pull > 0 {
		mw = sizeMW - max(mw, sizeMW*1e-9)
	}
	b.low = pair{mw: mw, price: gap / mw, weight: weight}
	b.high = pair{mw: sizeMW - mw, price: gap / (sizeMW - mw), weight: weight}
	b.takenMW = o.lowMW + mw
}

// centred returns the pair that has some price, and the gap for its product.
func (b *barrier) centred(price float64) pair {
	return pair{mw: limitWeight * b.gap / price, price: price, weight: limitWeight}
}

// supplies returns what some amounts of the offers add to each bus, and by row to each line, while the boundary's angles are held.
func (b *barrier) supplies(takenMW func(k int) float64) (supplyMW, localMW []float64) {
	m := b.problem
	supplyMW, localMW = make([]float64, len(m.Island)), make([]float64, len(m.Rows))
	dense.InRuns(len(b.parts), (offerNs+b.meanFactors/2)*len(b.offers)/len(b.parts)+1, func(from, to int) {
		var sum []float64
		for i := from; i < to; i++ {
			p := &b.parts[i]
			n := p.buses + m.FirstLine[i+1] - m.FirstLine[i]
			sum = slices.Grow(sum[:0], n)[:n]
			clear(sum)
			placed := b.placings[i].placed()
			if placed > 0 {
				b.placings[i].supply(sum, func(k int) float64 { return takenMW(p.first + k) })
			}
			for k := placed; k < len(p.offers); k++ {
				if v, mw := p.offers[k].shiftFactors, takenMW(p.first+k); mw != 0 {
					dense.AddScaled(sum[n-len(v):], mw, v)
				}
			}
			copy(m.Lines(localMW, i), sum[copy(m.Buses(supplyMW, i), sum):])
		}
	})
	return supplyMW, localMW
}

// flows returns what some amounts of the offers add to every row.
func (b *barrier) flows(takenMW func(k int) float64) []float64 {
	m := b.problem
	angles, flowsMW := b.supplies(takenMW)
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

// measure chooses the limits of an iteration, and works out the misfits and the offers' slopes.
func (b *barrier) measure() {
	flowsMW := b.flows(func(k int) float64 { return b.bids[k].takenMW })
	dense.AddScaled(flowsMW, 1, b.baseMW)
	likelyMW := dense.Copy(flowsMW)
	dense.AddScaled(likelyMW, -b.strayShare, b.strayMW)
	b.chooseLimits(likelyMW)

	byRow, met := dense.Copy(b.capped), map[*overload]bool{}
	b.pairs = b.pairs[:2*b.problem.FirstBid[len(b.parts)]]
	for _, l := range b.limits {
		if !met[l.over] {
			met[l.over], b.pairs = true, append(b.pairs, &l.over.pair)
			l.over.misfit = l.over.price - l.over.priceCap
		}
		b.pairs = append(b.pairs, &l.pair)
		l.over.misfit += l.price
		l.misfitMW = l.side*flowsMW[l.row] + l.mw - l.over.mw - l.highMW
		byRow[l.row] += l.side * (l.floor + l.price)
	}
	bounded := b.auction.bids()
	b.eachPrice(priceChanges(b.problem, byRow).Coarse, byRow, (*offer).isLink, func(k int, price float64) {
		own, o := &b.bids[k], &b.offers[k]
		stiffness := own.rise + 1/steepest
		own.misfit = o.price + own.rise*own.takenMW - price
		if k < bounded {
			own.misfit += own.high.price - own.low.price
			stiffness += 1/own.low.give() + 1/own.high.give()
		}
		o.slope = 1 / stiffness
	})
}

// leastFactorWork is what the next factoring must count, since all of a part's limits meet in one front. A region can
// make that more than a round's whole budget, and a factoring cannot be stopped halfway.
func (b *barrier) leastFactorWork() (work int64) {
	for i := range b.parts {
		n := int64(len(b.parts[i].limits))
		work += n * n * n / (6 * tiledProducts)
	}
	return work
}

// run is Mehrotra's method. It reports whether the point is worth starting from.
func (b *barrier) run(limit int64, endGap float64) bool {
	m := b.problem
	passWork := iterationWork(m, b.offers)
	before := b.gap
	for iteration := 0; iteration < barrierIterations && m.Work < limit && !b.ends(endGap, before); iteration++ {
		before = b.gap
		b.measure()
		if fewestIterations*b.leastFactorWork() > limit {
			return false
		}
		b.respondAll()
		top := b.fronts[len(b.fronts)-1]
		b.tiers = tiersOf(b.fronts)
		b.tiers.climb(b.factor)
		m.Work += top.work + passWork
		if !b.step() {
			break
		}
	}
	return b.gap < 100*endGap
}

// ends reports whether it is time for the auction. If thousands of bids are still undecided then, as when loads share
// a shortage, the barrier goes on until they are about as few as the limits, or until rounding stalls it.
func (b *barrier) ends(endGap, before float64) bool {
	const decidedShare = 0.1 // of its size, from an end
	if b.gap > endGap {
		return false
	}
	undecided := 0
	for k := range b.bids {
		if own := &b.bids[k]; own.low.mw > decidedShare*own.high.mw && own.high.mw > decidedShare*own.low.mw {
			undecided++
		}
	}
	return b.gap <= stallingGap && b.gap > stalledShare*before || undecided <= 2*len(b.limits)
}
