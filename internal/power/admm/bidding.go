package admm

import (
	"maps"
	"math"
	"slices"
)

// A region sums its held generators into blocks: by the way in which they can move,
// and by bands of distance between offer and price. The bands end at firstBand, and
// at each multiple of that by bandRatio. Wider bands would say less by themselves, but
// prices would overshoot further, and make more generators show their offers.
const (
	firstBand = narrowestBlur // $/MWh
	bandRatio = 2
	blockRise = 0.1 // over a block's size, as a share of its distance
)

// A book is what lies behind a report's bids. It is never modified.
type book struct {
	fromMW  []float64 // each unit's output in the report's base; a held unit's is at a limit
	offered []int     // units, in the order of the report's offers
}

// bid is a movable unit's offer, measured from some output and without its footprint.
// An offer that is flat, or nearly so, is tilted about its output nearest to zero.
func (u *unit) bid(fromMW float64) Bid {
	tilt := max(0, tieRise/min(u.MaxMW-u.MinMW, neutralMW)-u.rise)
	return Bid{LowMW: u.MinMW - fromMW, HighMW: u.MaxMW - fromMW, Price: u.offer(fromMW) + tilt*(fromMW-u.clip(0)), Rise: u.rise + tilt}
}

// regret is by how many $/MWh a price makes the bidder wish that more or less had been taken.
func (b *Bid) regret(price, takenMW float64) float64 {
	margin := price - b.Price - b.Rise*takenMW
	if margin > 0 && takenMW >= b.HighMW || margin < 0 && takenMW <= b.LowMW {
		return 0
	}
	return math.Abs(margin)
}

// distance is how far a price would have to move before some of a bid is taken.
func (b *Bid) distance(price float64) float64 {
	switch {
	case b.LowMW == 0:
		return b.Price - price
	case b.HighMW == 0:
		return price - b.Price
	}
	return 0
}

// startBidding returns the book of a region whose units are at these supplies.
func (r *Region) startBidding(supplies []supply, prices []float64) *book {
	b := &book{fromMW: make([]float64, len(r.units))}
	for i := range r.units {
		b.fromMW[i] = r.units[i].startMW(supplies[i], prices[r.units[i].bus])
	}
	return r.extend(b, prices, nil)
}

// startMW is the output that a unit's bids start from. That is its last one, so that the
// base is near a feasible dispatch: moving every unit whose offer has changed makes a
// congested auction several times slower.
//
// But a unit that is between its limits, or at the wrong one, must show its offer. If
// that is only because its limits have changed, as after an outage or with the wind, it
// goes straight to the limit that a distant price calls for.
func (u *unit) startMW(last supply, price float64) float64 {
	mw := u.snap(last.mw)
	switch {
	case last.held == !u.marginal(mw) || u.near(price, widestBlur):
		return mw
	case price > u.offer(mw):
		return u.MaxMW
	}
	return u.MinMW
}

// snap takes an output that is beyond a limit, or within a published output's rounding of
// it, to be at that limit.
func (u *unit) snap(mw float64) float64 {
	switch {
	case mw <= u.MinMW+step:
		return u.MinMW
	case mw >= u.MaxMW-step:
		return u.MaxMW
	}
	return mw
}

// extend returns a book that also offers the units which are within the window at these
// prices, or want to move, or are offered in another book.
func (r *Region) extend(b *book, prices []float64, other *book) *book {
	known, wanted := make([]bool, len(r.units)), make([]bool, len(r.units))
	for _, i := range b.offered {
		known[i] = true
	}
	if other != nil {
		for _, i := range other.offered {
			wanted[i] = true
		}
	}
	next := &book{b.fromMW, slices.Clone(b.offered)}
	for i := range r.units {
		if u := &r.units[i]; u.movable() && !known[i] {
			if bid := u.bid(b.fromMW[i]); wanted[i] || bid.distance(prices[u.bus]) <= r.method.Window {
				next.offered = append(next.offered, i)
			}
		}
	}
	return next
}

// bidReport describes a state's book. The base and the offers are computed alike in
// every round, so each report repeats the last one's to the bit, as CheckAnswer demands.
func (r *Region) bidReport(s *state, prices []float64, eps float64) *Report {
	injections := slices.Clone(r.idle)
	for i, u := range r.units {
		injections[u.bus] += s.book.fromMW[i]
	}
	report := r.base(r.interior.vector(injections), s.watch, eps)
	report.Bids = &Bids{}
	offered := make([]bool, len(r.units))
	lastAt := map[int]int{} // the position of each bus's last offer
	for k, i := range s.book.offered {
		bid, bus := r.units[i].bid(s.book.fromMW[i]), r.units[i].bus
		if twin, ok := lastAt[bus]; ok {
			bid.Twin, bid.Footprint = k-twin, report.Bids.Offers[twin].Footprint
		} else {
			bid.Footprint = r.addFootprint(nil, 1, bus, s.watch)
		}
		lastAt[bus], offered[i] = k, true
		report.Bids.Offers = append(report.Bids.Offers, bid)
	}
	bands := map[float64][]int{} // by their far edge, which is negative for units that can only fall
	var resting [surplus + 1][]int
	for i := range r.units {
		if u := &r.units[i]; !offered[i] && u.resting(s.book.fromMW[i]) {
			resting[u.kind] = append(resting[u.kind], i)
		} else if u.movable() && !offered[i] {
			edge := u.band(s.book.fromMW[i], prices[u.bus])
			bands[edge] = append(bands[edge], i)
		}
	}
	for _, edge := range slices.Sorted(maps.Keys(bands)) {
		report.Bids.Blocks = append(report.Bids.Blocks, r.block(bands[edge], edge, prices, s.watch))
	}
	// All shortages are one block, which shows no bus's load, and so are all surpluses.
	// Their price is public, so the block can ask for just a little more.
	for _, units := range resting {
		if len(units) > 0 {
			price := r.units[units[0]].C1
			report.Bids.Blocks = append(report.Bids.Blocks, r.block(units, math.Copysign(firstBand, price), slices.Repeat([]float64{price}, len(prices)), s.watch))
		}
	}
	return report
}

