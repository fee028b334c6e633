package admm

import (
	"errors"
)

// An interval has one clock, which counts steps. Every update states the step, and every answer
// echoes it. It moves on when all have answered the present step and some answer cannot end the
// interval, or all together break a sum. So a step lasts for at most one slow answer, and neither
// a straggler, nor a leader that uses old reports, nor a pool that only repeats rounds makes the
// clock run faster.
//
// The clock takes an interval through three stages, and never back: plain rounds, bids from
// bidStep, and a central solve at centralStep (disclose.go). The leader asks for that by an update
// that holds nothing but the request, and a witness countersigns it only if it would have asked too.
// A warm pool that bids starts at bidStep, so it has ten steps of bids, the request and the schedule.

// step returns the step of the update that follows from this market.
func (m *market) step() int {
	step := int(m.echo(func(r *Report) float64 { return float64(r.Steps) }))
	behind := m.anyReport(func(r *Report) bool { return r.Steps < step })
	if !behind && (m.breached || m.anyReport(func(r *Report) bool { return !r.Settled() || !r.Closing })) {
		step++
	}
	return min(step, centralStep)
}

// givesWay reports whether the request is due without any try at clearing.
func (s *Solver) givesWay(m *market) bool {
	return s.Overdue || m.anyReport(discloses) || m.step() == centralStep
}

// Due reports whether Solve would ask for the central solve without any try at clearing.
func (s *Solver) Due(in []Input) bool {
	m, err := s.market(in)
	return err == nil && s.givesWay(m)
}

// request asks the regions to disclose their data.
func (m *market) request() *Update {
	return m.cut(m.newPoint(), Signals{Eps: coldEps, Disclose: true})
}

// checkRequest judges a request. Whether one is called for can depend on a clock or on
// rounding, so one that seems not to be proves nothing.
func (s *Solver) checkRequest(plain *market) Verdict {
	s.allow(2 * roundParts) // so that it runs out whenever an honest leader did
	_, err := s.withPairs(plain, func(m *market) (*Update, error) {
		if u := s.clearWarily(m); u != nil {
			return u, nil
		}
		return nil, errCalledFor
	})
	if err != nil {
		return Follows
	}
	return Doubtful
}

var errCalledFor = errors.New("a central solve is called for")

// clearWarily returns nil unless an honest leader would have cleared the market.
func (s *Solver) clearWarily(m *market) *Update {
	if s.givesWay(m) || m.factorise() != nil {
		return nil
	}
	// A leader also asks when it cannot clear the market. The witness tries with
	// less work and more precision, so that it fails whenever an honest leader did. A
	// leader may spend an auction's whole budget on its first try, from the last multipliers.
	m.budget, m.auctionBudget = m.budget/2, m.auctionBudget/2
	if m.anyReport(hasBids) && s.last != nil && s.clearEasily(m, s.last) == nil {
		return nil
	}
	return s.clearEasily(m, nil)
}

func (s *Solver) clearEasily(m *market, warm map[rowKey]float64) *Update {
	defer s.factors.trim(len(m.island))
	m.work = 0
	p := m.solve(warm, s.factors)
	// The margin is for rounding on another processor. Within it a leader can have the data for
	// the asking, and beyond it an honest leader only loses its turn, so it is narrow.
	if !(m.fault(p).excess <= issuedExcess/2.0) || !m.anyReport(hasBids) && m.work >= m.budget {
		return nil
	}
	if u := m.update(p); m.issuable(u, issuedExcess/2.0) {
		return u
	}
	return nil
}

// BidSteps is how many steps an interval has taken since bids were due. The eleventh asks for the central solve.
func (s Signals) BidSteps() int { return s.Step - bidStep }

// SkipsPlainRounds reports whether a report turns to bids sooner than a pool that has chosen plain rounds allows.
func (r *Report) SkipsPlainRounds() bool {
	opening := r.Residuals == nil
	return opening && r.Steps > 0 || r.Bids != nil && r.Steps < bidStep
}
