package clearing

import (
	"math"
	"slices"
)

// A step usually ends where the first room or price would reach zero. In a grid that is some corner which has just been taken in,
// and the rest need not wait for it. So a barrier's step goes past the first few, which keep a share of what they had. The next step mends them.

const (
	passedShare = 0.003 // of the pairs
	// The last steps pass fewer, since the auction would have to mend those one by one.
	carefulGap, carefulShare = 2, passedShare / 8
	keptShare                = 0.2
	edge                     = 0.85 // of the way to zero, for the first pair that is not passed
)

// step takes one of Mehrotra's, and reports false if rounding has ruined it.
func (b *barrier) step() bool {
	for _, p := range b.pairs {
		p.aim = -p.mw * p.price
	}
	mwShare, priceShare := b.course()
	before, after := 0.0, 0.0
	for _, p := range b.pairs {
		p.mwMove, p.priceMove = max(p.mwMove, -p.mw/mwShare), max(p.priceMove, -p.price/priceShare)
		before, after = before+p.mw*p.price/p.weight, after+(p.mw+mwShare*p.mwMove)*(p.price+priceShare*p.priceMove)/p.weight
	}
	gap, weight := before/float64(len(b.pairs))*min(1, math.Pow(after/before, 3)), min(1, 3*max(mwShare, priceShare))
	for _, p := range b.pairs {
		p.aim += gap*p.weight - weight*p.mwMove*p.priceMove
	}
	mwShare, priceShare = b.course()
	if slices.ContainsFunc(b.pairs, func(p *pair) bool { return !(math.Abs(p.mwMove*p.priceMove) <= math.MaxFloat64) }) {
		return false
	}
	after = 0
	for _, p := range b.pairs {
		p.mw, p.price = moved(p.mw, mwShare*p.mwMove), moved(p.price, priceShare*p.priceMove)
		after += p.mw * p.price / p.weight
	}
	b.gap = after / float64(len(b.pairs))
	for k := range b.bids {
		own, o := &b.bids[k], &b.offers[k]
		if k >= b.auction.bids() || o.isLink() {
			own.takenMW += edge * mwShare * own.moveMW
			continue
		}
		sizeMW, fallen, risen := max(o.highMW-o.lowMW, 1e-9), &own.low, &own.high
		if own.moveMW > 0 {
			fallen, risen = risen, fallen
		}
		risen.mw = max(sizeMW-fallen.mw, sizeMW*1e-15)
		own.takenMW = o.lowMW + own.low.mw
	}
	return true
}

func moved(x, move float64) float64 {
	if move < -x {
		return keptShare * x
	}
	return x + edge*move
}

// course solves for the moves that mend the misfits, and change each pair's product by its aim.
// It returns how much of those the rooms and the prices can take.
func (b *barrier) course() (mwShare, priceShare float64) {
	m, bounded := b.problem, b.auction.bids()
	for k := range b.bids {
		if own, o := &b.bids[k], &b.offers[k]; k >= bounded {
			own.moveMW = -o.slope * own.misfit
		} else if !o.isLink() {
			own.moveMW = o.slope * (own.low.aim/own.low.mw - own.high.aim/own.high.mw - own.misfit)
		}
	}
	flowsMW, x := b.flows(func(k int) float64 { return b.bids[k].moveMW }), make([]float64, 2*len(m.Island)+len(b.limits))
	multipliers := x[2*len(m.Island):]
	for n, l := range b.limits {
		over := l.over
		mw := l.misfitMW + l.side*flowsMW[l.row] + l.aim/l.price - (over.aim+over.mw*over.misfit)/over.price
		over.priceMove = -over.misfit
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
	b.eachPrice(prices, byRow, (*offer).isLink, func(k int, price float64) {
		own := &b.bids[k]
		own.moveMW += b.offers[k].slope * price
		if k < bounded {
			own.low.followRoom(own.moveMW)
			own.high.followRoom(-own.moveMW)
		}
	})
	var mwShares, priceShares []float64
	for _, p := range b.pairs {
		if -p.mwMove > p.mw {
			mwShares = append(mwShares, -p.mw/p.mwMove)
		}
		if -p.priceMove > p.price {
			priceShares = append(priceShares, -p.price/p.priceMove)
		}
	}
	passed := int(passedShare * float64(len(b.pairs)))
	if b.gap < carefulGap {
		passed = int(carefulShare * float64(len(b.pairs)))
	}
	return nthLeast(mwShares, passed, 1), nthLeast(priceShares, passed, 1)
}

func (p *pair) followPrice() { p.mwMove = (p.aim - p.mw*p.priceMove) / p.price }

func (p *pair) followRoom(mw float64) { p.mwMove, p.priceMove = mw, (p.aim-p.price*mw)/p.mw }

// nthLeast returns what would be list[n] if the list were sorted, or otherwise if it has none. It uses up the list.
func nthLeast(list []float64, n int, otherwise float64) float64 {
	if n >= len(list) {
		return otherwise
	}
	least, bound := list[:0], math.Inf(1)
	for _, x := range list {
		if x > bound {
			continue
		}
		least = append(least, x)
		if len(least) > 2*n+1 {
			slices.Sort(least)
			least, bound = least[:n+1], least[n]
		}
	}
	slices.Sort(least)
	return least[n]
}
