package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Solve returns a point that clears the market, unless it runs out of work.
func Solve(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	if m.AnyReport(model.HasBids) || m.FirstSum() < len(m.Rows) || len(m.LinkBids) > 0 {
		return metered(m, true, func() *market.Point { return newAuction(m, warm, factors).run() })
	}
	return metered(m, false, func() *market.Point { return runActiveSet(m, warm, factors) })
}

// metered runs one try at clearing, with budgets that end it when the meter's limit is reached.
func metered(m *market.Problem, isAuction bool, try func() *market.Point) *market.Point {
	eachNs := market.MultiplicationNs
	if m.Wide && isAuction {
		eachNs *= market.WideAuction
	}
	left, before := int64(min(float64(m.Meter.Limit-m.Meter.Spent)/eachNs, max(MaxCentralWork, float64(m.AuctionBudget)))), m.Work
	m.Budget, m.AuctionBudget = min(m.Budget, left), min(m.AuctionBudget, before+left)
	p := try()
	m.Meter.Add(m.Work-before, eachNs)
	return p
}

// newAuction starts from the multipliers of an earlier market.
func newAuction(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *auction {
	m.Fine = m.Stiff
	a := &auction{point: m.NewPoint(), factors: factors, isActive: make([]bool, len(m.Rows)), offers: offersOf(m)}
	a.iterations = iterationsPerOffer*len(a.offers) + leastIterations
	if !m.Wary {
		a.iterations *= 2
	}
	a.pricer = pricer{m, placingsOf(m), meanFactors(a.offers)}
	a.damp(leastDamping)
	a.workspace = &factors.workspace
	a.cells, a.watch.columns, a.watch.plants = a.cells[:0], nil, nil
	for j := range m.Rows {
		if r := &m.Rows[j]; !math.IsInf(r.HighMW, 1) {
			a.point.Multipliers[j] = min(max(warm[r.Key], -r.Ceiling), r.Ceiling)
		}
	}
	a.admitMW, a.noiseMW = check.AdmitMW, check.ExactMW/10
	dense.Together(m.PassNs()*len(m.Lossy), a.sortOffers, a.startLosses)
	a.findIslands()
	start := a.startingRows()
	rows := max(1, len(start), len(m.Pairs)/3) // about so many will be active
	columns := min(max(WatchedColumns, watchedCells/rows), mostWatched)
	a.watchedOffers = columns * (len(a.all) + len(a.plants)) / max(1, len(a.allColumns))
	a.measureLifts()
	a.brinks = a.findBrinks()
	a.addRows(start)
	return a
}

// sortOffers puts them in their plants and their columns.
func (a *auction) sortOffers() {
	a.gatherPlants()
	a.allColumns = giveColumns(a.offers)
	eachPlant(a.plants, func(p *plant) {
		for i := range p.members {
			p.members[i].column = p.members[i].offer.column
		}
	})
	a.all, a.surveyWork, a.sprintSteps = make([]*offer, 0, len(a.offers)), iterationWork(a.problem, a.offers), a.iterations
	for k := range a.offers {
		if o := &a.offers[k]; !o.inPlant {
			a.all = append(a.all, o)
		}
	}
}

// startLosses gives energy the price at which each island's losses are its weight. Their bid is so flat that
// the price of an earlier market would make them millions of MW.
func (a *auction) startLosses() {
	m, p := a.problem, a.point
	if len(m.Lossy) == 0 {
		return
	}
	m.Reprice(p)
	net := m.Net(p.Multipliers)
	for n, x := range m.Lossy {
		o, row := &a.offers[a.bids()-len(m.Lossy)+n], newActiveRow(m, x.Row, nil, a.factors.of(m, []int{x.Row})[0])
		var perMW [1]float64
		effects(perMW[:], m, o, []activeRow{row})
		if perMW[0] < 0 {
			ceiling, lift := m.Rows[x.Row].Ceiling, o.link.Earns(p.Prices, net, p.Multipliers)
			p.Multipliers[x.Row] = clip(p.Multipliers[x.Row]+(lift-x.WeightMW/o.slope)/perMW[0], -ceiling, ceiling)
		}
	}
}

// run clears the market. If it runs out of work, the point that it returns will fail the check.
func (a *auction) run() *market.Point {
	m, limit := a.problem, a.problem.AuctionBudget
	a.approach(limit)
	// Prices that are moved by differences drift from the multipliers, most of all if they
	// have been far higher on the way. Each pass starts from prices worked out afresh.
	for pass := range auctionPasses {
		if pass > 0 {
			a.admitMW, a.noiseMW, a.exact = check.AdmitMW, check.ExactMW/10, true
			a.measureLifts()
		}
		done := a.iterate(limit, check.ExactMW/20)
		if p := a.point; !m.Fine {
			m.Fine, p.FinePrices, p.FineAngles = true, make([]float64, len(p.Prices)), make([]float64, len(p.Prices))
		}
		if !a.exact && m.BidsMayClose(a.point) {
			continue
		}
		if done && m.BidsMayClose(a.point) {
			a.polish(limit)
		}
		a.wakeAllPlants()
		a.reportPlants()
		for g, mw := range m.OverMW(a.point.TakenMW) {
			m.OverMW(a.point.TakenMW)[g] = max(mw, 0)
		}
		if !a.mayWork(limit) || a.iterations == 0 {
			break
		}
		var fault, drift float64
		dense.Together(m.PassNs(),
			func() { fault = check.WorstFault(m, a.point).Excess },
			func() { drift = check.Drift(m, a.point) })
		enough := check.IssuedExcess / 20.0
		if a.exact || !m.BidsMayClose(a.point) { // no later pass mends what is left, or else no last digits are due
			enough = check.IssuedExcess / 2.0
		}
		if fault <= enough && drift <= check.IssuedExcess/2.0 {
			a.point.Sound = true
			break
		}
	}
	return a.point
}

// polish goes on until the flows are right to their last digits, as check.Drift demands. That takes a step or two,
// and more only if it turns out that a limit's twin is the tighter by a hair.
func (a *auction) polish(limit int64) {
	blurMW := check.BlurMW(a.problem, a.point)
	a.admitMW, a.noiseMW, a.clearedToMW = blurMW/4, min(a.noiseMW, blurMW/8), math.Inf(1)
	a.iterate(limit, a.noiseMW)
}

// startingRows gives the groups their keys, and returns the other rows that the point's multipliers make active.
func (a *auction) startingRows() []int {
	m := a.problem
	a.findKeys()
	var start []int
	for j, multiplier := range a.point.Multipliers {
		switch g := groupOf(a.problem, j); {
		case a.problem.IsRoom(j) || a.clearsApart(j):
		case multiplier == 0 || math.Abs(multiplier) == m.Rows[j].Ceiling || g >= 0 && a.keys[g] == j:
		case len(start) < model.MaxWorkingSet || g >= 0 && a.keys[g] != noKey:
			start = append(start, j)
		default:
			a.point.Multipliers[j] = 0
		}
	}
	return start
}
