package contingency

import (
	"math"
	"slices"
)

// A dispatch is searched several times at all but the same flows: as it was scheduled and as it is published, from the
// regions' notes and from their stand-ins. So a check takes up what an earlier search has left, and searches only the
// targets and events for which that says too little. It passes over no pair that it could have failed.

// A shortlist is what a search has left. No pair that it lacks carried more than its target's floor, or than that target's own flow.
type shortlist struct {
	flowsMW, floorsMW []float64               // by target
	event             func(number int) *event // nil for one that was not searched
	pairs             []listedPair
}

type listedPair struct{ at, number int }

// An allowance is the least by which a check lets a pair be over: slackMW, and perFactorMW for each unit by which its factor is beyond usualFactor.
type allowance struct{ slackMW, usualFactor, perFactorMW float64 }

// allowances are those of a check with some tolerance, at the scheduled flows and at the published ones. Half is left for rounding.
func allowances(toleranceFactor float64) [2]allowance {
	k := toleranceFactor / 2
	return [2]allowance{{k * exactMW, 1, k * exactMW}, {k * RoundedMW, MostFactor, k * signedMW}}
}

// skinMW is how far below its limits a search must look, for its shortlist to serve at the published flows.
const skinMW = MostFactor * signedMW / 2

// listing runs a search, and returns its shortlist.
func (s *search) listing(r *roll, byNumber func(number int) *event) *shortlist {
	l, listing := &shortlist{flowsMW: s.flowsMW, floorsMW: s.floorsMW, event: byNumber}, *s
	listing.visit = func(at int, e *event) {
		l.pairs = append(l.pairs, listedPair{at, e.number})
		s.visit(at, e)
	}
	listing.run(r)
	return l
}

// runAfter is run for the pairs that may be over their floors by more than an allowance. The events are ascending, and earlier may be nil.
//
// Take a pair that is not listed, and whose event's flows have since changed by d in all. It has moved by no more than its
// target's own flow has, plus d times its factor. If d is within perFactorMW, the allowance covers all of that beyond the usual factor.
func (s *search) runAfter(earlier *shortlist, events []*event, a allowance) {
	regions := len(s.skeleton.regions)
	if earlier == nil {
		s.run(newRoll(events, regions))
		return
	}
	var stirred []*event
	mostMW := 0.0
	for _, e := range events {
		if mw := e.apartMW(earlier.event(e.number)); mw <= a.perFactorMW {
			mostMW = max(mostMW, mw)
		} else {
			stirred = append(stirred, e)
		}
	}
	covered := func(at int) bool {
		wasMW := max(earlier.floorsMW[at], math.Abs(earlier.flowsMW[at]))
		return wasMW+math.Abs(s.flowsMW[at]-earlier.flowsMW[at])+a.usualFactor*mostMW <= s.floorsMW[at]+a.slackMW
	}
	s.runWhere(covered, stirred)
	s.runWhere(func(at int) bool { return !covered(at) }, events)
	for _, pair := range earlier.pairs {
		if i, has := slices.BinarySearchFunc(events, pair.number, func(e *event, number int) int { return e.number - number }); has {
			s.visit(pair.at, events[i])
		}
	}
}

// runWhere searches only some targets.
func (s *search) runWhere(searched func(at int) bool, events []*event) {
	some, needed := *s, false
	some.floorsMW = slices.Repeat([]float64{math.Inf(1)}, len(s.floorsMW))
	for at, floorMW := range s.floorsMW {
		if !math.IsInf(floorMW, 1) && searched(at) {
			some.floorsMW[at], needed = floorMW, true
		}
	}
	if needed && len(events) > 0 {
		some.run(newRoll(events, len(s.skeleton.regions)))
	}
}

// apartMW adds up how far an event's flows are from those of another, which may be nil. It is infinite unless the two have the same factors.
func (e *event) apartMW(other *event) (mw float64) {
	if other == nil || other.fault != e.fault {
		return math.Inf(1)
	}
	for i := range e.flowsMW {
		mw += math.Abs(e.flowsMW[i] - other.flowsMW[i])
	}
	return mw
}
