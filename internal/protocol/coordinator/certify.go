package coordinator

import (
	"errors"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/vote"
)

// The leader and a witness can both make a round's certificate, in the same way.

// shownByAll reports whether a quorum of agents has shown a round's header, and
// those that keep up have had time to. Had any of them been sent another header,
// the leader would be barred by now.
func (s *state) shownByAll(rd *rounds.Round) bool {
	return s.it.register.Close(&rd.Shown, func(position int) bool { return !rd.LeavesOut(position) && !s.barred(position) }, s.now())
}

// certify makes a round's certificate if it has enough signatures, and sends it to
// all who need it. It reports whether the round is certified.
func (s *state) certify(rd *rounds.Round) bool {
	if rd.Certificate != nil {
		return true
	}
	var agents *protocol.Aggregate
	if s.shownByAll(rd) {
		agents = s.aggregate(rd.Shares)
	}
	c := rd.Assemble(s.it.roster, agents)
	if c == nil {
		return false
	}
	s.noteCertificate(rd, c)
	if s.makeLock(rd); s.it.lock.Ballot() != rd.Header.Ballot() { // a lock holds the certificate
		s.toPeers(c)
	}
	s.announce(rd)
	return true
}

// announce sends an update's certificate to its agents, who may then act. That of a
// final round is of no use to them without the seal, so the leader sends both as a lock.
func (s *state) announce(rd *rounds.Round) {
	rd.Announced = true
	for position := 0; !rd.Header.Final && position < len(s.it.roster.Agents); position++ {
		if !rd.LeavesOut(position) {
			s.out.Post(s.agent(position), rd.Certificate)
		}
	}
}

// aggregate returns a tally's signature by a quorum, or nil.
func (s *state) aggregate(tally *vote.Tally) *protocol.Aggregate {
	aggregate, bad := tally.Aggregate(s.it.suspects)
	for _, position := range bad {
		s.reject(s.agent(position), errors.New("its share of the aggregate signature is invalid"))
	}
	return aggregate
}

// noteCertificate takes a verified certificate of the open interval. rd is its
// round, or nil if that was under an earlier roster.
func (s *state) noteCertificate(rd *rounds.Round, c *protocol.Certificate) {
	it, h := s.it, &c.Header
	s.turns.Reach(h.Turn, &s.out.Output)
	if rd != nil {
		it.book.Certify(rd, c, s.now())
	}
	if h.Round > it.certified() {
		it.certificate, s.jobs = c, 0
		if it.optimisingSince == 0 && h.Round >= it.roster.Settings.MinRounds {
			it.optimisingSince = s.now()
		}
		s.event(protocol.Event{Kind: protocol.Certified, Round: h.Round, Party: s.roster().Replicas[h.Leader-1].Party, Digest: h.Digest()})
	}
}

// restarted reports whether an agent has begun another life since it gave the
// result that a checked dispatch holds. It has then lost its nonce.
func (s *state) restarted(position int, final *rounds.Round) bool {
	used, newest := s.it.reports.Find(final.Body.Inputs[position].Digest), s.it.reports.Newest(position)
	return used != nil && newest != nil && used.Life != newest.Life
}

// makeLock joins a certified final round to its seal. Every replica can, but only
// the leader asks the voters to confirm the result.
func (s *state) makeLock(rd *rounds.Round) {
	it := s.it
	if !rd.Header.Final || !it.lock.Ballot().Before(rd.Header.Ballot()) {
		return
	}
	var o *protocol.Outcome
	seal, bad := rd.Seal.Combine()
	for _, position := range bad {
		s.reject(s.agent(position), errBadSeal)
	}
	switch {
	case rd.Certificate == nil:
	case rd.Proposal != nil:
		o = rd.Proposal.Outcome()
	case seal != nil:
		o = &protocol.Outcome{Head: &rd.Draft().Head, Seal: *seal}
	}
	if o == nil || !s.chain.Accepts(s.pool, o) {
		return
	}
	it.lock, it.lockedAt = &protocol.Lock{Certificate: *rd.Certificate, Head: o.Head, Seal: o.Seal, Refusal: o.Refusal}, s.now()
}
