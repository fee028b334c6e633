package signer

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// This file keeps the argument of voter.go sound once the replicas' keys have changed. That argument takes a certificate
// to show that enough voters signed, but one by the old keys alone may have been made by whoever has come by them. So it
// moves a voter from its lock only if the voter has itself signed for that very refusal, in that ballot or a later one,
// while it was not locked on it. A voter that has confirmed a committed outcome never has.
//
// It must be the same refusal, because nobody asks again whether the intervals in a lock deserve to be refused.

const refusedKey = "refusals"

// refused holds the refusals that the party has signed for while it was not locked on them, each with the latest ballot
// in which it did. A replica forgets none while the interval is open, or it could doubt a genuine lock that a peer
// holds, and neither could lead the other. An agent need not have signed such a lock at all, so it keeps only the newest.
type refused struct {
	interval uint64
	list     []signedRefusal // the newest last
}

type signedRefusal struct {
	digest pool.Hash
	ballot signed.Ballot
}

func (f *refused) add(h *signed.Header, self pool.Party) {
	if f.interval != h.Interval {
		*f = refused{interval: h.Interval}
	}
	others := slices.DeleteFunc(slices.Clone(f.list), func(r signedRefusal) bool { return r.digest == h.Update })
	f.list = append(others, signedRefusal{h.Update, h.Ballot()})
	if !self.IsReplica() {
		f.list = f.list[max(0, len(f.list)-limits.RefusalsRemembered):]
	}
}

func (f *refused) Code(c *wire.Coder) {
	wire.Uint(c, &f.interval)
	wire.List(c, &f.list, math.MaxInt)
}

func (r *signedRefusal) Code(c *wire.Coder) {
	r.digest.Code(c)
	r.ballot.Code(c)
}

// MayHaveSigned reports whether, by what the party has stored, it may have signed the final round of a lock on a refusal.
// A refusal's digest covers its intervals, so what was signed for an earlier one matches nothing.
func (s *Signer) MayHaveSigned(l *signed.Lock) bool {
	if s.lockedOn(&l.Certificate.Header) {
		return !s.voter.promised.Before(l.Ballot())
	}
	return slices.ContainsFunc(s.refused.list, func(r signedRefusal) bool { return r.digest == l.Digest() && !r.ballot.Before(l.Ballot()) })
}

func (s *Signer) lockedOn(h *signed.Header) bool {
	return s.Lock() != nil && s.Lock().Digest() == h.Update
}

// credit returns l, or nil if the party is locked and must not be moved by it.
func (s *Signer) credit(l *signed.Lock) *signed.Lock {
	if l != nil && s.Lock() != nil && l.Certificate.RestsOnRetiredKeys(s.pool) && !s.MayHaveSigned(l) {
		return nil
	}
	return l
}

// signFinal makes the promises that go with signing a final round: see [Voter.Sign].
func (s *Signer) signFinal(h *signed.Header, earlier *signed.Lock, out *machine.Output) error {
	if err := s.voter.Sign(h, s.credit(earlier), out); err != nil {
		return err
	}
	if h.Refuses && !s.lockedOn(h) {
		s.refused.add(h, s.self)
		out.Put(refusedKey, &s.refused)
	}
	return nil
}

// CatchUpATurn signs that a replica which has not rejoined is done with the present turn.
// It does so only if the keys have changed since the newest outcome, and a voter has been in a later turn. What began that turn may
// no longer count, and the replica cannot rejoin until it has reached it. This is no vote: ending a turn costs only time,
// and takes a majority.
func (r *Replica) CatchUpATurn(out *machine.Output) {
	voters, turn := r.pool.Fingerprint(), r.turns.Turn()
	if r.latest != nil {
		voters = r.latest.Voters
	}
	later := func(s sighting) bool { return s.furthestTurn > turn }
	if r.Ready() == ErrRecovering && r.secret() != nil && r.pool.RekeyedSince(voters) && r.echoes.count(r.roster().Members(), later) > 0 {
		_ = r.endTurn(turn, out) // its own signature is good
	}
}
