package contingency

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// This file holds each pair that an opened audit visits to its limit.

// A Budget is how many more solves on the whole skeleton a step may make. A brief says how many solves its
// check takes, and the leader makes the brief. So the check goes in steps, between which an agent answers others.
type Budget int

const (
	// StepBudget is about 0.15 s of work on a grid of 9,000 buses.
	StepBudget Budget = 512
	// openingCost is what a solve with fine parts counts for, as the loss of a closed breaker needs.
	openingCost = 8
	// outagesPerRun bounds how far a step can overrun its budget.
	outagesPerRun = 64
)

// Check sees that the region's branches hold after every outage that is shown, that its own pairs hold, and
// that each priced pair is one of those and at its limit. Each pair must hold at the flows that were scheduled,
// finely enough to decide the prices, and at those that are published. Open has ruled out all other outages but
// those among the region's own lines, which the region checked before it signed its result. The tolerance is a
// multiple of what the seal allows.
func (a *Audit) Check(toleranceFactor float64) error {
	for step := a.Steps(toleranceFactor); ; {
		if over, err := step(new(StepBudget)); over {
			return err
		}
	}
}

// A WrongPair is a failure of an audit that depends on its tolerance. At a wide one it cannot be due to rounding.
type WrongPair struct{ error }

// A Step does as much of a check as a budget pays for, and reports whether the check is over.
type Step func(*Budget) (over bool, err error)

// Steps returns Check as a function to be called until it is over.
func (a *Audit) Steps(toleranceFactor float64) Step {
	unproven := map[int][]Priced{} // by line
	pricedOn := map[int][]int{}
	for _, p := range a.Priced {
		unproven[p.Line], pricedOn[p.Line] = append(unproven[p.Line], p), append(pricedOn[p.Line], p.Outage)
	}
	a.limited = a.threatened(pricedOn)
	check := func(pair Pair, blur float64, line, outage carried, doubtMW float64) error {
		lineMW, outageMW := line.mw, outage.mw
		mw, overMW := lineMW+pair.Factor*outageMW, a.Give.breachMW(pair, lineMW, outageMW)
		if !grid.IsNamed(pair.Outage) {
			doubtMW += refinedMW(pair.Factor, blur, outageMW)
		}
		toleranceMW := toleranceFactor * min(signedToleranceMW(pair, lineMW, outageMW), exactToleranceMW(pair.Factor, lineMW, outageMW)+doubtMW)
		if !(overMW <= toleranceMW) {
			return WrongPair{fmt.Errorf("branch %d is %.3g MW over its emergency rating after %s", pair.Line, overMW, grid.DescribeOutage(pair.Outage))}
		}
		if err := a.checkPublished(pair, line, outage, toleranceFactor); err != nil {
			return err
		}
		if overMW < -toleranceMW {
			return nil
		}
		unproven[pair.Line] = slices.DeleteFunc(unproven[pair.Line], func(p Priced) bool {
			if !sameShares(p.Shares, pair.Shares, toleranceFactor*shareTolerance(pair.Factor, blur)) {
				return false
			}
			return p.Reverse == (mw < 0) && p.RateMW == pair.RateMW && (pair.Outage == 0 && p.Factor == 0 ||
				p.Outage == pair.Outage && (p.Factor == 0 || p.Regions == pair.Regions) &&
					(grid.IsNamed(p.Outage) || sameFactor(p.Factor, pair.Factor, blur, toleranceFactor*signedFactor)))
		})
		return nil
	}
	tasks := []task{func() error { return errors.Join(a.eachOwnPair(a.Pairs, check), a.eachRadialTie(check)) }}
	if a.Absent {
		tasks = append(tasks, a.heldTasks(toleranceFactor, check)...)
	}
	tasks = append(tasks, a.named.tasks(toleranceFactor, check)...)
	for _, e := range append(slices.Clone(a.brief.Excerpts), a.doubted()) {
		if l := a.startOf(e); l != nil {
			tasks = append(tasks, func() error { return a.eachShownPair(e.Index, l.shownIn(e), check) })
			continue
		}
		for run := range slices.Chunk(e.Outages, outagesPerRun) {
			tasks = append(tasks, func() error { return a.eachOtherPair(Excerpt{Index: e.Index, Outages: run}, check) })
		}
	}
	tasks = append(tasks, func() error { return a.eachShownPair(a.regionIndex, a.own.shown, check) })
	var err error
	return func(budget *Budget) (bool, error) {
		for a.budget = budget; err == nil && len(tasks) > 0; tasks = tasks[1:] {
			if *budget <= 0 {
				return false, nil
			}
			err = tasks[0]()
		}
		for _, priced := range a.Priced {
			if left := unproven[priced.Line]; err == nil && len(left) > 0 {
				err = WrongPair{fmt.Errorf("the limit on branch %d for %s has a price, but is not real or not reached", left[0].Line, grid.DescribeOutage(left[0].Outage))}
			}
		}
		return true, err
	}
}

