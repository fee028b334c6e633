package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// heading returns the direction of the next step, and how long that may be.
func (a *auction) heading() (direction []float64, longest float64) {
	// The first step on a new pattern is at most Newton's. A longer one would overshoot the
	// breaches that it can mend, and push offers off the margin, time after time.
	direction, longest = a.direction(), math.Inf(1)
	if a.softened && (a.last != nil || a.coasted) { // an auction that ends sooner would lose more by this than it gains
		if free := a.freeDirection(direction); free != nil {
			a.last, a.coasting = nil, true
			return free, longest
		}
	}
	a.coasting = false
	if a.last == nil {
		longest = 1
	}
	return a.conjugate(direction), longest
}

// freeDirection returns the part of Newton's direction that no marginal offer answers to, or nil if that is the lesser part.
//
// Twin limits, and islands in which no offer is marginal, can be out by watts until their multipliers have moved by thousands of dollars.
// Only the damping gives such a move a size. A step that is so long magnifies the rest of the direction too, which then ends it
// early and throws offers off the margin. Inverse iteration removes that rest.
func (a *auction) freeDirection(direction []float64) []float64 {
	const passes = 2
	breachMW := a.breachesMW()
	gain := dense.Dot(direction, breachMW)
	if !(a.damping*dense.Dot(direction, direction) > gain/2) {
		return nil
	}
	free := slices.Clone(direction)
	for range passes {
		for i := range free {
			free[i] *= a.damping
		}
		a.factor.solve(free)
		a.problem.Work += int64(len(free) * len(free))
	}
	if !(dense.Dot(free, breachMW) > gain/4) {
		return nil
	}
	return free
}

// direction solves for the change of multipliers that would bring the active rows to their
// bounds. It first lets go of those whose multipliers have no room to change that way.
func (a *auction) direction() []float64 {
	for {
		direction := a.breachesMW()
		a.factor.solve(direction)
		a.problem.Work += int64(len(direction) * len(direction))
		if room, i := a.groupRoom(direction); room <= 0 {
			a.fill(a.active[i].group)
			continue
		}
		for i := len(a.active) - 1; i >= 0; i-- {
			if room, _ := a.active[i].room(direction[i]); room <= 0 {
				a.deactivate(i)
			}
		}
		if len(a.active) == len(direction) {
			return direction
		}
	}
}

// conjugate bends Newton's direction by the last one, if the pattern has not changed. Where
// damping outweighs the true response, plain steps would zigzag for thousands of iterations.
func (a *auction) conjugate(direction []float64) []float64 {
	breachMW := a.breachesMW()
	last, next := a.last, &stride{breachMW, direction, dense.Dot(direction, breachMW)}
	a.last = next
	if last != nil && last.gain > 0 {
		next.direction = slices.Clone(direction)
		dense.AddScaled(next.direction, max(0, (next.gain-dense.Dot(direction, last.breachMW))/last.gain), last.direction)
		if !(dense.Dot(next.direction, breachMW) > next.gain/2) {
			next.direction = direction
		}
	}
	return next.direction
}

// shift moves the active rows' multipliers, and lets go of the one that ended the step.
func (a *auction) shift(direction []float64, length float64, blocker int) {
	a.coasted = a.coasting && length > 1 // a shorter step may be only rounding, and must not keep the rest of the direction waiting
	for i := range a.active {
		r := &a.active[i]
		_, stop := r.room(direction[i])
		before := a.point.Multiplier(r.index)
		after := before.Plus(sparse.Wide{Coarse: direction[i]}.Times(length))
		if i == blocker || direction[i] != 0 && (after.Coarse-stop)*direction[i] >= 0 {
			after = sparse.Wide{Coarse: stop}
		}
		a.point.SetMultiplier(r.index, after)
		r.multiplier = after.Coarse
		if r.key != noKey {
			a.point.SetMultiplier(r.key, a.point.Multiplier(r.key).Plus(before.Minus(after)))
		}
	}
	if blocker >= len(a.active) {
		a.fill(a.active[blocker-len(a.active)].group)
	} else if blocker >= 0 {
		a.deactivate(blocker)
	}
}
