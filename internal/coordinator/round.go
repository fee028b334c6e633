package coordinator

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// round finds the round whose header has this digest, or returns nil.
func (it *interval) round(digest protocol.Hash) *round {
	for _, rd := range slices.Backward(it.rounds) {
		if rd.digest == digest {
			return rd
		}
	}
	return nil
}

func compareHeaders(a, b *protocol.Header) int {
	return cmp.Or(cmp.Compare(a.Term.Raft(), b.Term.Raft()), cmp.Compare(a.Round, b.Round))
}

// newestBy is the newest round that a replica is known to have signed, or nil.
func (it *interval) newestBy(leader int) (newest *round) {
	for _, rd := range it.rounds {
		if rd.header.Leader == leader && (newest == nil || compareHeaders(&rd.header, &newest.header) > 0) {
			newest = rd
		}
	}
	return newest
}

// highestRound is the newest round number that is known to be used. It leaves
// out those far ahead, or a liar could use up all the numbers with one header.
func (it *interval) highestRound() uint64 {
	highest := it.floor
	for _, rd := range it.rounds {
		if n := rd.header.Round; n > highest && n <= it.floor+protocol.MaxRoundJump/2 {
			highest = n
		}
	}
	return highest
}

// observe is where every header that reaches a replica, by whatever way, is
// compared with the others. It returns the header's round, or nil if the
// header is not for the open interval.
func (r *Replica) observe(h *protocol.Header) (*round, error) {
	it := r.interval
	for _, rd := range slices.Backward(it.rounds) {
		if rd.header == *h {
			return rd, nil
		}
	}
	roster, err := r.pool.Roster(h.Roster)
	if err != nil {
		return nil, nil // the amendment may be on its way
	}
	if err := h.Verify(roster); err != nil {
		return nil, err
	}
	if _, proof := r.headers.Add(h); proof != nil {
		r.convict(proof)
	}
	if h.Interval != it.number || roster != it.roster {
		return nil, nil
	}
	return r.addRound(h), nil
}

// addRound keeps a header among the newest few of its leader.
func (r *Replica) addRound(h *protocol.Header) *round {
	it, digest := r.interval, h.Digest()
	if rd := it.round(digest); rd != nil {
		return rd
	}
	var oldest *round
	count := 0
	for _, rd := range it.rounds {
		if rd.header.Leader == h.Leader && rd != it.certified && rd != it.proposal {
			if count++; oldest == nil || compareHeaders(&rd.header, &oldest.header) < 0 {
				oldest = rd
			}
		}
	}
	rd := &round{
		header: *h, digest: digest, seen: r.clock,
		shares: map[int]bls.Share{}, spoiled: map[int]bool{}, approved: map[int]bool{},
		witnesses: map[int]*protocol.Countersignature{},
	}
	if count >= protocol.RoundWindow {
		it.rounds = slices.DeleteFunc(it.rounds, func(rd *round) bool { return rd == oldest })
	}
	it.rounds = append(it.rounds, rd)
	return rd
}

func (r *Replica) onShare(s *seat, m *protocol.Share) error {
	rd, err := r.observe(&m.Header)
	if rd == nil {
		return err
	}
	r.answerRoll(&rd.showing, s)
	if m.Signed && !rd.spoiled[s.position] && rd.certificate == nil {
		rd.shares[s.position] = m.Share
	}
	rd.declined = rd.declined || m.Declined
	if m.Approved && rd.header.Final {
		if m.Signed && rd.certificate != nil && !rd.approved[s.position] && !r.goodShare(rd, s.position, m.Share) {
			return errors.New("its share of the aggregate signature is invalid")
		}
		if s.nonce == nil || *s.nonce != m.Nonce {
			if err := musig.CheckNonce(m.Nonce); err != nil {
				return err
			}
			s.nonce = &m.Nonce
		}
		s.approval = m
		r.noteApproval(s, rd)
	}
	return nil
}

// aggregate makes one signature of a quorum's shares, if there are enough good
// ones. A bad share proves nothing, and counts as silence.
func (r *Replica) aggregate(rd *round) *protocol.Aggregate {
	roster := r.interval.roster
	if rd.aggregate != nil || len(rd.shares) < roster.Quorum() {
		return rd.aggregate
	}
	rd.aggregate = r.sum(roster, rd.digest, rd.shares, func(position int) { rd.spoiled[position] = true })
	return rd.aggregate
}

