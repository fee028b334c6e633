package replica

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A follower only votes. So it gets each round in outline, and nobody waits for it unless the quorum needs its half.

// A briefed is what the followers have been sent. The retransmitter repeats whatever a status shows to be lost.
type briefed struct {
	round, certificate pool.Hash
	lock               signed.Ballot
	committed          uint64
	rounds             int // of the open interval
}

// roundsOnTrust go to the followers without their certificates, which cost as much to check as a round does to sign.
// A follower acts on no round, and needs those only to go on signing: see limits.MaxSignedInVainPerSecond.
const roundsOnTrust = limits.MaxSignedInVainPerSecond / 2

// briefFollowers has the leader send them whatever has become new in this step.
func (c *retransmitter) briefFollowers() {
	it := c.it
	if len(it.roster.Standbys) == 0 {
		return
	}
	was, now := c.briefed, briefed{round: c.briefed.round, lock: it.asked, committed: it.number - 1}
	if now.committed == was.committed {
		now.rounds = was.rounds
	}
	var news []message.Message
	if now.rounds > roundsOnTrust && it.certificate != nil && !it.certificate.Header.Final {
		now.certificate = it.certificate.Header.Digest()
	}
	if now.certificate != was.certificate && !now.certificate.IsZero() {
		news = append(news, it.certificate)
	}
	if rd := it.roundStore.Latest(c.turns.Turn()); rd != nil && rd.Content() != nil && rd.Digest != was.round {
		now.round, news = rd.Digest, append(news, outlineOf(rd))
		now.rounds++
	}
	if now.lock != was.lock && it.lock != nil && it.lock.Ballot() == now.lock {
		news = append(news, it.lock)
	}
	c.briefed = now
	if now == was || !c.self.leads() {
		return
	}
	for _, follower := range it.roster.Standbys {
		if now.committed != was.committed {
			c.out.Post(follower.Party, c.chain.Decision(follower.Party.ID))
		}
		for _, m := range news {
			c.out.Post(follower.Party, m)
		}
	}
}

func outlineOf(rd *rounds.Round) message.Message {
	if rd.Proposal != nil {
		return rd.Proposal
	}
	outline := &message.Outline{Header: rd.Header}
	if rd.Draft() != nil {
		outline.Head = &rd.Draft().Head
	}
	return outline
}

// remindFollower sends a follower the leader's latest round, if that is so old and still lacks its vote.
func (c *retransmitter) remindFollower(l *link, from pool.Party, minAge time.Duration) {
	it := c.it
	rd := it.roundStore.Latest(c.turns.Turn())
	switch {
	case rd == nil || !rd.Checked || c.clock.Since(rd.Seen) < minAge:
		return
	case rd.Certificate != nil || !rd.Shares.Wants(it.voter(from).Key):
		return
	}
	if state := [3]pool.Hash{2: rd.Digest}; state != l.resent {
		l.resent, l.resend = state, timer.Backoff{}
	}
	if !l.resend.Due(c.clock.Running, limits.Retry) {
		return
	}
	if l.agentStatus.Certified < it.certified() {
		c.out.Post(it.swap(from), it.certificate) // it lets the follower sign the rounds after
	}
	c.out.Post(it.swap(from), outlineOf(rd))
}
