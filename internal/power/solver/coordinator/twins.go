package coordinator

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Nearly every close call is between twins: limits of one rating on one flow, whose relaxations happen to be close. Nobody need
// measure which of those is the tighter, since relaxations are exact numbers. So it is no close call if their prices are in that order:
// the tightest at the cap, then one at any price, and then the rest at none. Any other order is still one, so a leader has no choice.
const (
	leastTwinsApartMW = 2 * contingency.MissedMW // or a screening could miss the tighter
	mostTwinsApartMW  = 2 * grantedCallMW
	spacedTwinsMW     = 2e-10 // see spacing; it is a fifth of what a region allows
	sameRatingMW      = 1e-12 // a line limit's bounds round its rating
)

// A fullLimit is one that has a price, or is as good as full.
type fullLimit struct {
	ratingMW, relaxationMW float64
	atCap                  bool
}

func fullSum(m *market.Problem, s *model.Sum, shadow float64) fullLimit {
	return fullLimit{s.HighMW, s.RelaxationMW(m.RelaxationMW), s.Cap > 0 && shadow > s.Cap-model.LastDecimal}
}

func fullRow(m *market.Problem, p *market.Point, j int) fullLimit {
	r, shadow := &m.Rows[j], math.Abs(p.Multipliers[j])
	switch {
	case j < len(m.Roots), r.Key.Kind == model.LossSum:
		return fullLimit{ratingMW: math.NaN()} // a balance has no twin
	case r.Sum != nil:
		return fullSum(m, r.Sum.Sum, shadow)
	}
	return fullLimit{r.RatingMW, model.BranchRelaxationMW(r.Key.Branch, m.RelaxationMW), shadow > 0 && shadow == m.LinePriceCap}
}

// tighterTwinOf goes by exact numbers alone, so every replica says the same.
func (a fullLimit) tighterTwinOf(b fullLimit, leastMW float64) bool {
	apartMW := b.relaxationMW - a.relaxationMW
	return math.Abs(a.ratingMW-b.ratingMW) <= sameRatingMW && apartMW >= leastMW && apartMW <= mostTwinsApartMW
}

// pricedTwins are all the limits that have a price.
type pricedTwins []fullLimit

// around counts the priced twins that are tighter than a limit, those of them that are at the cap, those that are looser, and those too close to tell.
func (priced pricedTwins) around(l fullLimit) (tighter, capped, looser, level int) {
	for _, other := range priced {
		switch {
		case other.tighterTwinOf(l, leastTwinsApartMW):
			tighter++
			if other.atCap {
				capped++
			}
		case l.tighterTwinOf(other, leastTwinsApartMW):
			looser++
		case l.tighterTwinOf(other, -leastTwinsApartMW):
			level++
		}
	}
	return tighter, capped, looser, level
}

// leaveRoom reports whether a limit without a price is as good as full only because a tighter twin has one.
func (priced pricedTwins) leaveRoom(l fullLimit) bool {
	tighter, _, looser, level := priced.around(l)
	return tighter > 0 && looser+level == 0
}

// overload reports whether one of them is over, however little, because a looser twin has a price too.
func (priced pricedTwins) overload(l fullLimit) bool {
	tighter, capped, looser, level := priced.around(l)
	return l.atCap && looser > 0 && capped == tighter && level == 1
}

// A spacing has a central solve's limits, by their relaxations. That solve would share a price between twins that are all but
// level, and a leader can have that solve by stalling. So it moves them apart, and then gives the same prices as the bids.
type spacing map[int][]fullLimit

// add returns how far to move a new limit's bound.
func (s spacing) add(l fullLimit) (mw float64) {
	at := int(l.relaxationMW / spacedTwinsMW)
	for _, other := range slices.Concat(s[at-1], s[at], s[at+1]) {
		if apartMW := l.relaxationMW - other.relaxationMW; math.Abs(apartMW) < spacedTwinsMW && other.tighterTwinOf(l, -spacedTwinsMW) {
			mw = math.Copysign(spacedTwinsMW, apartMW) - apartMW
		}
	}
	s[at] = append(s[at], l)
	return mw
}
