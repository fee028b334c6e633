package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
)

// approach brings an auction near its answer. It turns to easier markets when some hundreds of steps have not ended it,
// or sooner if it is swamped. Only work decides that, so no region can switch the stages off by what it bids.
func (a *auction) approach(limit int64) {
	m := a.problem
	ends := func(work int64) bool {
		return work >= limit-m.Work || a.iterate(m.Work+work, check.ExactMW/20) || a.iterations == 0 || !a.mayWork(limit)
	}
	work := m.DirectWork
	if dear := work < fewSteps*a.stepWork(); dear && a.littleIsNew() {
		work = max(work, min(a.detourWork(), (limit-m.Work)/4))
	} else if dear && a.swamped() { // a try would cost a factor, and get nowhere
		a.soften(limit, true)
		return
	}
	a.refactor(a.awake)
	if ends(work) {
		return
	}
	rows := float64(len(a.active)) / ordinaryRows
	if size := max(rows*rows, float64(a.surveyWork)/ordinarySurvey+float64(len(a.plants))/doublingPlants); size > 1 && work == m.DirectWork && !a.swamped() {
		if ends(min(int64(float64(m.DirectWork)*(size-1)), (limit-m.Work)/4, a.barrierWork())) {
			return
		}
	}
	a.soften(limit, false)
}

// littleIsNew reports whether so few limits and wanted offers have come since the last round that steps for them cost less than a barrier.
// Flat offers may put thousands of MW out of place, but those are soon back.
func (a *auction) littleIsNew() bool {
	const stepsPerOffer = 6
	wanted, known := a.newlyWanted()
	steps := stepsPerOffer*wanted + max(0, len(a.problem.Rows)-a.factors.last.rows)
	return known && !a.problem.Wide && int64(steps)*a.stepWork() < a.detourWork()
}

// detourWork is about what a barrier counts with all that follows it, which is a stage and two fresh factors.
func (a *auction) detourWork() int64 {
	return wholeToBarrier*a.barrierWork() + 2*factorWork(len(a.active), len(a.active))
}

// stepWork is about what one step counts.
func (a *auction) stepWork() int64 {
	return int64(workPerCell*len(a.active)*len(a.active)) + a.surveyWork/stepsPerSurvey + 1
}

// soften clears some easier markets.
//
// A flat offer spans a millionth of a dollar, so a step can make only one of them marginal, and
// the first to leave the margin ends it. In an easier market an offer also pays for straying from
// what the last one took, so that it spans dollars or cents. Dozens can then come and go in a step.
//
// That is the proximal point method. Each stage narrows the offers, and the true slopes are back
// afterwards. So the stages only choose where the true auction starts. The first lies about what the auction
// has taken so far, or else about what it recalls of the last round.
func (a *auction) soften(limit int64, recalls bool) {
	a.softened = true
	a.trueSlopes = make([]float64, a.bids())
	for k := range a.trueSlopes {
		a.trueSlopes[k] = a.offers[k].slope
	}
	steps := a.sprintSteps
	for width := a.firstStage(limit, recalls); ; a.iterate(limit, check.AdmitMW) {
		a.noteTaken()
		// A recalled stage takes few steps however far its tied offers are from their shares.
		settled := !recalls && steps-a.sprintSteps <= settledSteps || a.strain() < settledShare*width
		width /= widthRatio
		if width < a.lastWidth() || !a.mayWork(limit) || settled {
			width = 0
		}
		a.widen(width)
		a.predict()
		steps = a.sprintSteps
		if width == 0 {
			return
		}
	}
}

// strain is the most that an offer pays, for each MW, for having strayed in this stage.
func (a *auction) strain() (most float64) {
	for k, slope := range a.trueSlopes {
		most = max(most, math.Abs((1/a.offers[k].slope-1/slope)*(a.point.TakenMW[k]-a.centreMW[k])))
	}
	return most
}

// lastWidth is narrower while far more offers are marginal than will be in the end.
func (a *auction) lastWidth() float64 {
	if a.countMarginal() > 2*len(a.active) {
		return narrowWidth / widthRatio
	}
	return narrowWidth
}

// firstStage clears the easiest market, and returns its width. It turns to a barrier if that would be sooner.
func (a *auction) firstStage(limit int64, recalls bool) (width float64) {
	width = clip(a.sampleGaps()(nearOffers)/2, ordinaryWidth, widestWidth)
	a.noteTaken()
	if recalls {
		width = ordinaryWidth
		a.recall()
		a.widen(width)
	}
	if !a.swamped() {
		if !recalls {
			a.widen(width)
		}
		a.refactor(a.awake)
		if !a.outstays(limit) {
			return width
		}
		a.noteTaken()
	}
	if narrower, ok := a.restart(limit); ok {
		width = narrower
	}
	a.widen(width)
	a.refactor(a.awake)
	a.iterate(limit, check.AdmitMW)
	return width
}

