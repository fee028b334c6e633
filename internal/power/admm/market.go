package admm

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A market is the coordinator's problem in one round: find a multiplier for
// each row such that, at the prices they imply, the regions' linear models keep
// every row within its bounds, and at a bound wherever its multiplier is not 0.
type market struct {
	*network
	grid.Penalties
	stiff   []bool // by region: it is sent fine parts; see stiff.go
	wide    bool   // some region is
	in      []Input
	slackMW float64
	// At a multiplier of ceiling, a row gives way, so that every market clears.
	// It rises only as fast as prices do: far above them, the linear models
	// would promise absurd outputs, and thousands of lines would bind.
	ceiling float64
	// rows are each island's balance, then the ties, then each region's lines, and then the other sums.
	// A balance's multiplier is minus the price at the island's root, and any
	// other is a shadow price.
	rows      []row
	firstLine []int          // each region's first row, and one past the last
	firstBid  []int          // likewise among a point's takenMW
	overloads []overload     // of the sums, whose rows come last; they follow the bids in takenMW
	groups    map[rowKey]int // each group's position in overloads
	pairs     []Sum          // as given to addSums, even those that have no row
	central   bool           // it is a round of a central solve
	breached  bool           // the answers break a pair that no region can see by itself: see Solver.missed
	// curtailShares and curtailedMW are by bus, and nil unless a held exchange gives way: see curtail.go.
	curtailShares, curtailedMW []float64
	meter                      *meter
	// budget bounds the multiplications of one try at clearing it, and work sums those spent.
	budget, work  int64
	auctionBudget int64 // for all tries at an auction together
	directWork    int64 // that an auction spends before it turns to easier markets; only pairs make those pay
}

type row struct {
	key           rowKey
	input         int // the region that it comes from
	lowMW, highMW float64
	shiftMW       float64
	ratingMW      float64 // of a branch, without its slack
	heldMW        float64 // the local flow that a guard's bounds leave out
	terms         []Term
	start         int     // the bus that terms count from
	ceiling       float64 // the market's, or the cap on a branch's shadow price if that is lower
	sum           *sumRow // nil unless it is one
}

// A rowKey names a row from one round to the next. A balance has no branch,
// and goes by the ID of its root bus. A sum has its group for a branch.
type rowKey struct {
	kind                          SumKind
	region, branch, root, sumCase int
}

// checkInputs sees that a list of inputs has the form that Input describes.
func checkInputs(in []Input) error {
	for i := range in {
		x := &in[i]
		if (x.StandIn == nil) == (x.Report == nil) || x.equivalent() == nil || x.equivalent().Region != x.Region ||
			i > 0 && x.Region <= in[i-1].Region {
			return errInputs
		}
	}
	return nil
}

// marketOf lays out the market of some inputs, on a network of its own.
func marketOf(in []Input, penalties grid.Penalties) (*market, error) {
	if err := checkInputs(in); err != nil {
		return nil, err
	}
	n, err := newNetwork(in)
	if err != nil {
		return nil, err
	}
	return newMarket(n, in, penalties), nil
}

// newMarket lays out the market of checked inputs, on a network that describes them.
func newMarket(n *network, in []Input, penalties grid.Penalties) *market {
	m := &market{network: n, Penalties: penalties, in: in, meter: newMeter(), budget: min(roundWorkPerBus*int64(max(len(n.island), leastBuses)), maxDualWork)}
	if m.stiff = n.breakers; m.disclosed() || slices.ContainsFunc(in, Input.huge) {
		m.stiff = slices.Repeat([]bool{true}, len(in))
	}
	m.wide = slices.Contains(m.stiff, true)
	m.firstBid = make([]int, len(in)+1)
	steps := 0
	for i := range in {
		m.firstBid[i+1] = m.firstBid[i] + in[i].bids().count()
		if s := in[i].StandIn; s != nil {
			steps = max(steps, s.neededSteps())
		}
	}
	if len(in) > 0 {
		m.slackMW = steppedSlackMW(in[0].Interval, steps)
	}
	m.ceiling = min(max(probePrice, ceilingStep*m.echo(func(r *Report) float64 { return r.Peak })), maxMultiplier)
	m.rows = make([]row, 0, len(n.roots)+len(n.ties)+8*len(in))
	for _, root := range n.roots {
		bound := islandSlackMW(m.slackMW)
		r := row{key: rowKey{root: n.busID(root)}, input: n.owner(root), lowMW: -bound, highMW: bound, ceiling: m.ceiling}
		m.rows = append(m.rows, r)
	}
	ceiling := m.ceiling
	if m.LinePriceCap > 0 {
		ceiling = min(ceiling, m.LinePriceCap)
	}
	for i := range n.ties {
		t := &n.ties[i]
		ratingMW := tieRating(in, t).LimitMW
		bound := boundMW(ratingMW, branchSlackMW(t.ID, m.slackMW))
		m.rows = append(m.rows, row{key: rowKey{branch: t.ID}, input: t.ends[0].input, lowMW: -bound, highMW: bound,
			ratingMW: ratingMW, shiftMW: t.ShiftMW, terms: t.terms, ceiling: ceiling})
	}
	for i := range in {
		m.firstLine = append(m.firstLine, len(m.rows))
		for _, l := range in[i].lines() {
			key, giveMW := rowKey{region: in[i].Region, branch: l.Branch}, branchSlackMW(l.Branch, m.slackMW)
			m.rows = append(m.rows, row{key: key, input: i, lowMW: l.LowMW - giveMW, highMW: l.HighMW + giveMW,
				ratingMW: l.ratingMW(), heldMW: l.heldMW(), terms: l.Terms, start: n.start[i], ceiling: ceiling})
		}
	}
	m.firstLine = append(m.firstLine, len(m.rows))
	// Hundreds of lines may bind inside regions that have few boundary buses.
	m.auctionBudget = min(auctionBudgets*roundWorkPerBus*int64(max(len(n.island)+len(m.rows), leastBuses)), maxAuctionWork)
	m.directWork = math.MaxInt64 / 2
	m.addInterfaces()
	m.curtail()
	return m
}

func (in *Input) lines() []Limit {
	if in.StandIn != nil {
		return in.StandIn.Guards
	}
	return in.Report.Watched
}

func (in *Input) slopes() [][]float64 {
	if in.StandIn != nil {
		return nil
	}
	return in.Report.Slopes
}

// buses returns region i's part of a list by bus.
func (m *market) buses(list []float64, i int) []float64 { return list[m.start[i]:m.start[i+1]] }

// taken returns region i's part of a list by bid.
func (m *market) taken(list []float64, i int) []float64 { return list[m.firstBid[i]:m.firstBid[i+1]] }

// lines returns region i's part of a list by row.
func (m *market) lines(list []float64, i int) []float64 { return list[m.firstLine[i]:m.firstLine[i+1]] }