// band returns the far edge of a held unit's band. The bands move with the price, so their
// edges would close in on an offer over many rounds. They go by the far side of its cell instead.
func (u *unit) band(fromMW, price float64) float64 {
	blur := u.sharpen(widestBlur, price, firstBand)
	bid, edge := u.blurred(blur).bid(fromMW), firstBand
	for edge <= bid.distance(price)+blur/2 {
		edge *= bandRatio
	}
	if bid.HighMW == 0 {
		return -edge
	}
	return edge
}

// block moves some held units together. It asks for the far edge of their band, so it
// shows none of their offers. And if any of it is taken, one of their prices has passed
// that edge. That unit then wants to move and is offered, so every such round makes progress.
func (r *Region) block(units []int, edge float64, prices []float64, watch []*watched) Bid {
	b, totalMW := Bid{Price: edge}, 0.0
	for _, i := range units {
		totalMW += spanMW(r.units[i].Gen)
	}
	for _, i := range units {
		u := &r.units[i]
		share := spanMW(u.Gen) / totalMW
		b.Price, b.Footprint = b.Price+share*prices[u.bus], r.addFootprint(b.Footprint, share, u.bus, watch)
	}
	mw := math.Copysign(min(totalMW, maxMW), edge)
	b.LowMW, b.HighMW, b.Rise = min(0, mw), max(0, mw), max(blockRise*edge/mw, tieRise/neutralMW)
	return b
}

// addFootprint adds what an injection at a bus does to each entry of a report's base.
func (r *Region) addFootprint(sum []float64, mw float64, bus int, watch []*watched) []float64 {
	boundary := len(r.interior.equivalent.Buses)
	if sum == nil {
		sum = make([]float64, boundary+len(watch))
	}
	for _, t := range r.interior.sharesOf(bus) {
		sum[t.Bus] += mw * t.MWPerRad
	}
	for i, w := range watch {
		sum[boundary+i] += mw * w.sensitivity[bus]
	}
	return sum
}

// take answers an update that cleared the region's bids. Offered units run as they were
// told to, and the held ones stay put. The region has settled if none would rather move.
func (r *Region) take(from *state, slice *Slice) (*state, *Residuals, []float64) {
	prices, x := r.prices(from, slice.Prices, slice.LineShadows), &Residuals{}
	next := &state{steps: from.steps + 1, slice: slice, supplies: make([]supply, len(r.units)),
		promisedMW: from.report.at(offered(nil, slice.Prices, slice.LineShadows), slice.TakenMW, nil)}
	takenMW, isOffered := make([]float64, len(r.units)), make([]bool, len(r.units))
	for k, i := range from.book.offered {
		takenMW[i], isOffered[i] = slice.TakenMW[k], true
	}
	leeway := min(max(dearness(prices), slice.Peak/probePrice), maxPriceLeeway) * roundingOf(prices)
	for i := range r.units {
		u, fromMW := &r.units[i], from.book.fromMW[i]
		mw := u.clip(fromMW + takenMW[i])
		next.supplies[i] = supply{mw: mw, price: prices[u.bus], slope: u.neutral, held: u.movable() && !u.marginal(u.snap(mw))}
		if !u.movable() {
			continue
		}
		bid := u.bid(fromMW)
		regret := bid.regret(prices[u.bus], takenMW[i]) / leeway
		if regret > 0 && !isOffered[i] { // however little it gains, it is owed its share among equal offers
			regret = max(regret, 2*settledPrice)
		}
		x.Price = max(x.Price, regret)
	}
	angles, boundaryMW := r.powerFlow(next)
	x.MismatchMW = distanceMW(boundaryMW, next.promisedMW)/r.size + slice.ErrorMW
	if from.report.Bids.overtakenMW(slice.TakenMW) > followsExcess*exactMW { // or a leader could hide an island's slack there
		x.MismatchMW = max(x.MismatchMW, 2*settledMismatchMW)
	}
	worstMW, shadows, loading := r.inspectLines(from, slice, angles)
	newest := r.states[len(r.states)-1] // which may know more than the state answered
	x.OverloadMW, next.book = worstMW, r.extend(from.book, prices, newest.book)
	watch, breachMW := r.screen(from, next, r.startWatching(joinWatches(from.watch, newest.watch), loading), angles)
	x.OverloadMW = max(x.OverloadMW, breachMW)
	next.setWatch(watch, shadows)
	return next, x, prices
}

// overtakenMW sums what is taken of the offers beyond their sizes, and of the blocks at all. No unit delivers that.
func (b *Bids) overtakenMW(takenMW []float64) (mw float64) {
	for k, taken := range takenMW {
		if k < len(b.Offers) {
			mw += max(0, b.Offers[k].LowMW-taken, taken-b.Offers[k].HighMW)
		} else {
			mw += math.Abs(taken)
		}
	}
	return mw
}

// joinWatches returns the first list, followed by what only the second has.
func joinWatches(first, second []*watched) []*watched {
	joined, known := slices.Clone(first), map[int]bool{}
	for _, w := range first {
		known[w.line] = true
	}
	for _, w := range second {
		if !known[w.line] && len(joined) < maxWatched {
			joined = append(joined, w)
		}
	}
	return joined
}