// outstays clears a stage, unless it finds on the way that the stage is crowded, or has cost as much as a barrier would with the stage after it.
// So the slower method never has much more than the work of the other, and no clock has a say.
func (a *auction) outstays(limit int64) bool {
	m := a.problem
	end := m.Work + wholeToBarrier*min(a.barrierWork(), limit)
	for {
		until := min(limit, end, m.Work+max(m.DirectWork, surveysPerLook*a.surveyWork))
		if a.iterate(until, check.AdmitMW) || !a.mayWork(limit) || a.iterations == 0 {
			return false
		}
		if m.Work >= end || len(a.offers) > crowdedOffers && a.crowded() {
			return true
		}
	}
}

// crowded reports whether so many offers are about marginal that a step in an easier market costs as much as a barrier's iteration.
func (a *auction) crowded() bool {
	const perOffer = 28
	most := max(crowdedOffers, 2*len(a.active), perOffer*len(a.offers)/max(1, len(a.active))) - a.countMarginal()
	return !a.problem.Wide && (most < 0 || a.sampleGaps()(most) < ordinaryWidth/2)
}

// swamped reports whether a barrier would be sooner: the market is so large that steps are dear, and it is still far from clearing.
func (a *auction) swamped() bool {
	const manyActive, manySums, manyOffers = 300, 2000, 60_000
	const farMW, farRows, swampingMW = 0.1, 500, 2000
	m := a.problem
	if m.Wide || len(a.active) < manyActive && len(m.Pairs) < manySums && len(a.offers) < manyOffers {
		return false
	}
	a.survey()
	rows, totalMW := 0, 0.0
	for j, mw := range m.FlowsMW(a.point) {
		if m.IsRoom(j) {
			continue
		}
		mw = m.BreachAtMW(a.point, j, mw)
		totalMW += mw
		if mw > farMW && a.point.Multipliers[j] == 0 {
			rows++
		}
	}
	for _, mw := range m.OverMW(a.point.TakenMW) {
		if mw < -farMW {
			rows, totalMW = rows+1, totalMW-mw
		}
	}
	outstays := int64(rows)*a.stepWork() >= wholeToBarrier*a.barrierWork() // even at one step for each
	return rows >= farRows || totalMW >= swampingMW || outstays
}

func (a *auction) noteTaken() {
	bids := a.bids()
	dense.InRuns(len(a.awake), glanceNs/2, func(from, to int) {
		for _, o := range a.awake[from:to] {
			if o.index < bids {
				a.point.TakenMW[o.index] = o.takenMW()
			}
		}
	})
	a.reportPlants()
}

// widen makes each bid span at least so many $/MWh, about what is taken of it now. A width
// of 0 brings back the true slopes.
//
// It also works out the lifts afresh. The first stages' long steps leave a drift in them, which
// would otherwise be found only at the end, and throw flat offers off the margin.
func (a *auction) widen(width float64) {
	a.problem.Work += a.surveyWork
	a.centreMW = slices.Clone(a.point.TakenMW) // which a barrier may have chosen, and not the plants
	a.measureLifts()
	copy(a.point.TakenMW, a.centreMW)
	defer a.unsettle()
	for k, slope := range a.trueSlopes {
		o := &a.offers[k]
		o.slope = slope
		if width > 0 && o.highMW > o.lowMW {
			o.slope = min(slope, min(o.highMW-o.lowMW, softMW)/width)
		}
		o.lift += (1/o.slope - 1/slope) * a.point.TakenMW[k]
	}
	// The flat offers' damping would hide a limit or an island that the softened ones hardly move, and Newton's steps would crawl there.
	if width > 0 {
		a.damp(leastSoftDamping)
	} else {
		a.damp(leastDamping)
	}
}

// predict takes the step that would clear a new stage if the last one's marginal offers stayed
// marginal. Narrowing throws many of them off the margin, and that step brings most of them back.
func (a *auction) predict() {
	a.factorAfresh()
	hint := make([]float64, len(a.active))
	for _, p := range a.listedPlants {
		p.aim()
		for _, v := range p.members {
			if v.free {
				dense.AddScaled(hint, v.rate, v.column.effects)
			}
		}
	}
	for _, o := range a.listed {
		if o.marginal && o.index < a.bids() {
			dense.AddScaled(hint, o.slope*o.lift-a.point.TakenMW[o.index], o.column.effects)
		}
	}
	a.factor.solve(hint)
	for i := range hint {
		room, _ := a.active[i].room(hint[i])
		hint[i] *= min(1, roomShare*room)
	}
	a.survey()
	a.measureBreach()
	if dense.Dot(hint, a.breachesMW()) > 0 {
		a.predicting = true
		a.advance(hint, 1)
		a.predicting = false
	}
	a.amend(a.awake)
}
