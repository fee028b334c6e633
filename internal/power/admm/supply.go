package admm

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// How generators choose their slopes, which are in MW per $/MWh. The values
// are from a search over many grids; none is delicate.
const (
	neutralSweep = 7.0    // $/MWh over which a neutral line sweeps a generator's range
	sweepShare   = 0.3    // or this share of its offer, if more: scarcity is priced in thousands
	neutralMW    = 3000.0 // larger ranges count as this much
	marginalGain = 8.0    // a marginal generator is at least this much steeper than neutral
	warmSpread   = 7.0    // a new interval pulls slopes to within this factor of neutral
	flattest     = 1e-7
	steepest     = 1e6
	creepGain    = 1e3 // see creeps
	creepMW      = 1e-3

	// A slope may change by these factors in a round: away from neutral if the
	// generator was at a limit or was marginal, and back towards neutral.
	stepFromLimit  = 150.0
	stepFromMargin = 20.0
	stepBack       = 8.0
	calmAfter      = 100 // steps; then the factors shrink towards 1, which leaves plain ADMM

	// Eps weighs a generator's room to move, or its margin over its offer,
	// against how far the whole pool still is from the optimum.
	coldEps      = 1e3
	warmEps      = 6.0
	epsStep      = 300.0 // it falls by at most this factor a round
	leastEps     = 1e-20
	roomWeight   = 2.5
	marginWeight = 0.3
)

// A supply is the straight line by which a generator stands in for its offer
// curve: it passes through the point (mw, price) of that curve.
type supply struct {
	mw, price, slope float64
	// anchor is the bus's price in the update that led here. Prices are measured
	// from it, because a steep line would magnify the rounding of whole ones.
	anchor  float64
	movedMW float64 // in the step that led here
	blur    float64 // of the offer curve: see blur.go
	held    bool    // the generator could move and was at a limit, though its limits may have changed since
}

func spanMW(g grid.Gen) float64 { return min(max(g.MaxMW-g.MinMW, 1e-9), neutralMW) }

func (u *unit) movable() bool            { return u.MaxMW > u.MinMW }
func (u *unit) marginal(mw float64) bool { return mw > u.MinMW && mw < u.MaxMW }
func (u *unit) clip(mw float64) float64  { return min(max(mw, u.MinMW), u.MaxMW) }
func (u *unit) offer(mw float64) float64 { return u.C1 + u.rise*mw }

// above is how far the bus's price is over the line's own, once it has changed
// by so much from the anchor.
func (s supply) above(change float64) float64 { return s.anchor - s.price + change }

// scheduled is the output that a supply line gives at that price.
func (s supply) scheduled(change float64) float64 { return s.mw + s.slope*s.above(change) }

// cold starts in the middle of the generator's range.
func (u *unit) cold() supply {
	if !u.movable() {
		return supply{mw: u.MinMW}
	}
	if u.kind != generator {
		return u.wake(supply{mw: u.start(0)}, 0)
	}
	half := spanMW(u.Gen) / 2
	mw := u.clip(min(max(0, u.MinMW+half), u.MaxMW-half))
	return supply{mw: mw, price: u.blurred(widestBlur).offer(mw), slope: u.neutral, blur: widestBlur}
}

// warm starts from where the last saved interval ended.
func (u *unit) warm(last supply) supply {
	if u.kind != generator {
		return u.wake(supply{mw: last.mw}, last.price)
	}
	if !u.movable() || last.slope == 0 {
		return u.cold()
	}
	slope := min(max(last.slope, u.neutral/warmSpread), u.neutral*warmSpread, 1/(u.rise+1/steepest))
	mw, blur := u.clip(last.mw), 0.0
	if last.held || !u.marginal(mw) { // otherwise the last dispatch has shown its offer
		blur = u.sharpen(widestBlur, last.price, warmEps/spanMW(u.Gen))
	}
	offer := u.blurred(blur).offer(mw)
	return supply{mw: mw, price: min(max(last.price, offer-probePrice), offer+probePrice), slope: slope, blur: blur, held: last.held}
}

// A pace is what all of a region's generators share in one step.
type pace struct {
	eps                         float64
	fromLimit, fromMargin, back float64
	dearness                    float64 // how far above the ordinary prices are, at least 1
	steepest                    float64 // see easeSlopes
	closing                     bool
}

func newPace(s *Slice, steps int, prices []float64, steepest float64) pace {
	calm := math.Pow(min(1, float64(calmAfter)/float64(steps)), 2)
	return pace{s.Eps, math.Pow(stepFromLimit, calm), math.Pow(stepFromMargin, calm), math.Pow(stepBack, calm),
		max(dearness(prices), s.Peak/probePrice), steepest, s.Closing}
}

func dearness(prices []float64) float64 { return max(1, largest(prices)/ordinaryPrice) }

// roundingOf widens a tolerance on prices so high that rounding would fill it.
func roundingOf(prices []float64) float64 { return max(1, largest(prices)/1e6) }

// step is the whole local problem, for a movable generator.
//
// Eps over its range is roughly how far prices may still be out, so that much blur
// does no harm. In a round that may be the last, only a generator whose price is far
// from its offer keeps any. If it settles, it has then settled on its true offer too.
func (u *unit) step(s supply, change float64, p pace) supply {
	enough := p.eps / spanMW(u.Gen)
	if p.closing {
		enough = 0
	}
	blur := u.sharpen(s.blur, s.anchor+change, enough)
	next := u.blurred(blur).slide(s, change, p)
	next.blur, next.held = blur, !u.marginal(next.mw)
	return next
}

// slide moves a generator from its supply line back onto its offer curve. It is
// written in differences, because subtracting the scheduled output would lose every
// digit on a flat line.
func (u *unit) slide(s supply, change float64, p pace) supply {
	lift, away := s.above(change), p.fromLimit
	if u.marginal(s.mw) { // over-relax, so as to land exactly on the scheduled output
		lift, away = lift*(1+s.slope*u.rise), p.fromMargin
	}
	next := supply{mw: u.clip(s.mw + s.slope*(s.price-u.offer(s.mw)+lift)/(1+s.slope*u.rise))}
	next.movedMW = next.mw - s.mw
	var want float64
	if u.marginal(next.mw) {
		next.price = u.offer(next.mw)
		room := min(next.mw-u.MinMW, u.MaxMW-next.mw)
		want = max(1/(u.rise+roomWeight*p.eps/(room*room+1e-30)), marginalGain*u.neutral)
		want = min(max(want, s.slope/p.back), s.slope*away)
	} else {
		next.price = s.price + lift - next.movedMW/s.slope
		margin := next.price - u.offer(next.mw)
		want = min(marginWeight*p.eps/(margin*margin+1e-30), u.neutral)
		want = min(max(want, s.slope/away), s.slope*p.back)
	}
	// Both bounds fall as prices rise. Otherwise a steep line would magnify
	// their rounding, and flat ones would go on supplying what is not there.
	most := min(steepest/p.dearness, p.steepest)
	if u.marginal(next.mw) && creeps(s, next) {
		most *= creepGain
	}
	next.slope = min(max(want, flattest/p.dearness), 1/(u.rise+1/most))
	return next
}

// creeps reports whether a generator keeps moving one way, and is not slowing.
// Offers that are all but tied trade output by slope times their difference in
// each round, which at the usual bound could take thousands. While they move,
// rounding does not matter, so the bound can wait.
func creeps(last, next supply) bool {
	return math.Abs(last.movedMW) > creepMW && next.movedMW/last.movedMW > 0.5
}
