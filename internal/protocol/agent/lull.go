package agent

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// An earlier run may have sealed the open interval with inputs that its vault never got. But a seal needs a nonce,
// which only the answer to a certified round has, and a certificate needs a quorum of the agents. So there is no such
// seal if a quorum have signed no round since that run ended. One of a majority of the replicas says so truly.

// A doubt is a question that a majority of the replicas have yet to answer.
type doubt struct {
	asked    message.Lull
	answered [pool.MaxReplicas + 1]bool
	repeat   timer.Timer
}

// Doubt begins to find out whether an earlier run may have sealed the oldest interval with no outcome, which it returns.
// It is for a pool on demand, once the agent has rejoined.
func (a *Agent) Doubt() uint64 {
	a.doubt = &doubt{asked: message.Lull{Interval: a.inbox.number, Nonce: pool.RandomNumber(a.cfg.Random)}}
	return a.inbox.number
}

// Doubts reports whether that question is still open.
func (a *Agent) Doubts() bool { return a.doubt != nil && a.doubt.asked.Interval == a.inbox.number }

func (a *Agent) onLull(replica int, m *message.Lull) {
	if a.Doubts() && *m == a.doubt.asked {
		a.doubt.answered[replica] = true
	}
}

func (a *Agent) askForLull() {
	if !a.Doubts() {
		return
	}
	roster, answered := a.pool.Current(), 0
	due := a.doubt.repeat.Due(a.clock.Running, limits.IdleHeartbeat)
	for _, m := range roster.Replicas {
		if a.doubt.answered[m.Party.ID] {
			answered++
		} else if due {
			a.out.Post(m.Party, new(a.doubt.asked))
		}
	}
	if answered >= roster.Majority() {
		a.doubt = nil
	}
}
