package agent

import (
	"tieline.dev/tieline/internal/protocol"
)

// attest shows every replica each header that the agent was sent, with its
// signature if it may give one. A header that it may not sign yet, perhaps because
// it has not heard that the turn has begun, is shown now and signed later.
func (a *Agent) attest() {
	for _, list := range a.inbox.deliveries {
		for _, d := range list {
			share := protocol.Share{Header: d.header}
			if d.share != nil {
				share = *d.share
			}
			if !share.Signed && a.heeds(&d.header) {
				if d.final != nil {
					a.seal(d.final, &share)
				}
				a.sign(d, &share)
			}
			if d.share == nil || share != *d.share {
				d.share = new(share)
				a.show(d.share)
			}
		}
	}
}

// follows reports whether a header builds on the history and the roster that the
// agent holds.
func (a *Agent) follows(h *protocol.Header) bool {
	_, inForce := a.latest().InForce()
	return h.Previous == inForce && h.Roster == a.pool.Current().Hash
}

// heeds reports whether a header is by the leader of the present turn, whom the
// agent has not caught lying, and the agent is fit to answer it.
func (a *Agent) heeds(h *protocol.Header) bool {
	return a.rejoined() && h.Turn == a.turns.Turn() && h.InTurn(a.pool.Current()) && a.follows(h) &&
		a.replicas[h.Leader].proof == nil && a.secret() != nil
}

// sign holds the rules that give a certificate its meaning. Above all, an agent
// signs rising round numbers, whoever leads. Two quorums share an honest agent, so
// no round can have two certificates. A final round must also pass the voter, and
// a new dispatch the agent's own check.
func (a *Agent) sign(d *delivery, share *protocol.Share) {
	h := &d.header
	if !a.numbers.maySign(h) || h.Round > protocol.RoundCeiling(h.Turn, a.inbox.certified()) {
		return
	}
	switch {
	case d.final != nil && !(share.Sealed && a.voter.Sign(h, nil, &a.out)):
		return
	case d.proposal != nil && !(a.mayPropose(d.proposal) && a.voter.Sign(h, d.proposal.Earlier, &a.out)):
		return
	}
	a.numbers.sign(h.Round, &a.out)
	share.Signed, share.Share = true, a.secret().Round.Sign(d.digest[:])
}

// mayPropose checks what an agent can of a proposal. An outcome that comes with a
// certificate has been checked already, even if it leaves this region out. The
// reason for a new refusal is for the witnesses to check. But a refusal is for
// ever, so not even they get one for intervals that have not opened.
func (a *Agent) mayPropose(p *protocol.Proposal) bool {
	o := p.Outcome()
	opened := max(a.inbox.number, a.pool.Current().Settings.IntervalAt(a.clock.Wall))
	return o.Follows(a.pool, a.latest()) && (p.Earlier != nil || o.Last() <= opened)
}

// confirm votes for the latest lock, if its leader has asked and the voter's rule
// allows it.
func (a *Agent) confirm() {
	in := a.inbox
	l := in.lock
	if l.Ballot() == in.confirmed || l.Ballot() != in.asked || l.Certificate.Header.Roster != a.pool.Current().Hash || a.secret() == nil ||
		!a.voter.Confirm(l, a.turns.Turn(), &a.out) {
		return
	}
	digest := l.Outcome().ConfirmationDigest()
	in.confirmed, in.vote = l.Ballot(), &protocol.Confirmation{Digest: digest, Share: a.secret().Round.Sign(digest[:])}
	a.answer(in.vote)
	a.event(protocol.Event{Kind: protocol.Confirmed, Interval: in.number, Round: l.Ballot().Round, Digest: l.Digest()})
}
