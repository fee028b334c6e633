package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// An auction clears a market that has bids, by Newton's method on the multipliers.
//
// At given prices each bid is at one of its ends, or is marginal and follows its price
// along a straight line. If that pattern were known, one linear solve for the rows that
// bind would give the optimum. So each iteration solves for the present pattern, and
// moves along that direction for as long as it pays (search.go), across however many
// changes of pattern. The Cholesky factor of the linear system is amended for each bid
// or row that comes or goes, and is kept for the next round (response.go).
//
// Rounding in that factor can only slow the auction down, since flows are measured
// afresh in each survey. The result is checked like any other update. Most steps are taken between
// surveys (sprint.go), and on easier markets (soften.go).
type auction struct {
	*market.Problem
	point   *market.Point
	factors *ShiftFactors
	offers  []offer // the bids, in the order of the point's takenMW, and then all slopes

	all        []*offer
	listed     []*offer // the shortlist, which has every marginal offer; see sprint.go
	movers     []*offer // scratch for search
	surveyWork int64
	radius     float64 // how far a sprint may move prices without a look at the other offers

	active   []activeRow // in the order of factor
	parked   []activeRow // active, but outside the factor; see park.go
	isActive []bool      // by the market's row
	// factor is that of the active rows' response to their multipliers: the sum, over the
	// marginal offers, of slope times column times column', with damping on the diagonal.
	factor  cholesky
	damping float64

	last       *stride   // nil unless the pattern is the same as then
	hint       []float64 // a direction for the next step, or nil; see predict
	iterations int       // how many more it may take
	// A sprint's guesses can undo its progress. Once it has used up its steps, the auction goes on without.
	sprintSteps int
}

// An offer is a bid, or one row of the slopes of a region that does not bid, which
// is a bid without ends.
type offer struct {
	input         int       // or, for an overload, -1 less its index
	shiftFactors  []float64 // without leading zeros
	slope         float64   // MW for each $/MWh
	lowMW, highMW float64
	// lift is its price less its Bid.Price. It is kept as a difference, and moved by
	// differences, since a flat offer's whole range spans only the last digits of a price.
	lift, move float64
	marginal   bool
	listed     bool
	parked     bool      // it is the overload of a parked row
	column     []float64 // if listed: each active row's flow for each MW taken
}

// A stride is what conjugate gradients remember of an iteration, by active row.
type stride struct {
	breachMW, direction []float64
	gain                float64
}

type activeRow struct {
	dualRow
	index   int       // among the market's rows
	factors []float64 // see ShiftFactors
}

// runAuction clears the market, starting from the multipliers of an earlier one. If it
// runs out of work, the point that it returns will fail the check.
func runAuction(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	a := &auction{Problem: m, point: m.NewPoint(), factors: factors, isActive: make([]bool, len(m.Rows)), offers: offersOf(m)}
	a.damping, a.iterations = leastDamping, iterationsPerOffer*len(a.offers)+leastIterations
	for k := range a.point.TakenMW {
		a.damping = max(a.damping, dampingShare*a.offers[k].slope)
	}
	kept := factors.kept
	if warm == nil {
		kept = nil
	}
	a.all, a.surveyWork, a.sprintSteps = make([]*offer, len(a.offers)), a.iterationWork(), a.iterations
	for k := range a.offers {
		a.all[k] = &a.offers[k]
	}
	var start []int
	for j := range m.Rows {
		r := &m.Rows[j]
		if multiplier := warm[r.Key]; multiplier != 0 && !math.IsInf(r.HighMW, 1) && len(start) < model.MaxWorkingSet {
			if a.point.Multipliers[j] = min(max(multiplier, -r.Ceiling), r.Ceiling); math.Abs(multiplier) < r.Ceiling {
				start = append(start, j)
			}
		}
	}
	// Prices that are moved by differences drift from the multipliers, most of all if they
	// have been far higher on the way. Each pass starts from prices worked out afresh.
	limit := m.AuctionBudget
	for pass := range auctionPasses {
		a.measureLifts()
		if pass == 0 {
			a.begin(start, kept)
			if direct := m.Work + m.DirectWork; direct < limit && !a.iterate(direct, check.ExactMW/20) && a.iterations > 0 {
				a.soften(limit)
			}
		}
		if a.iterate(limit, check.ExactMW/20); m.Work >= limit || a.iterations == 0 || max(check.WorstFault(m, a.point).Excess, check.PriceDrift(m, a.point)/10) <= check.IssuedExcess/20.0 {
			break
		}
	}
	factors.kept = a.keep()
	return a.point
}

