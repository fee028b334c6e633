package region

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// How generators choose their slopes, which are in MW per $/MWh. The values
// are from a search over many grids; none is delicate.
const (
	marginalGain = 8.0 // a marginal generator is at least this much steeper than neutral
	warmSpread   = 7.0 // a new interval pulls slopes to within this factor of neutral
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
	roomWeight     = 2.5
	marginWeight   = 0.3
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
	atLimit bool    // the generator could move and was at a limit, though its limits may have changed since
}

// above is how far the bus's price is over the line's own, once it has changed
// by so much from the anchor.
func (s supply) above(change float64) float64 { return s.anchor - s.price + change }

// scheduled is the output that a supply line gives at that price.
func (s supply) scheduled(change float64) float64 { return s.mw + s.slope*s.above(change) }

// coldSupply starts in the middle of the generator's range.
func coldSupply(u *interior.Unit) supply {
	if !u.Movable() {
		return supply{mw: u.MinMW}
	}
	if u.Kind != interior.Generator {
		return wake(u, supply{mw: u.Start(0)}, 0)
	}
	half := interior.SpanMW(u.Gen) / 2
	mw := u.Clip(min(max(0, u.MinMW+half), u.MaxMW-half))
	return supply{mw: mw, price: u.Blurred(interior.WidestBlur).Offer(mw), slope: u.Neutral, blur: interior.WidestBlur}
}

// warmSupply starts from where the last saved interval ended.
func warmSupply(u *interior.Unit, last supply) supply {
	if u.Kind != interior.Generator {
		return wake(u, supply{mw: last.mw}, last.price)
	}
	if !u.Movable() || last.slope == 0 {
		return coldSupply(u)
	}
	slope := min(max(last.slope, u.Neutral/warmSpread), u.Neutral*warmSpread, 1/(u.Rise+1/steepest))
	mw, blur := u.Clip(last.mw), 0.0
	if last.atLimit || !u.Marginal(mw) { // otherwise the last dispatch has shown its offer
		blur = sharpen(u, interior.WidestBlur, last.price, model.WarmSlopeScale/interior.SpanMW(u.Gen))
	}
	offer := u.Blurred(blur).Offer(mw)
	return supply{mw: mw, price: min(max(last.price, offer-model.ProbePrice), offer+model.ProbePrice), slope: slope, blur: blur, atLimit: last.atLimit}
}

// A pace is what all of a region's generators share in one step.
type pace struct {
	slopeScale                  float64
	fromLimit, fromMargin, back float64
	dearness                    float64 // how far above the ordinary prices are, at least 1
	steepest                    float64 // see easeSlopes
	closing                     bool
}

func newPace(s *model.Slice, steps int, prices []float64, steepest float64) pace {
	calm := math.Pow(min(1, float64(calmAfter)/float64(steps)), 2)
	return pace{s.SlopeScale, math.Pow(stepFromLimit, calm), math.Pow(stepFromMargin, calm), math.Pow(stepBack, calm),
		max(dearness(prices), s.LargestMultiplier/model.ProbePrice), steepest, s.Closing}
}

func dearness(prices []float64) float64 { return max(1, dense.Largest(prices)/model.OrdinaryPrice) }

// stepUnit is the whole local problem, for a movable generator.
//
// SlopeScale over its range is roughly how far prices may still be out, so that much blur
// does no harm. In a round that may be the last, only a generator whose price is far
// from its offer keeps any. If it converges, it has then converged on its true offer too.
func stepUnit(u *interior.Unit, s supply, change float64, p pace) supply {
	enough := p.slopeScale / interior.SpanMW(u.Gen)
	if p.closing {
		enough = 0
	}
	blur := sharpen(u, s.blur, s.anchor+change, enough)
	next := slideUnit(u.Blurred(blur), s, change, p)
	next.blur, next.atLimit = blur, !u.Marginal(next.mw)
	return next
}

// slideUnit moves a generator from its supply line back onto its offer curve. It is
// written in differences, because subtracting the scheduled output would lose every
// digit on a flat line.
func slideUnit(u *interior.Unit, s supply, change float64, p pace) supply {
	lift, away := s.above(change), p.fromLimit
	if u.Marginal(s.mw) { // over-relax, so as to land exactly on the scheduled output
		lift, away = lift*(1+s.slope*u.Rise), p.fromMargin
	}
	next := supply{mw: u.Clip(s.mw + s.slope*(s.price-u.Offer(s.mw)+lift)/(1+s.slope*u.Rise))}
	next.movedMW = next.mw - s.mw
	var want float64
	if u.Marginal(next.mw) {
		next.price = u.Offer(next.mw)
		room := min(next.mw-u.MinMW, u.MaxMW-next.mw)
		want = max(1/(u.Rise+roomWeight*p.slopeScale/(room*room+1e-30)), marginalGain*u.Neutral)
		want = min(max(want, s.slope/p.back), s.slope*away)
	} else {
		next.price = s.price + lift - next.movedMW/s.slope
		margin := next.price - u.Offer(next.mw)
		want = min(marginWeight*p.slopeScale/(margin*margin+1e-30), u.Neutral)
		want = min(max(want, s.slope/away), s.slope*p.back)
	}
	// Both bounds fall as prices rise. Otherwise a steep line would magnify
	// their rounding, and flat ones would go on supplying what is not there.
	most := min(steepest/p.dearness, p.steepest)
	if u.Marginal(next.mw) && creeps(s, next) {
		most *= creepGain
	}
	next.slope = min(max(want, flattest/p.dearness), 1/(u.Rise+1/most))
	return next
}

// creeps reports whether a generator keeps moving one way, and is not slowing.
// Offers that are all but tied trade output by slope times their difference in
// each round, which at the usual bound could take thousands. While they move,
// rounding does not matter, so the bound can wait.
func creeps(last, next supply) bool {
	return math.Abs(last.movedMW) > creepMW && next.movedMW/last.movedMW > 0.5
}

// wake gives a sleeping shortage or surplus a supply line once its bus's price is half way to
// its own. Until then it has no slope, so that ADMM reports do not hold every bus's load.
func wake(u *interior.Unit, s supply, price float64) supply {
	if price/u.C1 < 0.5 && u.Resting(s.mw) {
		return supply{mw: s.mw}
	}
	s.slope, s.price, s.blur, s.atLimit = u.Neutral, u.C1, 0, !u.Marginal(s.mw)
	if bid := u.Bid(s.mw); bid.Regret(price, 0) == 0 {
		s.slope, s.price = u.Neutral/warmSpread, price
	}
	return s
}

// injectedMW returns what each source injects when the units are at these supplies.
func injectedMW(units []interior.Unit, supplies []supply) map[interior.Source]float64 {
	sums := make(map[interior.Source]float64, len(units))
	for i, u := range units[:len(supplies)] {
		sums[u.Source] += supplies[i].mw + u.OffsetMW
	}
	return sums
}
