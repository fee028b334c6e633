package clearing

import (
	"math"
	"slices"
)

// A large region's part of an iteration costs its offers times the square of its limits. So a barrier leaves out the limits whose side
// is plain: those that have room, and those that are well over. Each comes back if that changes.

const (
	heldShare = 0.05 // of its rating: a flow that is further from its bound is never in doubt
	// Where thousands of equal loads are marginal, flows still move by MW at the smallest gaps, and would keep meeting limits unawares.
	crowdedNearMW = 10.0
	steadyShare   = 0.1 // a room or an overload that moves by less than this has all but stopped
)

// nearMW is how near to a bound a flow must be for its limit to be in doubt.
func (b *barrier) nearMW(highMW float64) float64 {
	return min(heldShare*math.Abs(highMW), max(b.leastNearMW, math.Sqrt(b.gap)))
}

// chooseLimits holds those that are in doubt. The first flows are too far out of balance to show any.
func (b *barrier) chooseLimits(flowsMW []float64, first bool) {
	m := b.problem
	worst := make([]int, len(m.Overloads)) // a line's pairs are much alike, and the worst mostly mends the rest
	for g, o := range m.Overloads {
		worst[g] = o.Rows[0]
		for _, j := range o.Rows[1:] {
			if flowsMW[j]-m.Rows[j].HighMW > flowsMW[worst[g]]-m.Rows[worst[g]].HighMW {
				worst[g] = j
			}
		}
	}
	isWorst := func(j int) bool { g := groupOf(m, j); return g < 0 || worst[g] == j }
	b.letGo(isWorst)
	for j, multiplier := range b.capped {
		if multiplier == 0 || m.HasEntry(j) { // an entry keeps its price
			continue
		}
		l := b.newLimit(j, math.Copysign(1, multiplier))
		if overMW := l.side*flowsMW[j] - l.highMW; first || overMW < b.nearMW(l.highMW) || !isWorst(j) {
			b.hold(l, overMW, !first)
			b.capped[j] = 0
		}
	}
	for j := len(m.Roots); j < len(m.Rows) && !first; j++ {
		r, side := &m.Rows[j], 1.0
		if math.IsInf(r.HighMW, 1) || b.capped[j] != 0 || !isWorst(j) || r.Sum != nil && len(r.Sum.Rows) == 0 {
			continue
		}
		if r.Sum == nil && flowsMW[j] < (r.LowMW+r.HighMW)/2 {
			side = -1
		}
		l := b.newLimit(j, side)
		roomMW := l.highMW - side*flowsMW[j]
		if l.over != nil {
			roomMW += l.over.mw
		}
		if !*b.isHeld(&l) && roomMW <= b.nearMW(l.highMW) {
			b.hold(l, roomMW, false)
		}
	}
	b.shareOut()
}

func (b *barrier) isHeld(l *limit) *bool { return &b.held[l.row][int(1-l.side)/2] }

func (b *barrier) newLimit(j int, side float64) limit {
	l := limit{row: j, side: side, highMW: b.problem.Rows[j].HighMW}
	if side < 0 {
		l.highMW = -b.problem.Rows[j].LowMW
	}
	if g := groupOf(b.problem, j); g >= 0 {
		l.over = b.overOf[g]
	}
	return l
}

// hold takes in a limit that is so far from its bound. It starts near the multiplier that it had, which is its cap or else zero.
func (b *barrier) hold(l limit, farMW float64, wasCapped bool) {
	g, priceCap := groupOf(b.problem, l.row), b.problem.Rows[l.row].Ceiling
	if g >= 0 {
		priceCap = min(priceCap, b.problem.Overloads[g].Price)
	}
	price := min(b.gap/math.Abs(farMW), priceCap/2)
	spare := priceCap - price
	if wasCapped {
		price, spare = spare, price
	}
	if l.over == nil {
		l.over = &overload{pair: b.centred(spare), priceCap: priceCap}
	}
	if g >= 0 {
		b.overOf[g] = l.over
	}
	l.pair = b.centred(price)
	l.over.limits++
	*b.isHeld(&l), b.limits = true, append(b.limits, &l)
}

// letGo drops the limits whose room has all but stopped, and then those that are alone in an overload that has.
func (b *barrier) letGo(isWorst func(row int) bool) {
	steady := func(l *limit, p *pair) bool {
		return l.row >= len(b.problem.Roots) && p.mw > 2*b.nearMW(l.highMW) && math.Abs(p.mwMove) < steadyShare*p.mw && p.price < l.over.priceCap/10
	}
	drop := func(l *limit) bool {
		*b.isHeld(l) = false
		l.over.limits--
		if g := groupOf(b.problem, l.row); g >= 0 && l.over.limits == 0 {
			b.overOf[g] = nil
		}
		return true
	}
	b.limits = slices.DeleteFunc(b.limits, func(l *limit) bool { return steady(l, &l.pair) && drop(l) })
	b.limits = slices.DeleteFunc(b.limits, func(l *limit) bool {
		if l.over.limits > 1 || !steady(l, &l.over.pair) || !isWorst(l.row) {
			return false
		}
		b.capped[l.row] = l.side * l.over.priceCap
		return drop(l)
	})
}

// shareOut tells each part of the limits that use its branches.
func (b *barrier) shareOut() {
	m := b.problem
	for i := range b.parts {
		b.parts[i].limits, b.parts[i].uses = b.parts[i].limits[:0], b.parts[i].uses[:0]
	}
	for n := len(m.Roots); n < len(b.limits); n++ {
		l := b.limits[n]
		sum, rows := m.Rows[l.row].Sum, []int{l.row}
		if sum != nil {
			rows = sum.Rows
		}
		l.home, l.regions = m.Rows[rows[0]].Input, 0
		for k, row := range rows {
			p, weight := &b.parts[m.Rows[row].Input], l.side
			if sum != nil {
				weight = sum.Parts[k].Weight
			}
			if last := len(p.limits) - 1; last < 0 || int(p.limits[last]) != n {
				p.limits, l.regions = append(p.limits, int32(n)), l.regions+1
			}
			p.uses = append(p.uses, use{len(p.limits) - 1, row, weight})
		}
	}
}
