package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Step answers the update of a round, which the coordinator computed from this
// region's report basedOn. It steps from the state behind that report, not from
// the newest, and that is all it takes to cope with late and lost reports. The
// caller must not modify slice afterwards.
func (r *Region) Step(round, basedOn uint32, slice *Slice) (*Report, error) {
	from := r.state(basedOn)
	if from == nil {
		return nil, fmt.Errorf("the update is based on report %d, which this region does not hold", basedOn)
	}
	if round <= r.states[len(r.states)-1].round {
		return nil, errors.New("rounds must move forward")
	}
	if err := slice.validate(r.interior.equivalent, len(from.report.Watched)); err != nil {
		return nil, err
	}
	prices := r.prices(slice)
	next, residuals := r.slide(from, slice, prices)
	next.round = round
	angles := r.injections(from, func(u *unit, s supply) float64 { return s.scheduled(prices[u.bus]) })
	promisedMW := from.report.at(offered(nil, slice.Prices, slice.LineShadows), nil)
	next.easeSlopes(from, distanceMW(r.interior.spread(angles, slice.Angles), promisedMW))
	// Generators' gaps can cancel at the boundary, or, behind series capacitors,
	// grow there. Both must be small.
	_, boundaryMW := r.powerFlow(next)
	residuals.MismatchMW = max(residuals.MismatchMW, distanceMW(boundaryMW, promisedMW)) + slice.ErrorMW
	residuals.OverloadMW = r.inspectLines(angles, slice)

	report := r.report(next, slice.Eps)
	report.Peak, report.Residuals = slice.Peak, residuals
	if slice.Peak >= probePrice {
		report.Reach = r.reach(next, prices)
	}
	r.forget(from)
	return report, nil
}

// slide moves every generator from its supply line back onto its offer curve,
// and measures how far that was.
func (r *Region) slide(from *state, slice *Slice, prices []float64) (*state, *Residuals) {
	next := &state{steps: from.steps + 1, slice: slice, supplies: slices.Clone(from.supplies)}
	pace, x := newPace(slice, next.steps, prices), &Residuals{}
	for i, s := range from.supplies {
		if u := &r.units[i]; u.movable() {
			next.supplies[i] = u.step(s, prices[u.bus], pace)
			gapMW := next.supplies[i].mw - s.scheduled(prices[u.bus])
			x.MismatchMW += math.Abs(gapMW)
			x.Energy += gapMW * gapMW / s.slope
			x.Price = max(x.Price, math.Abs(next.supplies[i].price-prices[u.bus]))
		}
	}
	x.Price /= min(pace.dearness, maxPriceLeeway) * roundingOf(prices)
	return next, x
}

// easeSlopes caps a new state's slopes if those of the last magnified rounding
// so much (noiseMW) that the region could never settle.
func (s *state) easeSlopes(from *state, noiseMW float64) {
	s.steepest = min(2*from.steepest, steepest)
	if excess := noiseMW / (settledMismatchMW / 4); excess > 1 {
		used := 0.0
		for _, old := range from.supplies {
			used = max(used, old.slope)
		}
		s.steepest = max(used/excess, steepest/1e3)
	}
	for i := range s.supplies {
		s.supplies[i].slope = min(s.supplies[i].slope, s.steepest)
	}
}

// distanceMW sums the differences between a and the start of b.
func distanceMW(a, b []float64) (mw float64) {
	for i := range a {
		mw += math.Abs(a[i] - b[i])
	}
	return mw
}

// Settled reports whether the round that r answers may be the last, as far as
// its region is concerned.
func (r *Report) Settled() bool {
	x := r.Residuals
	return x != nil && x.MismatchMW <= settledMismatchMW && x.Price <= settledPrice && x.OverloadMW <= settledOverloadMW
}