func offersOf(m *market.Problem) []offer {
	offers := make([]offer, 0, m.FirstBid[len(m.In)]+len(m.Overloads))
	for i, in := range m.In {
		for k := range in.Bids().Count() {
			b := in.Bids().At(k)
			offers = append(offers, offer{input: i, shiftFactors: b.ShiftFactors, slope: 1 / b.Rise, lowMW: b.LowMW, highMW: b.HighMW})
		}
	}
	for g, o := range m.Overloads {
		offers = append(offers, offer{input: -1 - g, slope: 1 / o.Rise, highMW: o.HighMW})
	}
	for i := range m.In {
		for _, v := range m.In[i].Slopes() {
			offers = append(offers, offer{input: i, shiftFactors: v, slope: 1, lowMW: math.Inf(-1), highMW: math.Inf(1)})
		}
	}
	return offers
}

// eachPrice calls do with each offer's price, given the buses' and the rows' multipliers.
func (a *auction) eachPrice(prices, multipliers []float64, do func(k int, price float64)) {
	var x []float64
	net := a.Net(multipliers)
	for k := range a.offers {
		o := &a.offers[k]
		if o.input < 0 {
			do(k, a.Overloads[-1-o.input].TotalShadow(multipliers))
			continue
		}
		if k == 0 || o.input != a.offers[k-1].input {
			x = model.Offered(x[:0], a.Buses(prices, o.input), a.Lines(net, o.input))
		}
		do(k, dense.Dot(o.shiftFactors, x[len(x)-len(o.shiftFactors):]))
	}
}

func (a *auction) measureLifts() {
	a.Reprice(a.point)
	a.eachPrice(a.point.Prices, a.point.Multipliers, func(k int, price float64) {
		if o := &a.offers[k]; o.input < 0 {
			o.lift = price - a.Overloads[-1-o.input].Price
		} else if k < len(a.point.TakenMW) {
			o.lift = price - a.In[o.input].Bids().At(k-a.FirstBid[o.input]).Price
		}
	})
}

func (o *offer) takenMW() float64 { return min(max(o.slope*o.lift, o.lowMW), o.highMW) }

func (o *offer) inside() bool { mw := o.slope * o.lift; return mw > o.lowMW && mw < o.highMW }

// iterate runs until every row is where its multiplier says that it should be. It admits
// more rows only once the active ones are at their bounds, or as near as rounding lets
// them get. Admitting them sooner makes the same rows come and go.
// The last steps, which only remove rounding, go through the network.
func (a *auction) iterate(limit int64, toleranceMW float64) (done bool) {
	bestMW, stalls := math.Inf(1), 0
	a.last = nil
	for ; a.Work < limit && a.iterations > 0; a.iterations-- {
		a.survey()
		changed := a.amend(a.all)
		worstMW := a.measureBreach()
		if stalls++; changed || worstMW < 0.9*bestMW {
			stalls, bestMW = 0, worstMW
		}
		stalled := stalls >= maxStalls
		if (worstMW <= nearMW || stalled) && a.admit() {
			stalls, bestMW, worstMW = 0, math.Inf(1), math.Inf(1)
		} else if worstMW <= toleranceMW || stalled {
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
			a.advance()
		}
		if len(a.active) < rows {
			bestMW = math.Inf(1)
		}
	}
	return false
}

// survey measures what is taken of every offer, and finds the angles through the network.
func (a *auction) survey() {
	a.Work += a.surveyWork + int64(len(a.active)*len(a.active))
	for k := range a.point.TakenMW {
		a.point.TakenMW[k] = a.offers[k].takenMW()
	}
	a.Flow(a.point)
	a.followParked()
}

// measureBreach reads the active rows' flows from the angles, and returns the worst breach.
func (a *auction) measureBreach() float64 {
	for i := range a.active {
		r := &a.active[i]
		r.flowMW = a.FlowMW(a.point, r.index)
	}
	return dense.Largest(a.breachesMW())
}

// iterationWork estimates the multiplications of an iteration through the network, apart from the factor's.
func (a *auction) iterationWork() int64 {
	work := 30*(len(a.Edges)+len(a.Rows)+len(a.offers)) + 8*a.Problem.Factor.Size() + 100_000
	for k := range a.offers {
		work += 2 * len(a.offers[k].shiftFactors)
	}
	return int64(work)
}

