package clearing

import (
	"cmp"
	"math"
	"slices"
)

// restart moves an auction to where a barrier has ended, if it can, and returns the width for the next stage. The offers
// are then too near their margins for the multipliers to say what is taken of them, so the point says that.
func (a *auction) restart(limit int64) (width float64, ok bool) {
	a.wakeAll()
	b, p := newBarrier(a), a.point
	if !b.run(limit) {
		return 0, false
	}
	copy(p.Multipliers, b.capped)
	clear(p.FineMultipliers)
	for n, l := range b.limits {
		switch g := groupOf(a.problem, l.row); {
		case n < len(a.problem.Roots) && l.over.mw > l.over.price:
			p.Multipliers[l.row] = -l.floor
		case g < 0 && l.over.mw > l.over.price:
			p.Multipliers[l.row] = l.side * a.problem.Rows[l.row].Ceiling
		case n < len(a.problem.Roots) && l.mw > l.price:
			p.Multipliers[l.row] = l.floor
		case l.price > l.mw:
			p.Multipliers[l.row] = l.side * (l.floor + min(l.price, l.over.priceCap))
		}
	}
	for g, over := range b.overOf {
		if over != nil && over.mw > over.price {
			a.fillGroup(g)
		}
	}
	b.partTwins(p.Multipliers)
	for k := range a.bids() {
		if a.offers[k].link == nil || k >= b.firstLoss() {
			p.TakenMW[k] = clip(b.bids[k].takenMW, a.offers[k].lowMW, a.offers[k].highMW)
		}
	}
	clear(a.isActive)
	a.active, a.restarted = nil, true
	a.unlistAll()
	a.addRows(a.startingRows())
	return clip(widthPerGap*b.gap, leastWidth, ordinaryWidth), true
}

// fillGroup scales a group's multipliers to its cap.
func (a *auction) fillGroup(g int) {
	o := &a.problem.Overloads[g]
	if total := o.TotalShadow(a.point.Multipliers); total > 0 {
		for _, j := range o.Rows {
			a.point.Multipliers[j] *= o.Price / total
		}
	}
}

// partTwins finds the full limits that bound one flow, and gives their multipliers to the tightest. A barrier shares
// those out evenly, or gives them to the one that it met first, and the auction would take a step for each.
func (b *barrier) partTwins(multipliers []float64) {
	const sameShare = 1e-9
	type twin struct {
		row                   int
		side, probeMW, overMW float64
	}
	m := b.problem
	probedMW := b.flows(func(k int) float64 { return math.Sin(float64(k)) }) // any amounts that have no pattern
	flowsMW := b.takenFlowsMW()
	var full []twin
	for j := len(m.Roots); j < len(m.Rows); j++ {
		r := &m.Rows[j]
		side, overMW := 1.0, flowsMW[j]-r.HighMW
		if multipliers[j] < 0 || multipliers[j] == 0 && r.LowMW-flowsMW[j] > overMW {
			side, overMW = -1, r.LowMW-flowsMW[j]
		}
		if (multipliers[j] != 0 || overMW > -easedMW) && !m.HasEntry(j) {
			full = append(full, twin{j, side, side * probedMW[j], overMW})
		}
	}
	slices.SortFunc(full, func(x, y twin) int { return cmp.Or(cmp.Compare(x.probeMW, y.probeMW), x.row-y.row) })
	for len(full) > 0 {
		n, total := 1, 0.0
		for n < len(full) && full[n].probeMW-full[0].probeMW < sameShare*math.Abs(full[0].probeMW) {
			n++
		}
		twins := full[:n]
		full = full[n:]
		slices.SortStableFunc(twins, func(x, y twin) int { return cmp.Compare(y.overMW, x.overMW) })
		for _, t := range twins {
			total, multipliers[t.row] = total+math.Abs(multipliers[t.row]), 0
		}
		for _, t := range twins {
			price := min(total, m.Rows[t.row].Ceiling)
			if g := groupOf(m, t.row); g >= 0 {
				price = clip(m.Overloads[g].Price-m.Overloads[g].TotalShadow(multipliers), 0, price)
			}
			if price > sameShare {
				total, multipliers[t.row] = total-price, t.side*price
			}
		}
	}
}
