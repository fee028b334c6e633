package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A step usually ends where the first room or price would reach zero. In a grid that is some corner which has just been taken in,
// and the rest need not wait for it. So a barrier's step goes past the first few, which keep a share of what they had. The next step mends them.

const (
	passedShare = 0.003 // of the pairs
	// The last steps pass fewer, since the auction would have to mend those one by one.
	carefulGap, carefulShare = 2, passedShare / 8
	finishingPassed          = 4 // pairs
	keptShare                = 0.2
	edge                     = 0.93 // of the way to zero, for the first pair that is not passed
)

// sumPairs adds up what do returns for runs of the pairs, side by side.
func (b *barrier) sumPairs(do func(run []*pair) float64) (sum float64) {
	for _, x := range dense.MapRuns(len(b.pairs), glanceNs, func(from, to int) float64 { return do(b.pairs[from:to]) }) {
		sum += x
	}
	return sum
}

// eachBid calls do for each but the links', side by side.
func (b *barrier) eachBid(do func(own *bid, o *offer, bounded bool)) {
	bounded := b.auction.bids()
	dense.InRuns(len(b.bids), 2*glanceNs, func(from, to int) {
		for k := from; k < to; k++ {
			if o := &b.offers[k]; !o.isLink() {
				do(&b.bids[k], o, k < bounded)
			}
		}
	})
}

// step takes one of Mehrotra's, and reports false if rounding has ruined it.
func (b *barrier) step() bool {
	before := b.sumPairs(func(run []*pair) (sum float64) {
		for _, p := range run {
			p.aim = -p.mw * p.price
			sum -= p.aim / p.weight
		}
		return sum
	})
	mwShare, priceShare, _ := b.course(b.factor)
	after := b.sumPairs(func(run []*pair) (sum float64) {
		for _, p := range run {
			p.mwMove, p.priceMove = max(p.mwMove, -p.mw/mwShare), max(p.priceMove, -p.price/priceShare)
			sum += (p.mw + mwShare*p.mwMove) * (p.price + priceShare*p.priceMove) / p.weight
		}
		return sum
	})
	gap, weight := before/float64(len(b.pairs))*min(1, math.Pow(after/before, 3)), min(1, 2*max(mwShare, priceShare))
	dense.InRuns(len(b.pairs), glanceNs, func(from, to int) {
		for _, p := range b.pairs[from:to] {
			p.aim += gap*p.weight - weight*p.mwMove*p.priceMove
		}
	})
	mwShare, priceShare, sound := b.course(func(*front) {})
	if !sound {
		return false
	}
	b.strayShare *= 1 - edge*mwShare
	b.gap = b.sumPairs(func(run []*pair) (sum float64) {
		for _, p := range run {
			p.mw, p.price = moved(p.mw, mwShare*p.mwMove), moved(p.price, priceShare*p.priceMove)
			sum += p.mw * p.price / p.weight
		}
		return sum
	}) / float64(len(b.pairs))
	b.eachBid(func(own *bid, o *offer, bounded bool) {
		if !bounded {
			own.takenMW += edge * mwShare * own.moveMW
			return
		}
		sizeMW, fallen, risen := max(o.highMW-o.lowMW, 1e-9), &own.low, &own.high
		if own.moveMW > 0 {
			fallen, risen = risen, fallen
		}
		risen.mw = max(sizeMW-fallen.mw, sizeMW*1e-15)
		own.takenMW = o.lowMW + own.low.mw
	})
	return true
}

func moved(x, move float64) float64 {
	if move < -x {
		return keptShare * x
	}
	return x + edge*move
}

