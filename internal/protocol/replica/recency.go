package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A recency is an agent's questions whether it has missed an outcome. Each agent has one probe
// under way at most, however often it asks.
type recency struct {
	heard         uint64 // the newest nonce
	probed, probe uint64 // the nonce that is being answered, and its probe or 0
}

func (c *retransmitter) onRecency(from pool.Party, m *message.Recency) {
	q := &c.linkTo(from).recency
	q.heard = m.Nonce
	if q.probe == 0 {
		q.probed, q.probe = m.Nonce, c.prober.Start()
		c.asking = append(c.asking, from)
	}
}

func (c *retransmitter) answerRecencies() {
	c.asking = slices.DeleteFunc(c.asking, func(from pool.Party) bool {
		q := &c.linkTo(from).recency
		if !c.self.active() || !c.prober.Admits(q.probe) {
			return false
		}
		if q.heard != q.probed {
			q.probed, q.probe = q.heard, c.prober.Start()
			return false
		}
		own := c.self.progress()
		answer := &message.Recency{Nonce: q.probed, Newest: own.Committed}
		if own.Locked != (signed.Ballot{}) {
			answer.Newest++
		}
		c.out.Post(c.it.swap(from), answer)
		q.probe = 0
		return true
	})
}