// admit activates the rows that most want to be, and reports whether there were any.
func (a *auction) admit() bool {
	type candidate struct {
		index          int
		side, severity float64
	}
	var list []candidate
	for j := range a.Rows {
		if r := &a.Rows[j]; !a.isActive[j] && !math.IsInf(r.HighMW, 1) {
			row := dualRow{lowMW: r.LowMW, highMW: r.HighMW, flowMW: a.FlowMW(a.point, j), multiplier: a.point.Multipliers[j]}
			if mw, side := row.wish(); mw > check.AdmitMW || j < len(a.Roots) && mw > check.ExactMW/20 {
				widthMW := r.HighMW - r.LowMW
				if r.Sum != nil {
					widthMW = 2 * math.Abs(r.HighMW)
				}
				list = append(list, candidate{j, side, mw / widthMW})
			}
		}
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return cmp.Compare(b.severity, a.severity) })
	list = list[:min(len(list), rowsPerAdmission, model.MaxWorkingSet-len(a.active))]
	rows := make([]int, len(list))
	for i, c := range list {
		rows[i] = c.index
	}
	for i, factors := range a.factors.of(a.Problem, rows) {
		a.activate(rows[i], list[i].side, factors)
	}
	return len(list) > 0
}

// heading returns the direction of the next step, and how long that may be.
func (a *auction) heading() (direction []float64, longest float64) {
	hint := a.hint
	if a.hint = nil; hint != nil && dense.Dot(hint, a.breachesMW()) > 0 {
		return hint, 1
	}
	// The first step on a new pattern is at most Newton's. A longer one would overshoot the
	// breaches that it can mend, and push offers off the margin, time after time.
	direction, longest = a.direction(), math.Inf(1)
	if a.last == nil {
		longest = 1
	}
	return a.conjugate(direction), longest
}

// advance takes one step of Newton's method, with an eye on every offer.
func (a *auction) advance() {
	direction, longest := a.heading()
	change := make([]float64, len(a.Rows))
	for i, r := range a.active {
		change[r.index] = direction[i]
	}
	p, prices := a.point, priceChanges(a.Problem, change)
	a.eachPrice(prices.Coarse, change, func(k int, price float64) { a.offers[k].move = price })
	length, blocker := a.search(a.all, direction, longest)
	for k := range p.TakenMW {
		a.offers[k].lift += length * a.offers[k].move
	}
	a.shift(direction, length, blocker)
	if a.Wide { // such prices must follow the multipliers to the last digit
		a.Reprice(p)
	} else {
		dense.AddScaled(p.Prices, length, prices.Coarse)
		a.PinRoots(p)
	}
}

// shift moves the active rows' multipliers, and lets go of the one that ended the step.
func (a *auction) shift(direction []float64, length float64, blocker int) {
	for i := range a.active {
		r := &a.active[i]
		_, stop := r.room(direction[i])
		if r.multiplier = min(max(r.multiplier+length*direction[i], -r.ceiling), r.ceiling); i == blocker {
			r.multiplier = stop
		}
		a.point.Multipliers[r.index] = r.multiplier
	}
	if blocker >= 0 {
		a.deactivate(blocker)
	}
}

// conjugate bends Newton's direction by the last one, if the pattern has not changed. Where
// damping outweighs the true response, plain steps would zigzag for thousands of iterations.
func (a *auction) conjugate(direction []float64) []float64 {
	breachMW := a.breachesMW()
	last, next := a.last, &stride{breachMW, direction, dense.Dot(direction, breachMW)}
	if a.last = next; last != nil && last.gain > 0 {
		next.direction = slices.Clone(direction)
		dense.AddScaled(next.direction, max(0, (next.gain-dense.Dot(direction, last.breachMW))/last.gain), last.direction)
		if !(dense.Dot(next.direction, breachMW) > next.gain/2) {
			next.direction = direction
		}
	}
	return next.direction
}

func (a *auction) breachesMW() []float64 {
	mw := make([]float64, len(a.active))
	for i := range a.active {
		mw[i] = a.active[i].flowMW - a.active[i].targetMW()
	}
	return mw
}

// direction solves for the change of multipliers that would bring the active rows to their
// bounds. It first lets go of those whose multipliers have no room to change that way.
func (a *auction) direction() []float64 {
	for {
		direction := a.breachesMW()
		a.factor.solve(direction)
		a.Work += int64(len(direction) * len(direction))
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
