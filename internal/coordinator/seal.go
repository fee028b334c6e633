package coordinator

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// sealing is how far the agents have got with sealing the proposal.
type sealing struct {
	signers   *pool.Roster // the one that the proposal was made under
	newShares bool
	combineAt time.Duration // not before, once shares have failed to combine
	seal      *pool.Signature
}

// An attempt is one MuSig2 session of a leader.
type attempt struct {
	sum    musig.PublicNonce
	nonces map[int]musig.PublicNonce // by region
	began  time.Duration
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
