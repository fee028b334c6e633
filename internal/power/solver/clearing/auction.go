package clearing

import (
	"math"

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
// or row that comes or goes (factor.go).
//
// Rounding in that factor can only slow the auction down, since flows are measured
// afresh in each survey. The result is checked like any other update. Most steps are taken between
// surveys (sprint.go), and on easier markets (soften.go).
type auction struct {
	// Its factor is that of the active rows' response to their multipliers: the sum, over the
	// marginal offers, of slope times column times column', with damping on the diagonal.
	*workspace
	pricer
	point   *market.Point
	factors *ShiftFactors
	offers  []offer // the bids, in the order of the point's takenMW, and then all slopes

	all           []*offer // that are in no plant
	awake         []*offer // those that do not rest; see rest.go
	allColumns    []column
	listed        []*offer  // the shortlist, which has every marginal offer; see sprint.go
	columns       []*column // of the shortlist
	watchedOffers int       // how many of the nearest a sprint begins by watching
	movers        []ramp    // scratch for search
	bends         []float64 // likewise
	surveyWork    int64
	radius        float64 // how far a sprint may move prices without a look at the other offers

	islands []*island // by balance, or nil for one that is not cleared apart

	fleet
	brinks []brink // for a barrier

	active   []activeRow // in the order of factor
	left     []activeRow // those that a sprint has moved and let go, since it last caught up
	keys     []int       // by group: see group.go
	sums     []groupSum  // scratch for groupRoom
	isActive []bool      // by the market's row
	sorted   []float64   // scratch for byRow
	damping  float64

	// A row stays out unless it is breached by admitMW, and a breach under noiseMW may be only rounding. Both fall in polish.
	admitMW, noiseMW float64
	clearedToMW      float64 // the worst breach, if nothing has changed since the last iterations ended; otherwise infinite
	exact            bool    // lifts are measured with all their digits, which the first pass does without

	last       *stride   // nil unless the pattern is the same as then
	softened   bool      // it has turned to easier markets
	trueSlopes []float64 // by bid, once it has
	centreMW   []float64 // by bid: what the present one lies about
	restarted  bool      // it has taken over from a barrier
	predicting bool      // the step at hand is that of predict, which no single offer may end
	coasting   bool      // the step at hand takes a freeDirection
	coasted    bool      // the last did, and went far
	iterations int       // how many more it may take
	// A sprint's guesses can undo its progress. Once it has used up its steps, the auction goes on without.
	sprintSteps int
}

// A stride is what conjugate gradients remember of an iteration, by active row.
type stride struct {
	breachMW, direction []float64
	gain                float64
}

// A pricer works out offers' prices.
type pricer struct {
	problem     *market.Problem
	placings    []*placing // by input
	meanFactors int        // how many shift factors an offer has
}

// mayWork reports whether the market's work is under a limit, and its point still wanted.
func (a *auction) mayWork(limit int64) bool {
	return a.problem.Work < limit && !a.problem.Meter.Abandoned()
}

// A quote has the buses' prices, the rows' multipliers, and the Net of those.
type quote struct{ prices, multipliers, net []float64 }

func quoteAt(m *market.Problem, p *market.Point) quote {
	return quote{p.Prices, p.Multipliers, m.Net(p.Multipliers)}
}

// quoteOf works out the one that follows from some multipliers.
func quoteOf(m *market.Problem, multipliers []float64) quote {
	net := m.Net(multipliers)
	return quote{priceChanges(m, multipliers, net).Coarse, multipliers, net}
}

// eachPrice calls do with each offer's price. The calls run side by side.
// skip is nil if the prices must be rounded as a witness's are.
func (a *auction) eachPrice(q quote, skip func(*offer) bool, do func(k int, price float64)) {
	a.priceSome(len(a.offers), func(k int) *offer { return &a.offers[k] }, q, skip, do)
}

// priceSome is eachPrice for a list of so many offers.
func (a *pricer) priceSome(count int, at func(k int) *offer, q quote, skip func(*offer) bool, do func(k int, price float64)) {
	prices, multipliers, net := q.prices, q.multipliers, q.net
	inMesh := make([][]float64, len(a.problem.In))
	if skip != nil {
		inMesh = a.meshPrices(prices, net)
	}
	dense.InRuns(count, offerNs+a.meanFactors/2, func(from, to int) {
		var x, last []float64
		input, price := -1, 0.0
		for k := from; k < to; k++ {
			o := at(k)
			if skip != nil && skip(o) {
				continue
			}
			switch own := o.index - a.problem.FirstBid[o.input]; {
			case o.link != nil:
				price = o.link.Earns(prices, net, multipliers)
			case inMesh[o.input] != nil && own < a.placings[o.input].placed():
				price = inMesh[o.input][a.placings[o.input].Buses[own]]
			case !dense.SameList(o.shiftFactors, last):
				if o.input != input {
					input, x = o.input, model.Offered(x[:0], a.problem.Buses(prices, o.input), a.problem.Lines(net, o.input))
				}
				price = dense.Dot(o.shiftFactors, x[len(x)-len(o.shiftFactors):])
			}
			last = o.shiftFactors
			do(k, price+o.uses.Earns(multipliers))
		}
	})
}

func (a *auction) measureLifts() {
	a.clearedToMW = math.Inf(1)
	for _, x := range a.islands {
		if x != nil {
			x.levels = 0
		}
	}
	a.wakeAll()
	a.reportPlants()
	defer a.unsettle()
	a.problem.Reprice(a.point)
	if !a.exact {
		a.eachPrice(quoteAt(a.problem, a.point), nil, func(k int, price float64) {
			if o := &a.offers[k]; k < a.bids() {
				o.lift = price - o.price
			}
		})
		eachPlant(a.plants, (*plant).chargeRooms)
		return
	}
	for k, lift := range a.problem.Lifts(a.point) {
		a.offers[k].lift = lift
	}
}

// bids is how many of the offers are bids.
func (a *auction) bids() int { return a.problem.BidCount() }

// iterationWork estimates the multiplications of an iteration through the network, apart from the factor's.
func iterationWork(m *market.Problem, offers []offer) int64 {
	work := 30*(len(m.Edges)+len(m.Rows)+len(offers)) + 8*m.Factor.Size() + 100_000
	for k := range offers {
		work += 2 * len(offers[k].shiftFactors)
	}
	return int64(work)
}

func (a *auction) breachesMW() []float64 {
	mw := make([]float64, len(a.active))
	for i := range a.active {
		mw[i] = a.active[i].flowMW - a.active[i].targetMW()
	}
	return mw
}
