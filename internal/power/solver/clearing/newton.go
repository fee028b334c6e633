package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// iterate runs until every row is where its multiplier says that it should be. It admits
// more rows only once the active ones are at their bounds, or as near as rounding lets
// them get. Admitting them sooner makes the same rows come and go.
// The last steps, which only remove rounding, go through the network.
func (a *auction) iterate(limit int64, toleranceMW float64) (done bool) {
	if a.clearedToMW <= toleranceMW {
		return true
	}
	bestMW, stalls := math.Inf(1), 0
	a.last, a.clearedToMW = nil, math.Inf(1)
	for ; a.mayWork(limit) && a.iterations > 0; a.iterations-- {
		a.survey()
		levelled := a.levelIslands()
		if levelled {
			a.survey()
		}
		changed := a.amend(a.awake) || levelled
		worstMW := a.measureBreach()
		stalls++
		if changed || worstMW < 0.9*bestMW {
			stalls, bestMW = 0, worstMW
		}
		stalled := stalls >= maxStalls || stalls > 0 && worstMW <= 2*toleranceMW
		if (worstMW <= nearMW || stalled) && (a.admit() || levelled) {
			stalls, bestMW, worstMW = 0, math.Inf(1), math.Inf(1)
		} else if worstMW <= toleranceMW || stalled {
			a.clearedToMW = worstMW
			return true
		}
		if changed {
			a.last = nil
		}
		rows := len(a.active)
		if worstMW > check.AdmitMW && a.sprintSteps > 0 {
			if a.sprint(limit) {
				bestMW = math.Inf(1)
			}
		} else {
			a.advance(a.heading())
		}
		if len(a.active) < rows {
			bestMW = math.Inf(1)
		}
	}
	return false
}

// survey measures what is taken of every offer, and finds the angles through the network.
func (a *auction) survey() {
	a.problem.Work += a.surveyWork + int64(len(a.active)*len(a.active))
	a.noteTaken()
	a.problem.Flow(a.point)
	a.measureOverloads()
}

// measureBreach reads the active rows' flows from the angles, and returns the worst breach.
func (a *auction) measureBreach() float64 {
	dense.InRuns(len(a.active), sumNs, func(from, to int) {
		for i := from; i < to; i++ {
			a.active[i].flowMW = a.problem.FlowMW(a.point, a.active[i].index)
		}
	})
	return dense.Largest(a.breachesMW())
}

// admit activates the rows that most want to be, and reports whether there were any.
func (a *auction) admit() bool {
	type candidate struct {
		index          int
		side, severity float64
	}
	var list []candidate
	flowsMW := a.problem.FlowsMW(a.point)
	for j := range a.problem.Rows {
		if r := &a.problem.Rows[j]; !a.isActive[j] && !a.problem.IsRoom(j) && !math.IsInf(r.HighMW, 1) {
			row := dualRow{lowMW: r.LowMW, highMW: r.HighMW, flowMW: flowsMW[j], multiplier: a.point.Multipliers[j]}
			mw, side := row.wish()
			if g := groupOf(a.problem, j); g >= 0 && a.keys[g] == j {
				mw = -a.problem.OverMW(a.point.TakenMW)[g]
			}
			if mw > a.admitMW || j < len(a.problem.Roots) && mw > check.ExactMW/20 {
				widthMW := r.HighMW - r.LowMW
				if r.Sum != nil {
					widthMW = 2 * math.Abs(r.HighMW)
				}
				list = append(list, candidate{j, side, mw / widthMW})
			}
		}
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return cmp.Compare(b.severity, a.severity) })
	seen := map[int]bool{} // a line's pairs are much alike, and the worst mostly mends the rest
	list = slices.DeleteFunc(list, func(c candidate) bool {
		g := groupOf(a.problem, c.index)
		defer func() { seen[g] = g >= 0 }()
		return seen[g]
	})
	list = list[:max(0, min(len(list), rowsPerAdmission, model.MaxWorkingSet-len(a.active)))]
	rows, sides := make([]int, len(list)), make([]float64, len(list))
	for i, c := range list {
		rows[i], sides[i] = c.index, c.side
		if g := groupOf(a.problem, c.index); g >= 0 && a.keys[g] == c.index {
			a.rekey(g, noKey, -a.problem.OverMW(a.point.TakenMW)[g])
		}
	}
	a.activate(rows, sides)
	return len(list) > 0
}

// advance takes one step of Newton's method, with an eye on every offer.
func (a *auction) advance(direction []float64, longest float64) {
	p, prices := a.point, a.aimColumns(a.active, direction, nil)
	length, blocker, _ := a.searchAll(direction, longest)
	a.moveSearched(a.awakePlants, length)
	for _, o := range a.awake {
		if o.index < a.bids() {
			o.lift += length * o.move
		}
	}
	a.travel(length)
	a.shift(direction, length, blocker)
	if a.problem.Fine { // such prices must follow the multipliers to the last digit
		a.problem.Reprice(p)
	} else {
		dense.AddScaled(p.Prices, length, prices)
		a.problem.PinRoots(p)
	}
}
