package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A barrier holds only the limits that flows have come near. A large region's front costs the cube of those, so there it also
// lets go of the limits whose side has become plain: those that have room, and those that are well over. Each comes back if that changes.

const (
	heldShare   = 0.07 // of its rating: a flow that is further from its bound is not in doubt
	steadyShare = 0.3  // a room or an overload that moves by less than this has all but stopped
	brokenMW    = 1e-3 // a barrier that is finishing takes in no limit that is over by less
	manyLimits  = 40   // in one region; with fewer, it costs more to meet one again than to keep it
)

// nearMW is how near to its bound a flow must be for the limit to be in doubt.
func (l *limit) nearMW() float64 { return heldShare * math.Abs(l.highMW) }

// holdPriced begins with the limits that have a multiplier, each as near to that as the gap lets it be, and with every requirement.
func (b *barrier) holdPriced(multipliers []float64) {
	const mostRoomMW = 100
	for j := len(b.problem.Roots); j < len(multipliers); j++ {
		switch kind := b.problem.Rows[j].Key.Kind; {
		case kind == model.RoomSum: // its block has it
		case kind == model.LossSum:
			b.capped[j] = multipliers[j]
		case kind == model.RequirementSum || multipliers[j] != 0:
			b.hold(b.newLimit(j, math.Copysign(1, multipliers[j]+0)), mostRoomMW, math.Abs(multipliers[j]))
		}
	}
}

// findAwards marks the bids that count toward a requirement, and notes their parts.
func (b *barrier) findAwards() {
	m := b.problem
	b.askedOf = map[int][]int{}
	for k := range m.FirstBid[len(m.In)] {
		o := &b.offers[k]
		for _, u := range o.uses {
			if m.Rows[u.Row].Key.Kind != model.RequirementSum {
				continue
			}
			b.bids[k].awarded = true
			if parts := b.askedOf[u.Row]; len(parts) == 0 || parts[len(parts)-1] != o.input {
				b.askedOf[u.Row] = append(parts, o.input)
			}
		}
	}
}

// chooseLimits holds those that are in doubt.
func (b *barrier) chooseLimits(flowsMW []float64) {
	m := b.problem
	worst := make([]int, len(m.Overloads)) // a line's pairs are much alike, and the worst mostly mends the rest
	dense.InRuns(len(worst), sumNs, func(from, to int) {
		for g := from; g < to; g++ {
			worst[g] = slices.MaxFunc(m.Overloads[g].Rows, func(j, k int) int {
				return cmp.Compare(flowsMW[j]-m.Rows[j].HighMW, flowsMW[k]-m.Rows[k].HighMW)
			})
		}
	})
	isWorst := func(j int) bool { g := groupOf(m, j); return g < 0 || worst[g] == j }
	b.letGo(isWorst)
	for j, multiplier := range b.capped {
		if multiplier == 0 || m.HasEntry(j) {
			continue
		}
		l := b.newLimit(j, math.Copysign(1, multiplier))
		if overMW := l.side*flowsMW[j] - l.highMW; overMW < l.nearMW() || !isWorst(j) {
			b.hold(l, overMW, math.Abs(multiplier))
			b.capped[j] = 0
		}
	}
	find := func(from, to int) []nearLimit { return b.nearLimits(max(from, len(m.Roots)), to, flowsMW, isWorst) }
	for _, near := range slices.Concat(dense.MapRuns(len(m.Rows), offerNs, find)...) {
		b.hold(near.limit, near.roomMW, 0)
	}
	b.shareOut()
}

type nearLimit struct {
	limit
	roomMW float64
}

// nearLimits returns those of some rows that have come into doubt.
func (b *barrier) nearLimits(from, to int, flowsMW []float64, isWorst func(row int) bool) (near []nearLimit) {
	m := b.problem
	for j := from; j < to; j++ {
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
		if b.finishing && roomMW > -brokenMW { // it is mostly the twin of one that is held, and would double that one's price
			continue
		}
		if !*b.isHeld(&l) && roomMW <= l.nearMW() {
			near = append(near, nearLimit{l, roomMW})
		}
	}
	return near
}

func (b *barrier) isHeld(l *limit) *bool { return &b.held[l.row][int(1-l.side)/2] }

func (b *barrier) newLimit(j int, side float64) limit {
	l := limit{row: j, side: side, highMW: b.problem.Rows[j].HighMW}
	if side < 0 {
		l.highMW = -b.problem.Rows[j].LowMW
	}
	if b.eased[j] {
		l.highMW += easedMW
	}
	if g := groupOf(b.problem, j); g >= 0 {
		l.over = b.overOf[g]
	}
	return l
}

// hold takes in a limit that is so far from its bound. It starts near the multiplier that it had.
func (b *barrier) hold(l limit, farMW, multiplier float64) {
	g, priceCap := groupOf(b.problem, l.row), b.problem.Rows[l.row].Ceiling
	if g >= 0 {
		priceCap = min(priceCap, b.problem.Overloads[g].Price)
	}
	least := min(limitWeight*b.gap/math.Abs(farMW), priceCap/2)
	price, spare := clip(multiplier, least, priceCap-least), clip(priceCap-multiplier, least, priceCap-least)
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
		if l.row < len(b.problem.Roots) || b.problem.HasEntry(l.row) || len(b.parts[l.home].limits) <= manyLimits {
			return false
		}
		return p.mw > l.nearMW() && math.Abs(p.mwMove) < steadyShare*p.mw && p.price < l.over.priceCap/10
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
		p := &b.parts[i]
		p.limits, p.uses, p.requirements = p.limits[:0], p.uses[:0], p.requirements[:0]
	}
	for n := len(m.Roots); n < len(b.limits); n++ {
		l := b.limits[n]
		if m.HasEntry(l.row) {
			b.shareRequirement(n)
			continue
		}
		branches := []market.Part{{Row: l.row, Weight: l.side}}
		if l.row >= m.FirstSum() {
			branches = m.PartsOf(l.row)
		}
		l.home, l.regions = int(b.inputs[branches[0].Row]), 0
		for _, branch := range branches {
			p := &b.parts[b.inputs[branch.Row]]
			if last := len(p.limits) - 1; last < 0 || int(p.limits[last]) != n {
				p.limits, l.regions = append(p.limits, int32(n)), l.regions+1
			}
			p.uses = append(p.uses, use{len(p.limits) - 1, branch.Row, branch.Weight})
		}
	}
}

// shareRequirement tells the parts whose offers count toward the n-th limit.
func (b *barrier) shareRequirement(n int) {
	l := b.limits[n]
	parts := b.askedOf[l.row]
	if len(parts) == 0 {
		parts = []int{b.problem.Rows[l.row].Input}
	}
	l.home, l.regions = parts[0], int32(len(parts))
	for _, i := range parts {
		p := &b.parts[i]
		p.requirements, p.limits = append(p.requirements, use{limit: len(p.limits), row: l.row}), append(p.limits, int32(n))
	}
}
