package signer

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// This file keeps the argument of voter.go sound once the replicas' keys have changed. That argument takes a certificate
// to show that enough voters signed, but one by the old keys alone may have been made by whoever has come by them. So it
// moves a voter from its lock only if the voter has itself signed for a refusal that it was not locked on, in that ballot
// or a later one. A voter that has confirmed a committed outcome has signed for nothing else since, so it is never moved.
//
// Such a certificate does not show that its intervals deserve to be refused. The replicas judge that anew: see replica/hearsay.go.
//
// The old keys can also complete a certificate that only the agents had signed. That cannot undo what the agents have helped to
// commit, since a correct one is locked on it. But the replicas alone can commit a refusal, and then only their own locks guard
// it. So a replica that is locked on a refusal holds every certificate of the old keys to the same rule: see [Signer.Withstands].

const refusedKey, lastRefusalKey = "refusals", "last refusal"

// refused holds the last refusal that the party has signed for while it was not locked on it, or that it has since left: see adopt.
// Only its ballot matters. It is stored as a list because earlier programs kept every such refusal of the interval.
type refused struct {
	interval uint64
	list     []signedRefusal
}

type signedRefusal struct {
	digest pool.Hash
	ballot signed.Ballot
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
func (s *Signer) MayHaveSigned(l *signed.Lock) bool {
	if s.lockedOn(&l.Certificate.Header) {
		return !s.voter.promised.Before(l.Ballot())
	}
	since := func(r signedRefusal) bool { return !r.ballot.Before(l.Ballot()) }
	return s.refused.interval == l.Certificate.Header.Interval && slices.ContainsFunc(s.refused.list, since)
}

func (s *Signer) lockedOn(h *signed.Header) bool {
	return s.Lock() != nil && s.Lock().Digest() == h.Update
}

const lastDispatchKey = "last dispatch"

// lastDispatch is the last ballot in which a replica has signed for a dispatch.
type lastDispatch struct {
	interval uint64
	ballot   signed.Ballot
}

func (d *lastDispatch) Code(c *wire.Coder) {
	wire.Uint(c, &d.interval)
	d.ballot.Code(c)
}

// Withstands reports whether the party is a replica that is locked on a refusal, and must not be moved by a later lock on another
// outcome even if the agents have signed that. Retired keys may have added the replicas' signatures, and it has signed for nothing
// else in that ballot or since. No replica that helped to make a true certificate withstands it, so a majority never does.
func (s *Signer) Withstands(l *signed.Lock) bool {
	own, h := s.Lock(), &l.Certificate.Header
	if !s.self.IsReplica() || own == nil || own.Outcome().Saved() || !l.MayBeForged(s.pool) {
		return false
	}
	signedSince := s.MayHaveSigned(l) || s.lastDispatch.interval == h.Interval && !s.lastDispatch.ballot.Before(l.Ballot())
	return own.Ballot().Before(l.Ballot()) && !s.lockedOn(h) && !signedSince
}

const adoptedKey = "adopted"

// adopted names the lock that an agent took up as it rejoined, if by its own disk it has confirmed none in that interval.
// A lock by retired keys moves such an agent too. It need not have signed a refusal by the replicas alone, and the pool would
// stop if a replica were locked on that. The argument of voter.go rests only on voters that have confirmed, and remember it.
type adopted struct {
	header pool.Hash
}

func (a *adopted) Code(c *wire.Coder) { a.header.Code(c) }

// onlyAdopted is for a party that is locked.
func (s *Signer) onlyAdopted() bool {
	return s.Lock().Certificate.Header.Digest() == s.adopted.header
}

func (s *Signer) noteAdopted(a adopted, out *machine.Output) {
	if s.adopted != a {
		s.adopted = a
		out.Put(adoptedKey, &s.adopted)
	}
}

// credit returns l, or nil if the party is locked and must not be moved by it.
func (s *Signer) credit(l *signed.Lock) *signed.Lock {
	if l == nil || s.Withstands(l) {
		return nil
	}
	if s.Lock() != nil && l.Certificate.RestsOnRetiredKeys(s.pool) && !s.MayHaveSigned(l) && !s.onlyAdopted() {
		return nil
	}
	return l
}

// adopt takes up a lock that the party is shown as it starts, which may be nil. If that moves it to another outcome, the last
// refusal that it signed for now counts, even if it was locked on that at the time. A voter that has confirmed a committed
// outcome is never moved, and whatever it had signed before that is from no later ballot than it confirmed.
func (s *Signer) adopt(l *signed.Lock, out *machine.Output) {
	before := s.Lock()
	s.voter.Adopt(s.credit(l), out)
	if before != nil && !s.lockedOn(&before.Certificate.Header) {
		s.countLastRefusal(out)
	}
}

func (s *Signer) countLastRefusal(out *machine.Output) {
	if s.lastRefusal.interval == s.interval() {
		s.refused = s.lastRefusal
		out.Put(refusedKey, &s.refused)
	}
}

// signFinal makes the promises that go with signing a final round: see [Voter.Sign].
func (s *Signer) signFinal(h *signed.Header, earlier *signed.Lock, out *machine.Output) error {
	if err := s.voter.Sign(h, s.credit(earlier), out); err != nil {
		return err
	}
	if !h.Refuses {
		if s.self.IsReplica() {
			s.lastDispatch = lastDispatch{h.Interval, h.Ballot()}
			out.Put(lastDispatchKey, &s.lastDispatch)
		}
		return nil
	}
	s.lastRefusal = refused{h.Interval, []signedRefusal{{h.Update, h.Ballot()}}}
	out.Put(lastRefusalKey, &s.lastRefusal)
	if !s.lockedOn(h) {
		s.countLastRefusal(out)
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

// ErrNotReaffirmed keeps a voter from signing for anything else in an interval that it has committed.
const ErrNotReaffirmed Refusal = "that is not the newest outcome, or that outcome needs no new signatures"

// Reaffirm countersigns a proposal of the replica's newest outcome, if that is a refusal that rests on retired keys. The other
// voters may be unable to take its word for that, and must then commit it again. It needs no promise: the interval has
// that outcome, and a signature for it can help no other.
func (r *Replica) Reaffirm(h *signed.Header) (*signed.Countersignature, error) {
	if err := r.maySignAgain(h); err != nil {
		return nil, err
	}
	return signed.Countersign(h.Digest(), r.self.ID, r.secret()), nil
}

// Reconfirm returns a receipt for that same refusal, in another ballot and under the roster in force.
func (r *Replica) Reconfirm(o *signed.Outcome) (signed.Receipt, error) {
	if err := r.mayReaffirm(o.Digest(), o.Voters); err != nil {
		return signed.Receipt{}, err
	}
	if o.Ballot.Turn > r.turns.Turn() {
		return signed.Receipt{}, ErrOtherTurn // an outcome shows that its turn has begun
	}
	return signed.NewReceipt(o, r.self.ID, r.secret()), nil
}

// Reaffirm is [Replica.Reaffirm] for an agent, and returns its share of the certificate. The agent has forgotten which round
// numbers it used in that interval, and need not know: nobody acts on a final round, and the interval has its outcome.
func (a *Agent) Reaffirm(h *signed.Header) (bls.Share, error) {
	if err := a.maySignAgain(h); err != nil {
		return bls.Share{}, err
	}
	digest := h.Digest()
	return a.secret().Round.Sign(digest[:]), nil
}

// Reconfirm is [Replica.Reconfirm] for an agent. It still votes only after a majority of the replicas: see [Agent.Confirm].
func (a *Agent) Reconfirm(l *signed.Lock, receipts *signed.Receipts) (*signed.Confirmation, error) {
	o := l.Outcome()
	if err := a.mayReaffirm(o.Digest(), o.Voters); err != nil {
		return nil, err
	}
	if receipts.Verify(a.pool, l) != nil {
		return nil, ErrNoReceipts
	}
	digest := o.ConfirmationDigest()
	return &signed.Confirmation{Digest: digest, Share: a.secret().Round.Sign(digest[:])}, nil
}

func (s *Signer) maySignAgain(h *signed.Header) error {
	if err := s.mayReaffirm(h.Update, h.Roster); err != nil {
		return err
	}
	if !h.Proposes(s.latest) {
		return ErrNotReaffirmed
	}
	if h.Turn != s.turns.Turn() || !h.InTurn(s.roster()) {
		return ErrOtherTurn
	}
	return nil
}

func (s *Signer) mayReaffirm(digest, roster pool.Hash) error {
	switch {
	case s.latest == nil || !s.latest.RestsOnRetiredKeys(s.pool) || s.latest.Digest() != digest:
		return ErrNotReaffirmed
	case roster != s.roster().Hash:
		return ErrOtherRoster
	}
	return s.Ready()
}
