package market

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A Problem is the coordinator's problem in one round: find a multiplier for
// each row such that, at the prices they imply, the regions' linear models keep
// every row within its bounds, and at a bound wherever its multiplier is not 0.
type Problem struct {
	*Network
	grid.Penalties
	Stiff        []bool // by region: it is sent fine parts; see stiff.go
	Wide         bool   // some region is
	In           []model.Input
	RelaxationMW float64
	// At a multiplier of ceiling, a row gives way, so that every market clears.
	// It rises only as fast as prices do: far above them, the linear models
	// would promise absurd outputs, and thousands of lines would bind.
	ceiling float64
	// Rows are each island's balance, then the ties, then each region's lines, and then the other sums.
	// A balance's multiplier is minus the price at the island's root, and any
	// other is a shadow price.
	Rows      []Row
	FirstLine []int          // each region's first row, and one past the last
	FirstBid  []int          // likewise among a point's takenMW
	Overloads []overload     // of the sums, whose rows come last; they follow the bids in takenMW
	groups    map[RowKey]int // each group's index in overloads
	Pairs     []model.Sum    // as given to AddSums, even those that have no row
	Central   bool           // it is a round of a central solve
	Breached  bool           // the answers break a pair that no region can see by itself: see Solver.missed
	// curtailShares and curtailedMW are by bus, and nil unless a held exchange gives way: see curtail.go.
	curtailShares, curtailedMW []float64
	Meter                      *Meter
	// Budget bounds the multiplications of one try at clearing it, and work sums those spent.
	Budget, Work  int64
	AuctionBudget int64 // for all tries at an auction together
	DirectWork    int64 // that an auction spends before it turns to easier markets; only pairs make those pay
}

type Row struct {
	Key           RowKey
	Input         int // the region that it comes from
	LowMW, HighMW float64
	ShiftMW       float64
	ratingMW      float64 // of a branch, without its relaxation
	HeldMW        float64 // the local flow that a line limit's bounds leave out
	Terms         []model.Term
	Start         int     // the bus that terms count from
	Ceiling       float64 // the market's, or the cap on a branch's shadow price if that is lower
	Sum           *sumRow // nil unless it is one
}

// A RowKey names a row from one round to the next. A balance has no branch,
// and goes by the ID of its root bus. A sum has its group for a branch.
type RowKey struct {
	Kind                          model.SumKind
	Region, Branch, Root, SumCase int
}

// CheckInputs sees that a list of inputs has the form that Input describes.
func CheckInputs(in []model.Input) error {
	for i := range in {
		x := &in[i]
		if (x.StandIn == nil) == (x.Report == nil) || x.Ward() == nil || x.Ward().Region != x.Region ||
			i > 0 && x.Region <= in[i-1].Region {
			return ErrInputs
		}
	}
	return nil
}

// New lays out the market of some inputs, on a network of its own.
func New(in []model.Input, penalties grid.Penalties) (*Problem, error) {
	if err := CheckInputs(in); err != nil {
		return nil, err
	}
	n, err := NewNetwork(in)
	if err != nil {
		return nil, err
	}
	return On(n, in, penalties), nil
}

// On lays out the market of checked inputs, on a network that describes them.
func On(n *Network, in []model.Input, penalties grid.Penalties) *Problem {
	m := &Problem{Network: n, Penalties: penalties, In: in, Meter: NewMeter(), Budget: min(roundWorkPerBus*int64(max(len(n.Island), leastBuses)), MaxDualWork)}
	if m.Stiff = n.breakers; m.Disclosed() || slices.ContainsFunc(in, model.Input.Huge) {
		m.Stiff = slices.Repeat([]bool{true}, len(in))
	}
	m.Wide = slices.Contains(m.Stiff, true)
	m.FirstBid = make([]int, len(in)+1)
	steps := 0
	for i := range in {
		m.FirstBid[i+1] = m.FirstBid[i] + in[i].Bids().Count()
		if s := in[i].StandIn; s != nil {
			steps = max(steps, s.NeededSteps())
		}
	}
	if len(in) > 0 {
		m.RelaxationMW = model.SteppedRelaxationMW(in[0].Interval, steps)
	}
	m.ceiling = min(max(model.ProbePrice, ceilingStep*m.echo(func(r *model.Report) float64 { return r.LargestMultiplier })), model.MaxMultiplier)
	m.Rows = make([]Row, 0, len(n.Roots)+len(n.Ties)+8*len(in))
	for _, root := range n.Roots {
		bound := model.IslandRelaxationMW(m.RelaxationMW)
		r := Row{Key: RowKey{Root: n.BusID(root)}, Input: n.Owner(root), LowMW: -bound, HighMW: bound, Ceiling: m.ceiling}
		m.Rows = append(m.Rows, r)
	}
	ceiling := m.ceiling
	if m.LinePriceCap > 0 {
		ceiling = min(ceiling, m.LinePriceCap)
	}
	for i := range n.Ties {
		t := &n.Ties[i]
		ratingMW := tieRating(in, t).LimitMW
		bound := model.BoundMW(ratingMW, model.BranchRelaxationMW(t.ID, m.RelaxationMW))
		m.Rows = append(m.Rows, Row{Key: RowKey{Branch: t.ID}, Input: t.Ends[0].Input, LowMW: -bound, HighMW: bound,
			ratingMW: ratingMW, ShiftMW: t.ShiftMW, Terms: t.Terms, Ceiling: ceiling})
	}
	for i := range in {
		m.FirstLine = append(m.FirstLine, len(m.Rows))
		for _, l := range in[i].Limits() {
			key, giveMW := RowKey{Region: in[i].Region, Branch: l.Branch}, model.BranchRelaxationMW(l.Branch, m.RelaxationMW)
			m.Rows = append(m.Rows, Row{Key: key, Input: i, LowMW: l.LowMW - giveMW, HighMW: l.HighMW + giveMW,
				ratingMW: l.RatingMW(), HeldMW: l.HeldMW(), Terms: l.Terms, Start: n.Start[i], Ceiling: ceiling})
		}
	}
	m.FirstLine = append(m.FirstLine, len(m.Rows))
	// Hundreds of lines may bind inside regions that have few boundary buses.
	m.AuctionBudget = min(auctionBudgets*roundWorkPerBus*int64(max(len(n.Island)+len(m.Rows), leastBuses)), maxAuctionWork)
	m.DirectWork = math.MaxInt64 / 2
	m.addInterfaces()
	m.curtail()
	return m
}

// Buses returns region i's part of a list by bus.
func (m *Problem) Buses(list []float64, i int) []float64 { return list[m.Start[i]:m.Start[i+1]] }

// Taken returns region i's part of a list by bid.
func (m *Problem) Taken(list []float64, i int) []float64 { return list[m.FirstBid[i]:m.FirstBid[i+1]] }

// Lines returns region i's part of a list by row.
func (m *Problem) Lines(list []float64, i int) []float64 {
	return list[m.FirstLine[i]:m.FirstLine[i+1]]
}

func KeyOfWeight(w model.Weight) RowKey { return RowKey{w.Kind, w.Region, w.Branch, w.Bus, w.Case} }

var ErrInputs = errors.New("inputs must be ascending by region, each with its own equivalent and report, or its stand-in")

func KeyOfSum(s *model.Sum) RowKey { return RowKey{Kind: s.Kind, Branch: s.Group, SumCase: s.Case} }
