package coordinator

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/clearing"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A Solver is the coordinator's side of the optimisation. It holds only
// caches, so a new one can take over in the middle of an interval. One
// goroutine at a time may use it.
type Solver struct {
	// Overdue is for the caller to set while the interval is running out of time,
	// and to clear for the next. Solve then asks for disclosure without waiting for
	// the regions to take their steps, and Check agrees to such a request. Without
	// it, a region that answers slowly and never converges could use up the interval.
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

	screener contingency.Screener
	suspects []suspect // of the last check
	screened uint64    // the interval of the pairs that it holds

	meter   *market.Meter
	network *market.Network
	factors *clearing.ShiftFactors
	// last holds the multipliers of the last update solved or found to follow.
	// They start the next solve, and may turn out to prove infeasibility.
	last      map[market.RowKey]float64
	schedules *schedules
}

// NewSolver returns a solver with empty caches.
func NewSolver(p grid.Penalties) *Solver { return &Solver{Penalties: p, schedules: new(schedules)} }

// SolverUnder returns a solver with empty caches, for a pool that may have contingencies.
func SolverUnder(m grid.Market) *Solver {
	return &Solver{Penalties: m.Penalties, Contingencies: m.Contingencies, schedules: new(schedules)}
}

func (s *Solver) rules() grid.Market {
	return grid.Market{Penalties: s.Penalties, Contingencies: s.Contingencies}
}

func (s *Solver) market(in []model.Input) (*market.Problem, error) {
	if err := market.CheckInputs(in); err != nil {
		return nil, err
	}
	if s.network == nil || !s.network.Describes(in) {
		n, err := market.NewNetwork(in)
		if err != nil {
			return nil, err
		}
		s.network, s.factors = n, clearing.NewShiftFactors()
	}
	m := market.On(s.network, in, s.Penalties)
	m.Meter = s.gauge()
	m.Meter.Add(numbers(m), market.ReportNumberNs)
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
func (s *Solver) Solve(in []model.Input) (*model.Update, error) {
	s.allow(1)
	m, err := s.market(in)
	if err != nil {
		return nil, err
	}
	if m.Disclosed() {
		return s.solveCentrally(m)
	}
	s.allow(roundParts)
	u, err := s.withPairs(m, s.next)
	if _, failed := errors.AsType[*model.Failure](err); failed {
		return clearing.Request(m), nil
	}
	return u, err
}

// next returns the update that a market leads to, which may be the request for a central solve.
func (s *Solver) next(m *market.Problem) (*model.Update, error) {
	if proof := s.refute(m); proof != nil {
		return nil, proof
	}
	if s.givesWay(m) {
		return clearing.Request(m), nil
	}
	return s.clear(m)
}

// refute looks for a proof that the interval is infeasible.
func (s *Solver) refute(m *market.Problem) *model.Infeasible {
	if m.Factorise() != nil {
		return nil
	}
	proof := check.FindInfeasible(m, s.last)
	if proof != nil {
		s.last = nil
	}
	return proof
}

// clear solves the market of the regions' models.
func (s *Solver) clear(m *market.Problem) (*model.Update, error) {
	if err := m.Factorise(); err != nil {
		return nil, err
	}
	defer s.factors.Trim(len(m.Island))
	// Multipliers left by a runaway interval can be a worse start than none.
	var worst check.Fault
	for _, warm := range []map[market.RowKey]float64{s.last, nil} {
		p := clearing.Solve(m, warm, s.factors)
		if u := clearing.Update(m, p); check.Issuable(m, u, check.IssuedExcess) {
			s.remember(m, p)
			return u, nil
		}
		if warm == nil {
			m.Supply(p)
			worst = check.WorstFault(m, p)
			break
		}
	}
	s.last = nil
	return nil, &model.Failure{Cause: "the market could not be cleared accurately: " + worst.What, Suspects: []int{m.In[worst.Input].Region}}
}

func (s *Solver) remember(m *market.Problem, p *market.Point) {
	s.last = map[market.RowKey]float64{}
	for j, multiplier := range p.Multipliers {
		if multiplier != 0 {
			s.last[m.Rows[j].Key] = multiplier
		}
	}
}
