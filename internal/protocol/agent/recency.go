package agent

import "tieline.dev/tieline/internal/protocol/message"

// A recency is the agent's last question whether it has missed an outcome.
type recency struct {
	nonce  uint64
	newest map[int]uint64 // each replica's answer
}

// AskRecency puts that question to the replicas, with a nonce that has just been drawn. It voids any earlier one.
func (a *Agent) AskRecency(nonce uint64) {
	a.line.recency = &recency{nonce, map[int]uint64{}}
	a.line.broadcast(&message.Recency{Nonce: nonce})
}

func (a *Agent) onRecency(replica int, m *message.Recency) {
	if r := a.line.recency; r != nil && r.nonce == m.Nonce {
		r.newest[replica] = m.Newest
	}
}

// IsRecent reports whether the agent is known to hold every outcome that was committed before it last asked.
// One of any majority is correct, and has answered after a probe.
func (a *Agent) IsRecent() bool {
	if a.line.recency == nil {
		return false
	}
	roster, covered := a.pool.Current(), 0
	for _, m := range roster.Replicas {
		if newest, answered := a.line.recency.newest[m.Party.ID]; answered && newest <= max(a.latest().Last(), a.notices.Last()) {
			covered++
		}
	}
	return covered >= roster.Majority()
}
