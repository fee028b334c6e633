package admm

import (
	"math"
	"time"
)

// The solver has no clock, so that a seed replays it and every replica gives up on the same
// inputs. It counts its work instead, and states that as the time that one ordinary core would
// take. The estimate is good to a factor of about two: see journal/bounded-solving.md.

// What each kind of work costs, in nanoseconds.
const (
	multiplicationNs = 0.7  // as market.work counts them
	blockedProductNs = 0.25 // in a product of matrices
	sparseEntryNs    = 2    // of a factor, in one solve
	reportNumberNs   = 8    // to read one number of a report, and check an update against it
	copiedBusNs      = 10_000
	steppedBusNs     = 1_500
	// Numbers with fine parts (stiff.go) make an auction and a sparse solve so many times slower.
	wideAuction, wideSolve = 3, 10
)

// A meter counts the work of a solver, and of the solver that it starts for a central solve.
type meter struct {
	spent time.Duration
	limit time.Duration // the reading at which the present call gives up
}

func newMeter() *meter { return &meter{limit: math.MaxInt64} }

// Worked is about how long all the solver's calls so far would have taken on one core. It
// depends only on what they were given.
func (s *Solver) Worked() time.Duration { return s.gauge().spent }

func (s *Solver) gauge() *meter {
	if s.meter == nil {
		s.meter = newMeter()
	}
	return s.meter
}

// allow lets the call that begins now use one part in so many of the time that is left.
func (s *Solver) allow(parts time.Duration) {
	g := s.gauge()
	if g.limit = math.MaxInt64; s.TimeLeft > 0 {
		g.limit = g.spent + s.TimeLeft/parts
	}
}

// cut gives the present call at most so much more work, if it has a limit at all.
func (g *meter) cut(more time.Duration) {
	if g.limit != math.MaxInt64 {
		g.limit = min(g.limit, g.spent+more)
	}
}

func (g *meter) add(count int64, eachNs float64) { g.spent += time.Duration(float64(count) * eachNs) }

func (g *meter) exhausted() bool { return g.spent >= g.limit }

// metered runs one try at clearing, with budgets that end it when the meter's limit is reached.
func (m *market) metered(isAuction bool, try func() *point) *point {
	eachNs := multiplicationNs
	if m.wide && isAuction {
		eachNs *= wideAuction
	}
	left, before := int64(min(float64(m.meter.limit-m.meter.spent)/eachNs, maxCentralWork)), m.work
	m.budget, m.auctionBudget = min(m.budget, left), min(m.auctionBudget, before+left)
	p := try()
	m.meter.add(m.work-before, eachNs)
	return p
}

// meterSolves counts some solves with the network's factor.
func (m *market) meterSolves(count int) {
	eachNs := float64(sparseEntryNs)
	if m.wide {
		eachNs *= wideSolve
	}
	m.meter.add(int64(count)*int64(m.factor.Size()+len(m.island)), eachNs)
}

// numbers is the size of the market.
func (m *market) numbers() int64 {
	count := 4 * len(m.edges)
	for j := range m.rows {
		count += 4 + len(m.rows[j].terms)
	}
	for i := range m.in {
		if r := m.in[i].Report; r != nil {
			count += (r.Bids.count() + len(r.Slopes)/2) * len(r.BaseMW)
		}
	}
	return int64(count)
}

// disclosedBuses counts the buses of the regions that have disclosed their data.
func (m *market) disclosedBuses() (count int64) {
	for _, in := range m.in {
		if in.Report != nil && in.Report.Disclosure != nil {
			count += int64(len(in.Report.Disclosure.Buses))
		}
	}
	return count
}