// course solves for the moves that mend the misfits, and change each pair's product by its aim.
// It returns how much of those the rooms and the prices can take, and whether all are numbers.
// It has prepare see to each front just before it needs that, so that a new factor is still in the cache.
func (b *barrier) course(prepare func(*front)) (mwShare, priceShare float64, sound bool) {
	m, bounded := b.problem, b.auction.bids()
	b.eachBid(func(own *bid, o *offer, bounded bool) {
		own.push = -own.misfit
		if bounded {
			own.push += own.low.aim/own.low.mw - own.high.aim/own.high.mw
		}
		own.moveMW = o.slope * own.push
	})
	b.eachBlock(b.pushBlock)
	supplyMW, localMW := b.supplies(func(k int) float64 { return b.bids[k].moveMW })
	x := make([]float64, 2*len(m.Island)+len(b.limits))
	multipliers := x[2*len(m.Island):]
	for bus, mw := range supplyMW {
		x[2*bus] = -mw
	}
	for i := range b.parts {
		for _, u := range b.parts[i].uses {
			multipliers[b.parts[i].limits[u.limit]] += u.weight * localMW[u.row]
		}
	}
	for n, l := range b.limits {
		over := l.over
		mw := l.misfitMW + l.aim/l.price - (over.aim+over.mw*over.misfit)/over.price
		over.priceMove = -over.misfit
		if m.HasEntry(l.row) {
			mw += localMW[l.row]
		}
		if n < len(m.Roots) {
			x[2*m.Roots[n]] -= mw
		} else {
			multipliers[n] += mw
		}
	}
	b.tiers.climb(func(f *front) {
		prepare(f)
		f.reduce(x)
	})
	b.tiers.descend(func(f *front) { f.extend(x) })
	for island, root := range m.Roots {
		multipliers[island] = -x[2*root]
	}
	byRow, prices := make([]float64, len(m.Rows)), make([]float64, len(m.Island))
	for n, l := range b.limits {
		l.priceMove = multipliers[n]
		l.over.priceMove -= multipliers[n]
		byRow[l.row] += l.side * multipliers[n]
	}
	for _, l := range b.limits {
		l.followPrice()
		l.over.followPrice()
	}
	for bus := range prices {
		prices[bus] = x[2*bus]
	}
	b.eachPrice(quote{prices, byRow, m.Net(byRow)}, (*offer).isLink, func(k int, price float64) {
		switch own := &b.bids[k]; {
		case own.inBlock:
			own.push = price
		case k < bounded:
			own.move(b.offers[k].slope * price)
		default:
			own.moveMW += b.offers[k].slope * price
		}
	})
	b.eachBlock(b.followBlock)
	return b.shares()
}

func (b *barrier) shares() (mwShare, priceShare float64, sound bool) {
	type tally struct {
		mw, price blockers
		size      float64
	}
	var all tally
	for _, t := range dense.MapRuns(len(b.pairs), glanceNs, func(from, to int) *tally {
		t := new(tally)
		for _, p := range b.pairs[from:to] {
			t.mw.note(p.mw, p.mwMove)
			t.price.note(p.price, p.priceMove)
			t.size += math.Abs(p.mwMove * p.priceMove)
		}
		return t
	}) {
		all.size += t.size
		for k := range all.mw {
			all.mw[k], all.price[k] = all.mw[k]+t.mw[k], all.price[k]+t.price[k]
		}
	}
	passed := int(passedShare * float64(len(b.pairs)))
	if b.gap < carefulGap {
		passed = int(carefulShare * float64(len(b.pairs)))
	}
	if b.finishing {
		passed = min(passed, finishingPassed)
	}
	return all.mw.share(passed), all.price.share(passed), all.size <= math.MaxFloat64
}

// blockers counts the figures that a move takes past zero, by the leading bits of how many times over it does.
type blockers [1024]int32

const droppedBits = 47 // which leaves 32 classes for each power of two

func (b *blockers) note(x, move float64) {
	if -move > x {
		b[min((math.Float64bits(-move/x)-math.Float64bits(1))>>droppedBits, uint64(len(b)-1))]++
	}
}

// share is about how much of the move takes no more than so many past zero.
func (b *blockers) share(passed int) float64 {
	for class, count := range slices.Backward(b[:]) {
		passed -= int(count)
		if passed < 0 {
			return 1 / math.Float64frombits(math.Float64bits(1)+uint64(class+1)<<droppedBits)
		}
	}
	return 1
}

func (p *pair) followPrice() { p.mwMove = (p.aim - p.mw*p.priceMove) / p.price }

func (p *pair) followRoom(mw float64) { p.mwMove, p.priceMove = mw, (p.aim-p.price*mw)/p.mw }
