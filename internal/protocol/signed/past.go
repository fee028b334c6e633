package signed

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// This file is the door for the outcomes and proofs of formats 1 to 4: see package past.

// FromPast makes a proof of an old one. Only its methods tell anything of it, and its Offence.
func FromPast(old *past.Proof) *Proof {
	p := &Proof{Offence: Offence(old.Offence) + (Miscomputation - past.Miscomputation), past: old}
	p.Headers[0] = Header(old.Header)
	return p
}

// Past is the old proof that p stands for, or nil.
func (p *Proof) Past() *past.Proof { return p.past }

// Unchecked reports whether the proof rests on the arithmetic of a past format. Such a proof
// passes Verify only if the switch lists its key as convicted.
func (p *Proof) Unchecked() bool { return p.past != nil && p.Offence != DoubleReport }

// VerifySigned is Verify, but an Unchecked proof passes if the accused has signed what it holds. So the
// caller must have another reason to believe such a proof: see [past.UncheckedError].
func (p *Proof) VerifySigned(of *pool.Pool) error { return past.UnlessUnchecked(p.Verify(of)) }

// codePast reports whether the proof is an old one, and if so codes it.
func (p *Proof) codePast(c *wire.Coder) bool {
	switch {
	case p.past != nil:
		p.past.Code(c)
	case past.BeginsProof(c.Peek()):
		old := new(past.Proof)
		old.Code(c)
		*p = *FromPast(old)
	}
	return p.past != nil
}

// refusedByAllReplicas reports whether o was committed without the agents, as a refusal could be in format 1 or 2.
func (o *Outcome) refusedByAllReplicas(voters *pool.Roster) bool {
	return voters.IsFormat1or2() && !o.Saved() && len(o.Receipts) == len(voters.Replicas)
}

// checkAgainstSwitch holds o to the old ledger as the switch closed it, if o is old or is for one of its intervals.
func (o *Outcome) checkAgainstSwitch(p *pool.Pool, voters *pool.Roster) error {
	first, _ := o.Span()
	closing := p.Closing()
	if closing == nil || !voters.IsFormat1or2() && first > closing.Closes || o.AgreesWith(closing) {
		return nil
	}
	return fmt.Errorf("by pool.json, that was not the outcome of interval %d when the format was switched", o.Last())
}

// AgreesWith reports whether an outcome of format 1 or 2 still counts once its ledger has been closed like this.
//
// The pool may have stopped with the next interval confirmed, and in nobody's ledger but a liar's. That outcome
// counts too. A quorum of agents is locked on it, and locks outlast the switch, so the pool can commit no other.
func (o *Outcome) AgreesWith(closing *pool.Closing) bool {
	if first, _ := o.Span(); first == closing.Closes+1 {
		return o.Confirmed != nil
	}
	return closing.Admits(o.Saved(), o.Last(), o.Digest())
}

// RestsOnRetiredKeys reports whether no agent has confirmed o, and one of the replicas that did has since been given
// other keys. Whoever has come by the old ones can make such an outcome at any time, so it is only its sender's word.
func (o *Outcome) RestsOnRetiredKeys(p *pool.Pool) bool {
	return o.Confirmed == nil && p.RekeyedSince(o.Voters)
}

// BorneOut reports whether a reader that is offline can rely on o, given other outcomes. All must have been verified.
//
// A refusal that rests on retired keys needs two of them: the dispatch that it leaves in force, if any, and a later
// outcome that follows the same dispatch and does not rest on such keys. Those show that nothing was saved in between.
//
// This is only for a pool.json that is still in format 2. Format 1 had no such rule, and the switch lists the
// refusals. It is the pool's format that counts, and not that of the roster which o names, since a forger chooses
// that.
func (o *Outcome) BorneOut(p *pool.Pool, others []*Outcome) bool {
	if p.Current().Format != 2 || !o.RestsOnRetiredKeys(p) {
		return true
	}
	inForce, previous := o.InForce()
	before := func(b *Outcome) bool { return b.Last() == inForce && b.Digest() == previous }
	after := func(a *Outcome) bool {
		first, _ := a.Span()
		return first > o.Last() && a.Previous() == previous && !a.RestsOnRetiredKeys(p)
	}
	return (inForce == 0 && previous.IsZero() || slices.ContainsFunc(others,
		before)) && slices.ContainsFunc(others, after)
}

// BearerIn looks through one history for what [Outcome.BorneOut] needs, and returns the later outcome that bears o
// out. It fails if there is none. get returns the verified outcome of an interval. The likely bearer, which may be
// nil, is tried first, so that a long run of refusals is read once and not once for each.
func (o *Outcome) BearerIn(p *pool.Pool, likely *Outcome,
	get func(interval uint64) (*Outcome, error)) (*Outcome, error) {
	var inForce []*Outcome
	if interval, _ := o.InForce(); interval > 0 {
		saved, err := get(interval)
		if err != nil {
			return nil, err
		}
		inForce = append(inForce, saved)
	}
	if likely != nil && o.BorneOut(p, append(inForce, likely)) {
		return likely, nil
	}
	later := o
	for later.RestsOnRetiredKeys(p) {
		next, err := get(later.Last() + 1)
		if err != nil {
			return nil, err
		}
		if !next.Follows(p, later) {
			break
		}
		later = next
	}
	if !o.BorneOut(p, append(inForce, later)) {
		return nil, errors.New("the outcomes around it tell another history")
	}
	return later.Summary(), nil
}
