package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A barrier finds roughly where a market clears, by an interior-point method, and the auction then makes that exact.
//
// The auction takes a step for each offer or limit that changes sides, and a step costs the square of the limits that bind. So across an
// interconnection a large change costs their cube. The barrier's iterations change any number at once, are about twenty whatever has
// happened, and each takes time in proportion to the boundary: see fronts.go. Like the auction, it is not trusted.
//
// It works only on the limits that are still in doubt (doubt.go), and does not let a few of those stop a step (course.go).
// Reserves and losses are in barrier_plant.go and barrier_losses.go. HVDC links stay where the auction has left them.
type barrier struct {
	*auction // a copy, whose offers have this iteration's slopes
	fronts   []*front
	tiers    tiers
	parts    []part
	blocks   []*block

	bids    []bid    // by offer
	limits  []*limit // the islands' balances come first
	pairs   []*pair  // the bids' and their rooms', and then the limits'
	lasting int      // how many come before the limits'
	gap     float64  // the mean of their products, in $/h

	measures  int  // so far
	finishing bool // it has been below finishingGap

	// Centring the bids moves every flow, by the market's row. Steps undo all but a share of that, and it must not choose the limits.
	strayMW    []float64
	strayShare float64

	eased  []bool      // by the market's row: see brink.go
	held   [][2]bool   // by the market's row and side
	capped []float64   // by the market's row: its multiplier, if it is so surely overloaded that it is not held
	overOf []*overload // by group, or nil
	inputs []int32     // by the row of a branch: its Input, in memory that stays in the cache
	baseMW []float64   // by the market's row, with nothing taken

	lossPerMW []float64     // by lossy island: what each MW of its losses adds to their row
	perEnergy []float64     // by bus: how its price follows that of its island's losses
	askedOf   map[int][]int // by the row of a requirement: the parts whose offers count toward it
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
	low, high        pair
	takenMW, moveMW  float64
	rise, misfit     float64
	push             float64 // the change of its price that it is to answer, if it is in a block
	inBlock, awarded bool    // the latter says that it counts toward a requirement
}

// move adds to a bounded bid's move, which is then whole.
func (b *bid) move(mw float64) {
	b.moveMW += mw
	b.low.followRoom(b.moveMW)
	b.high.followRoom(-b.moveMW)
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
	measured         int // the barrier's measures, when it was last among the pairs
}

const (
	firstGap = 1e4
	// Below finishingGap a step passes hardly any bound. By lastGap the prices are right to a hundredth of a cent, which spares the
	// auction hundreds of steps. It starts from any point that has reached usefulGap.
	usefulGap, finishingGap, lastGap = 3, 0.03, 1e-5

	leastWidth, widthPerGap = 0.1, 10.0 // of the auction's first stage
	limitWeight             = 3.0       // where a bid of 25 MW has 1
	steepest                = 1e6       // MW for each $/MWh

	fewestIterations, usualIterations, barrierIterations = 12, 30, 70
	stalledIterations                                    = 5 // a barrier that is finishing ends if so many do not halve its gap
)

// barrierWork is about what a barrier would count. It has no end in a market whose figures are too large for one.
func (a *auction) barrierWork() int64 {
	if a.problem.Wide {
		return math.MaxInt64 / 2
	}
	fronts := a.factors.frontsOf(a.problem)
	return usualIterations * (fronts[len(fronts)-1].leastWork + a.surveyWork)
}

func (s *ShiftFactors) frontsOf(m *market.Problem) []*front {
	if s.fronts == nil {
		s.fronts = planFronts(m.Network)
	}
	return s.fronts
}

func newBarrier(a *auction) *barrier {
	m := a.problem
	own := &auction{pricer: a.pricer, offers: offersOf(m)}
	b := &barrier{auction: own, fronts: a.factors.frontsOf(m), parts: make([]part, len(m.In)), gap: firstGap,
		bids: make([]bid, len(a.offers)), held: make([][2]bool, len(m.Rows)), capped: make([]float64, len(m.Rows)),
		overOf: make([]*overload, len(m.Overloads))}
	b.ease(a.brinks, a.factors.last.brinks)
	for j := range m.FirstSum() {
		b.inputs = append(b.inputs, int32(m.Rows[j].Input))
	}
	idle := m.NewPoint()
	copy(m.OfLinks(idle.TakenMW)[:len(m.HVDCBids())], m.OfLinks(a.point.TakenMW)) // a link would join distant fronts, so it stays where it is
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
	if len(b.offers) > a.bids() {
		isBid := func(o *offer) bool { return o.index < a.bids() }
		b.eachPrice(quoteAt(m, a.point), isBid, func(k int, price float64) { b.bids[k].takenMW = price })
	}
	b.addBlocks(a.plants, a.point.Multipliers)
	b.lasting = len(b.pairs)
	b.findAwards()
	for i := range b.parts {
		b.parts[i].buses = m.Start[i+1] - m.Start[i]
	}
	dense.InParallel(len(b.parts), func(i int) { b.parts[i].listEntries(m) })
	for k, t := range m.Ties {
		b.parts[t.Ends[0].Input].ties = append(b.parts[t.Ends[0].Input].ties, k)
	}
	b.startLosses(a.point.TakenMW)
	b.strayShare, b.strayMW = 1, b.flows(func(k int) float64 {
		if k >= m.FirstBid[len(m.In)] {
			return 0
		}
		return b.bids[k].takenMW - a.point.TakenMW[k]
	})
	for j := range m.Roots {
		ceiling := b.ceilingOf(j)
		price := ceiling + min(max(a.point.Multipliers[j], -ceiling/2), ceiling/2)
		over := &overload{pair: b.centred(2*ceiling - price), priceCap: 2 * ceiling, limits: 1}
		b.limits = append(b.limits, &limit{pair: b.centred(price), over: over, row: j, side: 1, floor: -ceiling})
	}
	b.holdPriced(a.point.Multipliers)
	return b
}

