package coordinator

import (
	"bytes"
	"errors"
	"time"

	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// sealing is what the Raft log says about the interval, and what has come of it.
type sealing struct {
	revision uint64 // of the log, when it was last read
	entries  []parsedEntry

	proposal  *round // the certified final round that is last in the log
	committed bool
	holding   bool // committed, or appended in the present term
	signers   *pool.Roster

	newShares bool
	combineAt time.Duration
	seal      *pool.Signature
}

type parsedEntry struct {
	data  []byte
	entry *protocol.Entry // nil if it is malformed
	round *round          // if it is a valid proposal for the open interval
}

// An attempt is one MuSig2 session of a leader.
type attempt struct {
	sum    musig.PublicNonce
	nonces map[int]musig.PublicNonce // by region
	began  time.Duration
}

// propose puts an entry through Raft, once in each term. A new leader repeats
// its predecessor's, which mends logs that a liar has made differ.
func (r *Replica) propose(digest protocol.Hash, e *protocol.Entry) {
	if l := r.interval.leading; l.proposed != digest {
		l.proposed = digest
		data := wire.Encode(e)
		r.interval.entries = append(r.interval.entries, r.checkEntry(data, e)) // spares decoding it again
		r.trouble(r.log.Propose(data))
		r.readLog()
		if e.Round != nil && r.interval.proposal != nil {
			r.driveSeal()
		}
	}
}

// readLog finds the last dispatch and the last committed refusal that the log
// holds for the open interval, and drops what lies before them. Whatever a
// leader has put there, only what passes this replica's own checks counts.
func (r *Replica) readLog() {
	it, state := r.interval, r.log.State()
	if it.revision == r.log.Revision() {
		return
	}
	var parsed []parsedEntry
	var proposal *round
	keep := state.Commit + 1
	var proposalIndex, refusalIndex uint64
	it.committed, it.holding, it.proposedRefusal = false, false, nil
	for i, e := range state.Entries {
		index, p := state.BaseIndex+1+uint64(i), r.parseEntry(e.Data)
		parsed = append(parsed, p)
		switch {
		case p.round != nil:
			it.committed = index <= state.Commit || p.round == proposal && it.committed
			it.holding, proposal = it.committed || e.Term == state.Term, p.round
			if index <= state.Commit {
				proposalIndex = index
			}
		case p.entry == nil:
		case p.entry.Refusal != nil && r.wellFormed(p.entry.Refusal) && index <= state.Commit:
			it.proposedRefusal, refusalIndex = p.entry, index
		case entryInterval(p.entry) > it.number && len(state.Entries)-i < protocol.RoundWindow:
			keep = min(keep, index) // this replica is behind
		}
	}
	for _, index := range []uint64{proposalIndex, refusalIndex} {
		if index > 0 {
			keep = min(keep, index)
		}
	}
	if proposal != it.proposal {
		it.proposal, it.seal, it.newShares, it.advanced = proposal, nil, true, r.clock
		if proposal != nil {
			it.signers, _ = r.pool.Roster(proposal.header.Roster)
		}
	}
	r.log.Compact(keep - 1)
	it.entries, it.revision = parsed, r.log.Revision()
}

func entryInterval(e *protocol.Entry) uint64 {
	if e.Refusal != nil {
		return e.Refusal.Last
	}
	return e.Round.Header.Interval
}

func (r *Replica) parseEntry(data []byte) parsedEntry {
	for _, p := range r.interval.entries {
		if bytes.Equal(p.data, data) {
			return p
		}
	}
	e := new(protocol.Entry)
	if wire.Decode(data, e) != nil {
		return parsedEntry{data: data}
	}
	return r.checkEntry(data, e)
}

func (r *Replica) checkEntry(data []byte, e *protocol.Entry) parsedEntry {
	it, p := r.interval, parsedEntry{data: data, entry: e}
	body, c := p.entry.Round, p.entry.Certificate
	if _, previous := r.latest.InForce(); body == nil || !body.Header.Final || body.Header != c.Header ||
		c.Header.Interval != it.number || c.Header.Previous != previous {
		return p
	}
	roster, err := r.pool.Roster(c.Header.Roster)
	if err != nil || !r.current(roster) || c.Verify(roster) != nil {
		return p
	}
	rd := r.addRound(&c.Header)
	if rd.body == nil {
		if body.Verify(roster) != nil {
			return p
		}
		rd.body = body
	}
	if rd.certificate == nil {
		rd.certificate, rd.certifiedAt, it.floor = c, r.clock, max(it.floor, c.Header.Round)
	}
	p.round = rd
	return p
}

// eachSigner calls f with the seat of each agent that must seal the proposal,
// until f returns false. A seat is nil if its region has left the pool since.
func (it *interval) eachSigner(f func(index int, s *seat) bool) bool {
	index := 0
	for _, m := range it.signers.Agents {
		if it.proposal.body.Draft.Head.Covers(m.Party.ID) {
			if s := it.seat(m.Party.ID); s == nil || !f(index, s) {
				return false
			}
			index++
		}
	}
	return true
}

// driveSeal asks the agents to seal the proposal, and asks again with fresh
// nonces if one of them has restarted or sent a bad share. The requests leave
// with the Raft entry: an agent waits until a majority tells it that they hold it.
func (r *Replica) driveSeal() {
	it, l := r.interval, r.interval.leading
	dispatch := it.proposal.header.Update
	if it.refusal == nil && l.proposed != dispatch {
		r.propose(dispatch, &protocol.Entry{Round: it.proposal.body, Certificate: it.proposal.certificate})
		return
	}
	if it.seal != nil || r.age() >= it.roster.Settings.Deadline() {
		return
	}
	old := l.attempt
	if old != nil && r.since(old.began) < protocol.InFlight {
		return
	}
	broken := old == nil
	next := &attempt{nonces: map[int]musig.PublicNonce{}, began: r.clock}
	var nonces []musig.PublicNonce
	ready := it.eachSigner(func(_ int, s *seat) bool {
		if s.nonce == nil {
			return false
		}
		if old != nil && *s.nonce != old.nonces[s.region] && (s.sealShare == nil || s.sealShare.Sum != old.sum) {
			broken = true
		}
		next.nonces[s.region], nonces = *s.nonce, append(nonces, *s.nonce)
		return true
	})
	if !ready || !broken {
		return
	}
	var err error
	if next.sum, err = musig.SumNonces(nonces); err != nil {
		r.trouble(err)
		return
	}
	l.attempt = next
	it.eachSigner(func(_ int, s *seat) bool {
		r.out.Post(pool.Agent(s.region), next.request(dispatch, s.region))
		return true
	})
}

func (a *attempt) request(dispatch protocol.Hash, region int) *protocol.SealRequest {
	return &protocol.SealRequest{Dispatch: dispatch, Nonce: a.nonces[region], Sum: a.sum}
}

func (r *Replica) onSealShare(s *seat, m *protocol.SealShare) {
	it := r.interval
	if s.nonce != nil && *s.nonce == m.Nonce {
		s.nonce = nil
	}
	if l := it.leading; l != nil && l.attempt != nil && l.attempt.sum == m.Sum {
		m.Nonce = l.attempt.nonces[s.region] // or a bad share could hide behind a false nonce
	}
	if s.sealShare == nil || *s.sealShare != *m {
		s.sealShare, it.newShares = m, true
	}
}

// combine makes the seal once every signer's share of one session is in. The
// shares go to all replicas, so it does not matter whether the leader lives.
func (r *Replica) combine() *pool.Signature {
	it := r.interval
	if it.proposal == nil || it.seal != nil || !it.newShares || r.clock < it.combineAt {
		return it.seal
	}
	it.newShares = false
	dispatch := it.proposal.header.Update
	var shares []musig.Share
	var sum musig.PublicNonce
	complete := it.eachSigner(func(index int, s *seat) bool {
		m := s.sealShare
		if m == nil || m.Dispatch != dispatch || index > 0 && m.Sum != sum {
			return false
		}
		sum, shares = m.Sum, append(shares, m.Share)
		return true
	})
	if !complete {
		return nil
	}
	group, err := it.signers.SealGroup(it.proposal.body.Draft.Head.Absent)
	if err != nil {
		r.trouble(err)
		return nil
	}
	if seal, err := group.Combine(sum, dispatch[:], shares); err == nil {
		it.seal = (*pool.Signature)(&seal)
		return it.seal
	}
	it.combineAt = r.clock + protocol.Retry
	it.eachSigner(func(index int, s *seat) bool {
		if !group.VerifyShare(index, s.sealShare.Nonce, sum, dispatch[:], s.sealShare.Share) {
			s.sealShare, s.spoiled = nil, true
			r.reject(pool.Agent(s.region), errors.New("its share of the seal is invalid"))
		}
		return true
	})
	return nil
}

// noteHoldouts marks the signers that the seal is waiting for. A session counts
// once more than a third have joined it, and so an honest agent; before there
// is one, only a missing nonce can be in the way. A share that comes after the
// replica has agreed to refuse clears nobody.
func (r *Replica) noteHoldouts() {
	it := r.interval
	if it.proposal == nil || it.refusal != nil {
		return
	}
	third, dispatch := len(it.seats)-it.roster.Quorum(), it.proposal.header.Update
	sessions, asked := map[musig.PublicNonce]int{}, false
	it.eachSigner(func(_ int, s *seat) bool {
		if m := s.sealShare; m != nil && m.Dispatch == dispatch {
			sessions[m.Sum]++
			asked = asked || sessions[m.Sum] > third
		}
		return true
	})
	it.eachSigner(func(_ int, s *seat) bool {
		joined := s.sealShare != nil && s.sealShare.Dispatch == dispatch && sessions[s.sealShare.Sum] > third
		s.holdsOut = !joined && (s.holdsOut || asked || s.nonce == nil)
		return true
	})
}

// noteSpoilers is called when an interval is refused although its dispatch was
// committed. An agent that dies in that last round trip costs one interval. One
// that does it again is left out for a while, twice as long each time, or it
// could answer every round and still veto every interval.
func (r *Replica) noteSpoilers() {
	it := r.interval
	var spoilers []int
	it.eachSigner(func(_ int, s *seat) bool {
		if s.holdsOut || s.spoiled {
			spoilers = append(spoilers, s.region)
		}
		return true
	})
	if len(spoilers) > it.roster.MaxAbsent() {
		return
	}
	const longestDoubling, forgiveAfter = 8, 1024 // intervals
	for _, region := range spoilers {
		link := r.link(region)
		if it.number > link.spoiledAt+forgiveAfter {
			link.spoiled = 0
		}
		if link.spoiled, link.spoiledAt = link.spoiled+1, it.number; link.spoiled > 1 {
			link.suspended = it.number + 1<<min(link.spoiled-1, longestDoubling)
		}
	}
}
