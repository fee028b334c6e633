package coordinator

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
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
	// RoundsLeft is how long it is until Overdue will be set, if the caller knows. A large round may work until then.
	RoundsLeft time.Duration
	// Penalties are the pool's. The caller sets them before each use.
	Penalties grid.Penalties
	// Contingencies are the pool's too. Without them the solver takes an update's pairs as given, which
	// is all that judging a proof needs.
	Contingencies grid.Contingencies

	advisory bool // see Offshoot

	atlas    *contingency.Atlas // the screener's, or nil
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

	abandoned atomic.Bool
}

// NewSolver returns a solver with empty caches.
func NewSolver(p grid.Penalties) *Solver { return SolverUnder(grid.Market{Penalties: p}) }

// SolverUnder returns a solver with empty caches, for a pool that may have contingencies.
func SolverUnder(m grid.Market) *Solver {
	return solverSharing(m, new(schedules), new(contingency.Atlas))
}

func solverSharing(m grid.Market, solved *schedules, atlas *contingency.Atlas) *Solver {
	return &Solver{Penalties: m.Penalties, Contingencies: m.Contingencies, schedules: solved, atlas: atlas, screener: contingency.Screener{Atlas: atlas}}
}

// Trial returns a solver that can run beside s, with caches of its own. The two share only their atlas and their central
// solves. So a witness that has tried the leader's solve does not make it again to check the result.
func (s *Solver) Trial(m grid.Market) *Solver {
	trial := solverSharing(m, s.schedules, s.atlas)
	trial.advisory = s.advisory
	return trial
}

// StartFrom gives a trial the multipliers that another solver, which must be idle, would start from.
func (s *Solver) StartFrom(other *Solver) { s.last = other.last }

// ErrAbandoned ends the solve of a solver that has been abandoned.
var ErrAbandoned = errors.New("the solve is no longer wanted")

// Abandon ends a trial's solve of an ordinary round, as if its time were up. Any goroutine may call it.
// A central solve goes on, since its result is shared.
func (s *Solver) Abandon() { s.abandoned.Store(true) }

// suspect notes a pair that a check has found wrong. Those that are further off come first.
type suspect struct {
	contingency.Name
	regions [2]int // as the round states them; zero if it does not
	off     float64
}

func (s *Solver) rules() grid.Market {
	return grid.Market{Penalties: s.Penalties, Contingencies: s.Contingencies}
}

// networkOf checks some inputs, and returns their network.
func (s *Solver) networkOf(in []model.Input) (*market.Network, error) {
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
	return s.network, nil
}

func (s *Solver) market(in []model.Input) (*market.Problem, error) {
	n, err := s.networkOf(in)
	if err != nil {
		return nil, err
	}
	m := market.On(n, in, s.Penalties)
	m.Meter = s.gauge()
	m.Meter.Add(numbers(m), market.ReportNumberNs)
	return m, nil
}

// withInputs returns a market on the same network and meter.
func withInputs(m *market.Problem, in []model.Input) *market.Problem {
	other := market.On(m.Network, in, m.Penalties)
	other.Meter = m.Meter
	return other
}

// Worked is about how long all the solver's calls so far would have taken on one core. It
// depends only on what they were given.
func (s *Solver) Worked() time.Duration { return s.gauge().Spent }

func (s *Solver) gauge() *market.Meter {
	if s.meter == nil {
		s.meter = market.NewMeter()
	}
	return s.meter
}

// allow lets the call that begins now work for so long, unless the caller has set no TimeLeft.
func (s *Solver) allow(work time.Duration) {
	g := s.gauge()
	g.Limit, g.Unwanted = math.MaxInt64, nil
	if s.TimeLeft > 0 {
		g.Limit = g.Spent + work
	}
}

// roundTime is how long an ordinary round may work.
func (s *Solver) roundTime(m *market.Problem) time.Duration {
	lines := 0
	for i := range m.In {
		lines += len(m.In[i].Lines)
	}
	bySize := max(time.Duration(len(m.Island))*roundBusTime, time.Duration(lines)*roundLineTime)
	return min(max(s.TimeLeft/roundParts, bySize), max(s.TimeLeft/largeRoundParts, s.RoundsLeft))
}