// sum aggregates shares, and removes the bad ones from them.
func (r *Replica) sum(roster *pool.Roster, digest protocol.Hash, shares map[int]bls.Share, spoil func(position int)) *protocol.Aggregate {
	group, err := roster.RoundGroup()
	if err != nil {
		r.trouble(err)
		return nil
	}
	// Finding bad shares is slow, so try first without those who have sent some.
	trusted := maps.Clone(shares)
	maps.DeleteFunc(trusted, func(position int, _ bls.Share) bool {
		s := r.interval.seat(roster.Region(position))
		return s != nil && s.badShares > 0
	})
	for _, attempt := range []map[int]bls.Share{trusted, shares} {
		if len(attempt) < roster.Quorum() {
			continue
		}
		signature, signers, bad := group.Aggregate(digest[:], attempt)
		for _, position := range bad {
			delete(shares, position)
			spoil(position)
			if s := r.interval.seat(roster.Region(position)); s != nil {
				s.badShares++
			}
			r.reject(pool.Agent(roster.Region(position)), errors.New("its share of the aggregate signature is invalid"))
		}
		if signers.Count() >= roster.Quorum() {
			return &protocol.Aggregate{Signers: signers, Signature: signature}
		}
	}
	return nil
}

// goodShare checks a share of a certified round by itself, unless the
// certificate shows that its agent gave a good one.
func (r *Replica) goodShare(rd *round, position int, share bls.Share) bool {
	group, err := r.interval.roster.RoundGroup()
	return rd.certificate.Agents.Signers.Has(position) || err == nil && group.VerifyShare(position, rd.digest[:], share)
}

func (r *Replica) onCountersignature(m *protocol.Countersignature) error {
	rd := r.interval.round(m.Header)
	if rd == nil || rd.certificate != nil || m.Witness == rd.header.Leader || r.barred[pool.Replica(m.Witness)] {
		return nil
	}
	if err := m.Verify(r.interval.roster); err != nil {
		return err
	}
	if len(rd.witnesses) == 0 {
		rd.countersignedAt = r.clock
	}
	rd.witnesses[m.Witness] = m
	return nil
}

// certify makes a round's certificate once a quorum of agents has signed, those
// that keep up have had time to show their headers, and enough witnesses have
// countersigned. It reports whether the round is certified.
func (r *Replica) certify(rd *round) bool {
	if rd.certificate != nil {
		return true
	}
	if !r.closeRoll(&rd.showing, rd) || r.aggregate(rd) == nil || 1+len(rd.witnesses) < r.roster().Majority() {
		return false
	}
	c := &protocol.Certificate{Header: rd.header, Agents: *rd.aggregate}
	for _, id := range slices.Sorted(maps.Keys(rd.witnesses)) {
		c.Witnesses = append(c.Witnesses, *rd.witnesses[id])
	}
	r.noteCertificate(rd, c)
	r.toPeers(c)
	r.announce(rd)
	return true
}

// announce sends a round's certificate to its agents, who may then act.
func (r *Replica) announce(rd *round) {
	for _, s := range r.interval.seats {
		if !rd.body.Absent(s.position) {
			r.out.Post(pool.Agent(s.region), rd.certificate)
		}
	}
	rd.announced = true
}

func (r *Replica) onCertificate(c *protocol.Certificate) error {
	rd, err := r.observe(&c.Header)
	if err != nil || rd != nil && rd.certificate != nil || c.Header.Interval != r.interval.number {
		return err
	}
	roster, err := r.pool.Roster(c.Header.Roster)
	if err != nil {
		return nil
	}
	if err := c.Verify(roster); err != nil {
		return err
	}
	r.interval.floor = max(r.interval.floor, c.Header.Round)
	if rd != nil {
		r.noteCertificate(rd, c)
	}
	return nil
}

func (r *Replica) noteCertificate(rd *round, c *protocol.Certificate) {
	it := r.interval
	rd.certificate, rd.certifiedAt = c, r.clock
	// An approval that came with a bad share is silence too. Otherwise its agent
	// would be asked to seal, and could spoil that when it is too late to go on
	// without it.
	maps.DeleteFunc(rd.approved, func(position int, _ bool) bool {
		share, signed := rd.shares[position]
		return rd.spoiled[position] || signed && !r.goodShare(rd, position, share)
	})
	rd.shares = nil
	if it.certified != nil && rd.header.Round <= it.certified.header.Round {
		return
	}
	it.certified, it.floor, it.advanced = rd, max(it.floor, rd.header.Round), r.clock
	r.noteUse(rd)
	r.event(protocol.Event{Kind: protocol.Certified, Round: rd.header.Round, Party: pool.Replica(rd.header.Leader), Digest: rd.digest})
}

// cutter prepares to cut a round into what each agent is sent.
func cutter(roster *pool.Roster, body *protocol.Round) func(position int) protocol.Message {
	if body.Header.Final {
		finals := body.Finals(roster)
		return func(i int) protocol.Message { return finals(i) }
	}
	updates := body.Updates()
	return func(i int) protocol.Message { return updates(i) }
}