// weightOf is less for a small bid, or thousands of loads would stay undecided until the last iterations.
func weightOf(sizeMW float64) float64 { return clip(sizeMW, 0.1, 1000) / 25 }

// centre starts a bid where its lift and a barrier at each end balance.
func (b *bid) centre(o *offer, lift float64) {
	sizeMW := max(o.highMW-o.lowMW, 1e-9)
	weight := weightOf(sizeMW)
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
			for k, mw := placed, 0.0; k < len(p.offers); k++ {
				mw += takenMW(p.first + k)
				if v := p.offers[k].shiftFactors; k+1 == len(p.offers) || !dense.SameList(v, p.offers[k+1].shiftFactors) {
					dense.AddScaled(sum[n-len(v):], mw, v)
					mw = 0
				}
			}
			p.sumEntries(takenMW)
			copy(m.Lines(localMW, i), sum[copy(m.Buses(supplyMW, i), sum):])
		}
	})
	for i := range b.parts {
		for _, u := range b.parts[i].entries {
			localMW[u.Row] += u.PerMW
		}
	}
	for n := range m.Lossy {
		m.AddLossesMW(supplyMW, localMW, n, takenMW(b.firstLoss()+n))
	}
	return supplyMW, localMW
}

// flows returns what some amounts of the offers add to every row.
func (b *barrier) flows(takenMW func(k int) float64) []float64 {
	return b.problem.AddedMW(b.supplies(takenMW))
}

// measure chooses the limits of an iteration, and works out the misfits and the offers' slopes.
func (b *barrier) measure() {
	flowsMW := b.takenFlowsMW()
	b.mendLosses(flowsMW)
	likelyMW := dense.Copy(flowsMW)
	dense.AddScaled(likelyMW, -b.strayShare, b.strayMW)
	b.chooseLimits(likelyMW)

	byRow := dense.Copy(b.capped)
	b.pairs, b.measures = b.pairs[:b.lasting], b.measures+1
	for _, l := range b.limits {
		if l.over.measured != b.measures {
			l.over.measured, b.pairs = b.measures, append(b.pairs, &l.over.pair)
			l.over.misfit = l.over.price - l.over.priceCap
		}
		b.pairs = append(b.pairs, &l.pair)
		l.over.misfit += l.price
		l.misfitMW = l.side*flowsMW[l.row] + l.mw - l.over.mw - l.highMW
		byRow[l.row] += l.side * (l.floor + l.price)
	}
	for _, x := range b.blocks {
		for k, r := range x.plant.rooms {
			byRow[r.row] = x.rooms[k].price
		}
	}
	q := quoteOf(b.problem, byRow)
	b.mendEnergy(q)
	bounded := b.auction.bids()
	b.eachPrice(q, (*offer).isLink, func(k int, price float64) {
		own, o := &b.bids[k], &b.offers[k]
		stiffness := own.rise + 1/steepest
		own.misfit = o.price + own.rise*own.takenMW - price
		if k < bounded {
			own.misfit += own.high.price - own.low.price
			stiffness += 1/own.low.give() + 1/own.high.give()
		}
		o.slope = 1 / stiffness
	})
	b.eachBlock(b.measureBlock)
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
func (b *barrier) run(limit int64) bool {
	m := b.problem
	passWork := iterationWork(m, b.offers) + b.blockWork()
	if fewestIterations*b.blockWork() > limit {
		return false
	}
	top, gaps := b.fronts[len(b.fronts)-1], []float64(nil)
	for len(gaps) < barrierIterations && b.gap > lastGap && b.mayWork(limit) {
		if n := len(gaps) - stalledIterations; n >= 0 && gaps[n] < finishingGap && b.gap > gaps[n]/2 {
			break
		}
		gaps, b.finishing = append(gaps, b.gap), b.finishing || b.gap < finishingGap
		b.measure()
		if fewestIterations*b.leastFactorWork() > limit {
			return false
		}
		b.respondAll()
		b.tiers = tiersOf(b.fronts)
		sound := b.step()
		m.Work += top.work + passWork
		if !sound {
			break
		}
	}
	return b.gap < usefulGap
}
