package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Solve returns a point that clears the market, unless it runs out of work.
func Solve(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	if m.AnyReport(model.HasBids) || m.FirstSum() < len(m.Rows) {
		return metered(m, true, func() *market.Point { return runAuction(m, warm, factors) })
	}
	return metered(m, false, func() *market.Point { return runActiveSet(m, warm, factors) })
}

// metered runs one try at clearing, with budgets that end it when the meter's limit is reached.
func metered(m *market.Problem, isAuction bool, try func() *market.Point) *market.Point {
	eachNs := market.MultiplicationNs
	if m.Wide && isAuction {
		eachNs *= market.WideAuction
	}
	left, before := int64(min(float64(m.Meter.Limit-m.Meter.Spent)/eachNs, MaxCentralWork)), m.Work
	m.Budget, m.AuctionBudget = min(m.Budget, left), min(m.AuctionBudget, before+left)
	p := try()
	m.Meter.Add(m.Work-before, eachNs)
	return p
}

// runAuction clears the market, starting from the multipliers of an earlier one. If it
// runs out of work, the point that it returns will fail the check.
func runAuction(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	a := &auction{problem: m, point: m.NewPoint(), factors: factors, isActive: make([]bool, len(m.Rows)), offers: offersOf(m)}
	a.damping, a.iterations = leastDamping, iterationsPerOffer*len(a.offers)+leastIterations
	for k := range a.point.TakenMW {
		a.damping = max(a.damping, dampingShare*a.offers[k].slope)
	}
	kept := factors.kept
	if warm == nil {
		kept = nil
	}
	a.all, a.surveyWork, a.sprintSteps = make([]*offer, len(a.offers)), iterationWork(a.problem, a.offers), a.iterations
	for k := range a.offers {
		a.all[k] = &a.offers[k]
	}
	var start []int
	for j := range m.Rows {
		r := &m.Rows[j]
		if multiplier := warm[r.Key]; multiplier != 0 && !math.IsInf(r.HighMW, 1) && len(start) < model.MaxWorkingSet {
			a.point.Multipliers[j] = min(max(multiplier, -r.Ceiling), r.Ceiling)
			if math.Abs(multiplier) < r.Ceiling {
				start = append(start, j)
			}
		}
	}
	// Prices that are moved by differences drift from the multipliers, most of all if they
	// have been far higher on the way. Each pass starts from prices worked out afresh.
	limit := m.AuctionBudget
	for pass := range auctionPasses {
		a.admitMW, a.noiseMW = check.AdmitMW, check.ExactMW/10
		a.measureLifts()
		if pass == 0 {
			a.begin(start, kept)
			if direct := m.Work + m.DirectWork; direct < limit && !a.iterate(direct, check.ExactMW/20) && a.iterations > 0 {
				a.soften(limit)
			}
		}
		done := a.iterate(limit, check.ExactMW/20)
		if done && m.BidsMayClose(a.point) {
			a.polish(limit)
		}
		if m.Work >= limit || a.iterations == 0 || max(check.WorstFault(m, a.point).Excess, check.Drift(m, a.point)/10) <= check.IssuedExcess/20.0 {
			break
		}
	}
	factors.kept = a.keep()
	return a.point
}

// polish goes on until the flows are right to their last digits, as check.Drift demands. That takes a step or two,
// and more only if it turns out that a limit's twin is the tighter by a hair.
func (a *auction) polish(limit int64) {
	blurMW := check.BlurMW(a.problem, a.point)
	a.admitMW, a.noiseMW = blurMW/4, min(a.noiseMW, blurMW/8)
	a.iterate(limit, a.noiseMW)
}
