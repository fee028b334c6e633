package protocol

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// An Outcome is what became of an interval, with the signatures that make it
// so. It is saved if Head is set, and refused if Refusal is.
//
// No interval can have both. Two majorities of replicas may overlap in a liar
// alone, so a majority's receipts are not enough for a refusal. It also needs
// either a quorum of agents pledged never to seal, in which case no seal can
// exist, or the receipt of every replica not proven to lie, in which case
// every majority that could say "saved" holds an honest one that never will.
type Outcome struct {
	Head  *Head
	Seal  pool.Signature // by every agent that is not absent
	Parts []Part         // left out of a summary

	Refusal *Refusal
	Pledges *Aggregate // optional
	Excused []*Proof   // against replicas whose receipts are not needed

	Receipts []Receipt // sorted by replica
}

// A Refusal says that no dispatch was saved from interval First to Last. It
// covers more than one only if the pool was down.
type Refusal struct {
	Roster      Hash
	First, Last uint64
	InForce     uint64 // the last saved interval, or 0
	Previous    Hash   // and its digest
	Reason      string
}

// Digest is what a refusal's receipts sign.
func (f *Refusal) Digest() Hash { return pool.Digest("refusal", f) }

// PledgeDigest is what an agent signs to say that it has not sealed any of
// these intervals, and never will.
func (f *Refusal) PledgeDigest() Hash {
	return pool.Digest("pledge", pool.Fields(func(c *wire.Coder) {
		f.Roster.Code(c)
		wire.Uint(c, &f.First)
		wire.Uint(c, &f.Last)
	}))
}

// A Receipt is a replica's word that an outcome is on its disk. Unless that
// disk is lost, it never signs the opposite. It names its own roster, since a replica may
// have changed keys since the interval opened.
type Receipt struct {
	Replica   int
	Roster    Hash
	Signature pool.Signature
}

func (rc *Receipt) digest(outcome Hash) Hash {
	return pool.Digest("receipt", pool.Fields(func(c *wire.Coder) {
		rc.Roster.Code(c)
		outcome.Code(c)
	}))
}

// NewReceipt signs for an outcome.
func NewReceipt(o *Outcome, r *pool.Roster, replica int, secret *pool.Secret) Receipt {
	rc := Receipt{Replica: replica, Roster: r.Hash}
	rc.Signature = secret.Sign(rc.digest(o.Digest()))
	return rc
}

// Saved reports whether o is a dispatch.
func (o *Outcome) Saved() bool { return o.Head != nil }

// Span is the intervals that o settles.
func (o *Outcome) Span() (first, last uint64) {
	if o.Saved() {
		return o.Head.Interval, o.Head.Interval
	}
	return o.Refusal.First, o.Refusal.Last
}

// Last is the newest interval that o settles, or 0 if o is nil.
func (o *Outcome) Last() uint64 {
	if o == nil {
		return 0
	}
	_, last := o.Span()
	return last
}

// Digest is the dispatch's digest, or the refusal's.
func (o *Outcome) Digest() Hash {
	if o.Saved() {
		return o.Head.Digest()
	}
	return o.Refusal.Digest()
}

// Previous is the digest of the last dispatch saved before o.
func (o *Outcome) Previous() Hash {
	if o.Saved() {
		return o.Head.Previous
	}
	return o.Refusal.Previous
}

// InForce is the interval and the digest of the dispatch that holds after o.
// Both are zero if there is none, or if o is nil.
func (o *Outcome) InForce() (uint64, Hash) {
	switch {
	case o == nil:
		return 0, Hash{}
	case o.Saved():
		return o.Head.Interval, o.Head.Digest()
	}
	return o.Refusal.InForce, o.Refusal.Previous
}

// Roster is the version that o was made under.
func (o *Outcome) Roster(p *pool.Pool) (*pool.Roster, error) {
	if o.Saved() {
		return p.Roster(o.Head.Roster)
	}
	return p.Roster(o.Refusal.Roster)
}

// Summary is o without its parts. It still shows that o is settled.
func (o *Outcome) Summary() *Outcome {
	if o == nil {
		return nil
	}
	s := *o
	s.Parts = nil
	return &s
}

// AddReceipt records a receipt, unless that replica has given one. It does not
// write to memory that a copy of o shares.
func (o *Outcome) AddReceipt(rc Receipt) {
	i, found := slices.BinarySearchFunc(o.Receipts, rc.Replica, func(rc Receipt, id int) int { return rc.Replica - id })
	if !found {
		o.Receipts = slices.Insert(slices.Clone(o.Receipts), i, rc)
	}
}

// HasReceipt reports whether o holds a receipt of this replica.
func (o *Outcome) HasReceipt(replica int) bool {
	return slices.ContainsFunc(o.Receipts, func(rc Receipt) bool { return rc.Replica == replica })
}

