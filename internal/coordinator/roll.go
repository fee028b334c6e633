package coordinator

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

// A roll is one wait for all agents: for their shares, or their reports.
type roll struct {
	heard             []bool
	count             int
	firstAt, quorumAt time.Duration
	closed            bool
	closedAt          time.Duration
}

func (l *roll) has(position int) bool { return l.heard != nil && l.heard[position] }

// shortGrace gives the last third as long as the first two took to come in.
func (l *roll) shortGrace() time.Duration {
	return max(protocol.ShortGrace, min(l.quorumAt-l.firstAt, protocol.LongGrace))
}

func (r *Replica) answerRoll(l *roll, s *seat) {
	if l.has(s.position) {
		return
	}
	if l.heard == nil {
		l.heard, l.firstAt = make([]bool, len(r.interval.seats)), r.clock
	}
	l.heard[s.position] = true
	if l.count++; l.count == r.interval.roster.Quorum() {
		l.quorumAt = r.clock
	}
	if l.count < r.interval.roster.Quorum() || r.since(l.quorumAt) <= l.shortGrace() {
		s.keepingUp = true
	}
}

// closeRoll reports whether a wait is over: a quorum has answered, and so has
// every agent that has been keeping up, or its grace has run out. A known
// straggler is not waited for at all.
//
// The grace is long while that costs nothing, because a lie is caught in its
// own round only if the witness waits for the victim's header.
func (r *Replica) closeRoll(l *roll, rd *round) bool {
	it := r.interval
	if l.closed || l.count < it.roster.Quorum() {
		return l.closed
	}
	awaited := func(s *seat) bool {
		return s.keepingUp && !l.has(s.position) && !(rd.body != nil && rd.body.Absent(s.position)) && !r.isBarred(s)
	}
	grace := l.shortGrace()
	if it.graceLost < protocol.GraceBudget {
		grace = max(protocol.LongGrace, min(2*(l.quorumAt-l.firstAt), protocol.ShutOutAfter))
	}
	if slices.ContainsFunc(it.seats, awaited) {
		if r.since(l.quorumAt) < grace {
			return false
		}
		it.graceLost += grace
		for _, s := range it.seats {
			s.keepingUp = s.keepingUp && !awaited(s)
		}
	}
	l.closed, l.closedAt = true, r.clock
	return true
}
