package admm

import (
	"errors"
	"fmt"
)

// A Solver is the coordinator's side of the optimisation. It holds only
// caches, so a new one can take over in the middle of an interval. One
// goroutine at a time may use it.
type Solver struct {
	network *network
	factors *shiftFactors
	// last holds the multipliers of the last update solved or found to follow.
	// They start the next solve, and may turn out to prove infeasibility.
	last map[rowKey]float64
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
func NewSolver() *Solver { return &Solver{} }

func (s *Solver) market(in []Input) (*market, error) {
	for i := range in {
		x := &in[i]
		if (x.StandIn == nil) == (x.Report == nil) || x.equivalent() == nil || x.equivalent().Region != x.Region ||
			i > 0 && x.Region <= in[i-1].Region {
			return nil, errInputs
		}
	}
	if s.network == nil || !s.network.describes(in) {
		n, err := newNetwork(in)
		if err != nil {
			return nil, err
		}
		s.network, s.factors = n, &shiftFactors{rows: map[rowKey]*shiftFactor{}}
	}
	return newMarket(s.network, in), nil
}

// Solve clears the market on the regions' reports. Its update passes Check with
// a wide margin, on any processor. The error is an *Infeasible if the reports
// prove that there is no dispatch, and a *Failure if they cannot be solved.
func (s *Solver) Solve(in []Input) (*Update, error) {
	m, err := s.market(in)
	if err != nil {
		return nil, err
	}
	if err := m.factorise(); err != nil {
		return nil, err
	}
	if proof := m.infeasible(s.last); proof != nil {
		s.last = nil
		return nil, proof
	}
	defer s.factors.trim(len(m.island))
	// Multipliers left by a runaway interval can be a worse start than none.
	var worst fault
	for _, warm := range []map[rowKey]float64{s.last, nil} {
		p := m.clear(warm, s.factors)
		u := m.update(p)
		if worst = m.fault(p); worst.excess <= issuedExcess && m.fits(u) {
			s.remember(m, p)
			return u, nil
		}
		if warm == nil {
			break
		}
	}
	s.last = nil
	return nil, &Failure{"the market could not be cleared accurately: " + worst.what, []int{in[worst.input].Region}}
}

func (s *Solver) remember(m *market, p *point) {
	s.last = map[rowKey]float64{}
	for j, multiplier := range p.multipliers {
		if multiplier != 0 {
			s.last[m.rows[j].key] = multiplier
		}
	}
}
