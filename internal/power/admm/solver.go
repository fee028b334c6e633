package admm

import (
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
)

// A Solver is the coordinator's side of the optimisation. It holds only
// caches, so a new one can take over in the middle of an interval. One
// goroutine at a time may use it.
type Solver struct {
	// Overdue is for the caller to set while the interval is running out of time,
	// and to clear for the next. Solve then asks for disclosure without waiting for
	// the regions to take their steps, and Check agrees to such a request. Without
	// it, a region that answers slowly and never settles could use up the interval.
	// Time spent on rounds that the pool's minimum demands should not count.
	Overdue bool
	// TimeLeft is for the caller to set before each use. No call works for much longer than
	// that, by the count of Worked. If it is 0, only the fixed bounds on work apply.
	TimeLeft time.Duration
	// Penalties are the pool's. The caller sets them before each use.
	Penalties grid.Penalties
	// Contingencies are the pool's too. Without them the solver takes an update's pairs as given, which
	// is all that judging a proof needs.
	Contingencies grid.Contingencies

	screener secure.Screener
	suspects []suspect // of the last check
	screened uint64    // the interval of the pairs that it holds

	meter   *meter
	network *network
	factors *shiftFactors
	// last holds the multipliers of the last update solved or found to follow.
	// They start the next solve, and may turn out to prove infeasibility.
	last      map[rowKey]float64
	schedules *schedules
}

// A Failure says that some inputs could not be solved, and whose look wrong.
// That is a lead for an operator, not a proof.
type Failure struct {
	Cause    string
	Suspects []int // regions
}

func (f *Failure) Error() string { return fmt.Sprintf("%s (look at regions %v)", f.Cause, f.Suspects) }

var errInputs = errors.New("inputs must be ascending by region, each with its own equivalent and report, or its stand-in")

// NewSolver returns a solver with empty caches.
func NewSolver(p grid.Penalties) *Solver { return &Solver{Penalties: p, schedules: new(schedules)} }

// SolverUnder returns a solver with empty caches, for a pool that may have contingencies.
func SolverUnder(m grid.Market) *Solver {
	return &Solver{Penalties: m.Penalties, Contingencies: m.Contingencies, schedules: new(schedules)}
}

func (s *Solver) rules() grid.Market {
	return grid.Market{Penalties: s.Penalties, Contingencies: s.Contingencies}
}

func (s *Solver) market(in []Input) (*market, error) {
	if err := checkInputs(in); err != nil {
		return nil, err
	}
	if s.network == nil || !s.network.describes(in) {
		n, err := newNetwork(in)
		if err != nil {
			return nil, err
		}
		s.network, s.factors = n, newShiftFactors()
	}
	m := newMarket(s.network, in, s.Penalties)
	m.meter = s.gauge()
	m.meter.add(m.numbers(), reportNumberNs)
	return m, nil
}

// Solve returns the next update, which passes Check with a wide margin, on any
// processor. Ordinarily it clears the market on the regions' reports. If those
// lead nowhere, it asks the regions to disclose their data for
// a central solve: see fallback.go.
//
// The error is an *Infeasible if the reports prove that there is no dispatch,
// and an *Unfit if one region's disclosed figures are beyond the solver. It is
// a *Failure if the inputs cannot be solved and no one region is to blame.
func (s *Solver) Solve(in []Input) (*Update, error) {
	s.allow(1)
	m, err := s.market(in)
	if err != nil {
		return nil, err
	}
	if m.disclosed() {
		return s.solveCentrally(m)
	}
	s.allow(roundParts)
	u, err := s.withPairs(m, s.next)
	if _, failed := errors.AsType[*Failure](err); failed {
		return m.request(), nil
	}
	return u, err
}

// next returns the update that a market leads to, which may be the request for a central solve.
func (s *Solver) next(m *market) (*Update, error) {
	if proof := s.refute(m); proof != nil {
		return nil, proof
	}
	if s.givesWay(m) {
		return m.request(), nil
	}
	return s.clear(m)
}

// refute looks for a proof that the interval is infeasible.
func (s *Solver) refute(m *market) *Infeasible {
	if m.factorise() != nil {
		return nil
	}
	proof := m.infeasible(s.last)
	if proof != nil {
		s.last = nil
	}
	return proof
}

// solve returns a point that clears the market, unless it runs out of work.
func (m *market) solve(warm map[rowKey]float64, factors *shiftFactors) *point {
	if m.anyReport(hasBids) || m.firstSum() < len(m.rows) {
		return m.metered(true, func() *point { return m.auction(warm, factors) })
	}
	return m.metered(false, func() *point { return m.clear(warm, factors) })
}

// clear solves the market of the regions' models.
func (s *Solver) clear(m *market) (*Update, error) {
	if err := m.factorise(); err != nil {
		return nil, err
	}
	defer s.factors.trim(len(m.island))
	// Multipliers left by a runaway interval can be a worse start than none.
	var worst fault
	for _, warm := range []map[rowKey]float64{s.last, nil} {
		p := m.solve(warm, s.factors)
		if u := m.update(p); m.issuable(u, issuedExcess) {
			s.remember(m, p)
			return u, nil
		}
		if warm == nil {
			m.supply(p)
			worst = m.fault(p)
			break
		}
	}
	s.last = nil
	return nil, &Failure{"the market could not be cleared accurately: " + worst.what, []int{m.in[worst.input].Region}}
}

func (s *Solver) remember(m *market, p *point) {
	s.last = map[rowKey]float64{}
	for j, multiplier := range p.multipliers {
		if multiplier != 0 {
			s.last[m.rows[j].key] = multiplier
		}
	}
}