// A task is a short part of a check. It charges the audit's budget for its work.
type task func() error

// checkPublished sees that a pair which holds at the scheduled flows still does after the take-back.
func (a *Audit) checkPublished(pair Pair, line, outage carried, toleranceFactor float64) error {
	overMW := a.Give.Published().breachMW(pair, line.publishedMW(), outage.publishedMW())
	if !(overMW <= toleranceFactor*publishedToleranceMW(pair, line.mw, outage.mw)) {
		return fmt.Errorf("the take-back leaves branch %d %.3g MW over its emergency rating after %s", pair.Line, overMW, grid.DescribeOutage(pair.Outage))
	}
	return nil
}

func publishedToleranceMW(pair Pair, lineMW, outageMW float64) float64 {
	if within(MostFactor, pair.Factor) { // the outage may be published as checked
		return RoundedMW + sameMW*math.Abs(lineMW+pair.Factor*outageMW)
	}
	return max(RoundedMW, signedToleranceMW(pair, lineMW, outageMW))
}

// breachMW is how far a pair is beyond its rating, its relaxation and its line's overload.
func (g Give) breachMW(pair Pair, lineMW, outageMW float64) float64 {
	return math.Abs(lineMW+pair.Factor*outageMW) - pair.RateMW - g.OverMW(pair.Line) - g.RelaxationMW(pair.Line, pair.Outage, pair.Factor)
}

func signedToleranceMW(pair Pair, lineMW, outageMW float64) float64 {
	return signedMW*(1+math.Abs(pair.Factor)) + sameMW*math.Abs(lineMW+pair.Factor*outageMW)
}

// exactToleranceMW follows only the pair's own terms, so that no other region can widen it.
func exactToleranceMW(factor, lineMW, outageMW float64) float64 {
	mw := exactMW*max(1, math.Abs(factor)) + lastDigits*(math.Abs(lineMW)+math.Abs(factor*outageMW))
	if factor != 0 && math.Abs(factor) <= FaintFactor {
		mw += faintMW
	}
	return mw
}

// A visit takes a pair, its outage's blur, the flows of its two branches, and how far else rounding may have moved it. Its Outage
// is 0 for any that leaves the line alone. Which of those a priced pair names has no bearing on any output or price.
type visit func(pair Pair, blur float64, line, outage carried, doubtMW float64) error

// outagesElsewhere reports whether the pool has a contingency that is not one of the region's lines.
func (a *Audit) outagesElsewhere() bool {
	for j, top := range a.brief.Tops {
		if j != a.regionIndex && top > 0 {
			return true
		}
	}
	return slices.ContainsFunc(a.brief.Grades[len(a.sheet):], func(g Grade) bool { return g > 0 })
}

func (a *Audit) eachOwnPair(pairs []OwnPair, do visit) error {
	elsewhere := a.outagesElsewhere()
	if elsewhere && !a.Elsewhere && !a.Absent {
		return errors.New("the region was told that the pool has no contingency outside it")
	}
	for _, own := range pairs {
		const anyOutage = 1
		pair, blur, real := a.ownPair(&a.View, own, anyOutage)
		pair.Outage = own.Outage
		line, outage := a.flowOn(own.Line), a.flowOn(own.Outage)
		if mw := line.mw + pair.Factor*outage.mw; !real || own.Outage == 0 && !elsewhere || own.Reverse != (mw < 0) {
			continue
		}
		if err := do(pair, blur, line, outage, 0); err != nil {
			return err
		}
	}
	return nil
}

func (a *Audit) eachRadialTie(do visit) error {
	anyOutage := slices.ContainsFunc(a.brief.Tops, func(g Grade) bool { return g > 0 })
	for i := len(a.sheet); i < len(a.branches); i++ {
		if t, rateMW := &a.branches[i], a.rateMW(&a.View, i); t.radial() && rateMW > 0 && anyOutage {
			if err := do(Pair{Name: Name{Line: t.id}, RateMW: rateMW}, 0, a.flows[i], carried{}, lastDigits*math.Abs(t.shiftMW)); err != nil {
				return err
			}
		}
	}
	return nil
}
