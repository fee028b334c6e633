package admm

import (
	"bytes"

	"tieline.dev/tieline/internal/wire"
)

// The rounds have three stages, and each gives way to the next if it leads nowhere:
// bids, plain rounds, and a central solve (disclose.go). Each shows the replicas more
// than the last. So the leader gives way by an update that holds nothing but a
// request, and a witness countersigns that only if it would have asked too.

// giveWay returns the request that is due without any try at clearing, if one is.
// Counting the steps of the slowest region spares a pool that merely has a straggler.
func (s *Solver) giveWay(m *market) *Update {
	after := func(steps int) bool {
		return !m.anyReport(func(r *Report) bool { return r.Steps < steps }) && !m.idle()
	}
	switch {
	case s.Overdue || m.anyReport(discloses) || after(patientSteps):
		return m.request(true)
	case m.anyReport(hasBids) && after(biddingSteps):
		return m.request(false)
	}
	return nil
}

// request asks the regions to disclose their data, or else to go back to plain rounds.
func (m *market) request(disclose bool) *Update {
	if disclose {
		return m.cut(m.newPoint(), Signals{Eps: coldEps, Disclose: true})
	}
	return m.cut(m.newPoint(), Signals{Eps: warmEps, Plain: true})
}

// checkRequest judges a request. Whether one is called for can depend on a clock or on
// rounding, so one that seems not to be proves nothing.
func (s *Solver) checkRequest(m *market, u *Update) Verdict {
	disclose, bidding := u.Slices[0].Disclose, m.anyReport(hasBids)
	if !bytes.Equal(wire.Encode(u), wire.Encode(m.request(disclose))) || !disclose && (!bidding || m.anyReport(discloses)) {
		return Contradicts
	}
	// A witness may be overdue a little before the leader is, so it allows the milder request too.
	if due := s.giveWay(m); due != nil && (due.Slices[0].Disclose || !disclose) {
		return Follows
	}
	if disclose && bidding {
		return Doubtful // plain rounds come first
	}
	if m.factorise() != nil {
		return Follows
	}
	// A leader also asks when it cannot clear the market. The witness tries with
	// less work and more precision, so that it fails whenever an honest leader did. A
	// leader may spend an auction's whole budget on its first try, from the last multipliers.
	m.budget, m.auctionBudget = m.budget/2, m.auctionBudget/2
	if bidding && s.last != nil && !s.clearsEasily(m, s.last) || !s.clearsEasily(m, nil) {
		return Follows
	}
	return Doubtful
}

func (s *Solver) clearsEasily(m *market, warm map[rowKey]float64) bool {
	defer s.factors.trim(len(m.island))
	m.work = 0
	p := m.solve(warm, s.factors)
	return m.fault(p).excess <= issuedExcess/10.0 && (m.anyReport(hasBids) || m.work < m.budget) &&
		m.issuable(m.update(p), issuedExcess/2.0)
}