// Verify checks that o is settled, and all of its content.
func (o *Outcome) Verify(p *pool.Pool) error {
	if err := o.VerifySummary(p); err != nil || !o.Saved() {
		return err
	}
	r, _ := o.Roster(p)
	if err := o.Head.CheckParts(r, o.Parts); err != nil {
		return err
	}
	return o.Head.CheckSums(r, o.Parts)
}

// VerifySummary checks that o is settled, and ignores its parts.
func (o *Outcome) VerifySummary(p *pool.Pool) error {
	if err := o.VerifySignatures(p); err != nil {
		return err
	}
	r, _ := o.Roster(p)
	return o.Settled(r)
}

// Settled reports whether o's signatures, if genuine, are enough.
func (o *Outcome) Settled(r *pool.Roster) error {
	if len(o.Receipts) < r.Majority() {
		return fmt.Errorf("it has %d receipts and needs %d", len(o.Receipts), r.Majority())
	}
	if o.Saved() || o.Pledges != nil {
		return nil
	}
	for _, m := range r.Replicas {
		if !o.HasReceipt(m.Party.ID) && !slices.ContainsFunc(o.Excused, func(p *Proof) bool { return p.Accused() == m.Party }) {
			return fmt.Errorf("a refusal without the agents' pledges needs %s's receipt", m.Party)
		}
	}
	return nil
}

// VerifySignatures checks that each signature in o is genuine, however few.
func (o *Outcome) VerifySignatures(p *pool.Pool) error {
	r, err := o.Roster(p)
	if err != nil {
		return err
	}
	return r.Once(pool.Digest("check/outcome", o.Summary()), func() error {
		if o.Saved() {
			return errors.Join(o.verifySeal(r), o.verifyReceipts(p, r))
		}
		return errors.Join(o.verifyRefusal(p, r), o.verifyReceipts(p, r))
	})
}

func (o *Outcome) verifySeal(r *pool.Roster) error {
	if err := o.Head.Check(r); err != nil {
		return err
	}
	group, err := r.SealGroup(o.Head.Absent)
	if err != nil {
		return err
	}
	if !pool.Key(group.Key()).Verify(o.Head.Digest(), o.Seal) {
		return errors.New("the seal is not the agents' signature on this dispatch")
	}
	return nil
}

func (o *Outcome) verifyRefusal(p *pool.Pool, r *pool.Roster) error {
	if f := o.Refusal; f.First == 0 || f.Last < f.First || f.InForce >= f.First {
		return errors.New("the refusal's intervals are out of order")
	}
	for i, proof := range o.Excused {
		if !proof.Accused().IsReplica() || slices.ContainsFunc(o.Excused[:i], func(q *Proof) bool { return q.Accused() == proof.Accused() }) {
			return fmt.Errorf("%s is excused twice, or owes no receipt", proof.Accused())
		}
		if err := proof.Verify(p); err != nil {
			return err
		}
		if !proof.Bars(p, r) {
			return fmt.Errorf("the proof against %s is for a key that it no longer holds", proof.Accused())
		}
	}
	if o.Pledges != nil {
		if err := o.Pledges.Verify(r, o.Refusal.PledgeDigest()); err != nil {
			return fmt.Errorf("the pledges: %w", err)
		}
	}
	return nil
}

func (o *Outcome) verifyReceipts(p *pool.Pool, r *pool.Roster) error {
	digest := o.Digest()
	for i, rc := range o.Receipts {
		signedUnder, err := p.Roster(rc.Roster)
		if err != nil {
			return fmt.Errorf("a receipt: %w", err)
		}
		m := signedUnder.Member(pool.Replica(rc.Replica))
		if m == nil || signedUnder.Version < r.Version || i > 0 && rc.Replica <= o.Receipts[i-1].Replica ||
			!m.Keys.Message.Verify(rc.digest(digest), rc.Signature) {
			return fmt.Errorf("the receipt of replica-%d is repeated or not genuine", rc.Replica)
		}
	}
	return nil
}

func (o *Outcome) Code(c *wire.Coder) {
	wire.Optional(c, &o.Head)
	if o.Saved() {
		o.Seal.Code(c)
		wire.List(c, &o.Parts, pool.MaxAgents)
	} else {
		wire.Ref(c, &o.Refusal)
		wire.Optional(c, &o.Pledges)
		wire.Each(c, &o.Excused, pool.MaxReplicas/2, wire.Ref[Proof])
	}
	wire.List(c, &o.Receipts, pool.MaxReplicas)
}

func (f *Refusal) Code(c *wire.Coder) {
	f.Roster.Code(c)
	wire.Uint(c, &f.First)
	wire.Uint(c, &f.Last)
	wire.Uint(c, &f.InForce)
	f.Previous.Code(c)
	c.String(&f.Reason, MaxReasonBytes)
}

func (rc *Receipt) Code(c *wire.Coder) {
	wire.Uint(c, &rc.Replica)
	rc.Roster.Code(c)
	rc.Signature.Code(c)
}
