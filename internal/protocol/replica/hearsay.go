package replica

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A lock whose certificate rests on retired keys may be forged. Unless so many parties send it that one is honest, it is
// hearsay. A party never takes hearsay for its own lock, claims it or passes it on. So every lock that an honest party
// holds is genuine, and a forger cannot set two of them against each other. But the sender may be honest, and be locked:
//
//   - Its claim to that lock holds nothing up, except that reads wait for the interval's outcome.
//   - Once the time is up, a leader puts each sender's hearsay forward in turn.
//   - A witness signs for it as it would for a new refusal, only if it finds for itself that the time is up.
//
// Retired keys can also complete a lock that only the agents had signed. That is hearsay if it refuses an interval whose time is
// not up, or if the replica's signer withstands it. Any other is taken from one sender, and a dispatch must be: a single replica
// may be all that is left to show a new disk that it was saved.
//
// None of this can give an interval two outcomes, since that rests only on what the signers of locked voters decline.

// hearsay is the last such lock that one party has sent.
type hearsay struct {
	lock    *signed.Lock
	closed  *signed.Refusal // in place of that, if it has shown a refusal as committed: see reaffirm.go
	triedIn uint64          // the last turn in which the replica, as leader, went by that party's word
}

// holdsOutcomeOf reports whether the replica's own lock, which is genuine, is on the same outcome as another.
func (it *interval) holdsOutcomeOf(l *signed.Lock) bool {
	return it.lock != nil && it.lock.Digest() == l.Digest()
}

// hasHearsay reports whether any party has sent some. Its refusal may be committed.
func (it *interval) hasHearsay() bool {
	for _, h := range it.hearsay {
		if h.lock != nil || h.closed != nil {
			return true
		}
	}
	return false
}

// doubtsLock reports whether a lock is hearsay, and if so notes who has sent it.
func (r *Replica) doubtsLock(from pool.Party, l *signed.Lock) bool {
	it, whole := r.it, r.self.pool()
	early := l.MayBeForged(whole) && l.Head == nil && l.Outcome().Last() > it.overdue(r.clock.Wall)
	needsVouching, withstood := early || l.Certificate.RestsOnRetiredKeys(whole), r.signer.Withstands(l)
	if it.holdsOutcomeOf(l) && !it.lock.Ballot().Before(l.Ballot()) || !needsVouching && !withstood {
		return false
	}
	if !r.mayBeHearsay(l.Outcome()) || l.Verify(whole) != nil {
		return true
	}
	it.hearsay[from] = hearsay{lock: l, triedIn: it.hearsay[from].triedIn}
	refusable := max(it.number, it.overdue(r.clock.Wall)) // the open interval may be infeasible
	return withstood || l.Outcome().Last() > refusable || !r.vouchedFor(l)
}

// mayBeHearsay reports whether an outcome could be that of the open interval. Reads must not wait for one that has not even opened.
func (r *Replica) mayBeHearsay(o *signed.Outcome) bool {
	return (r.it.roster.Settings.OnDemand() || r.it.opening.open) && r.chain.Accepts(r.self.pool(), o)
}

// vouchedFor reports whether a majority of the replicas have sent a lock, or more agents than can be dishonest.
func (r *Replica) vouchedFor(l *signed.Lock) bool {
	sent := func(party pool.Party) bool {
		other := r.it.hearsay[party].lock
		return other != nil && other.Digest() == l.Digest() && other.Ballot() == l.Ballot()
	}
	replicas := r.peers.count(func(p *peer) bool {
		// Without counting the others that were emptied, one whole disk could not refill them.
		return sent(p.party) || !r.barrier.founded && p.status.Version > 0 && !p.status.Founded
	})
	agents := 0
	for _, agent := range r.it.roster.Agents {
		if sent(agent.Party) {
			agents++
		}
	}
	return replicas >= r.it.roster.Majority() || agents > (len(r.it.roster.Agents)-1)/3
}

// withoutHearsay is a voter's progress, less its claim to a lock that it has shown to be hearsay. A liar gains nothing by
// that, since it could have claimed no lock.
//
// A replica that knows its disk to be lost may have confirmed that lock. So it first waits until a majority of the
// replicas have shown their locks, in case those vouch for it.
//
// A lock that the agents have signed may be committed with only one replica left to show it, and no replica can tell that
// its own disk is old. So that claim stands, until the time is up and the lock is taken.
func (r *Replica) withoutHearsay(from pool.Party, at signed.Progress) signed.Progress {
	own := r.self.progress()
	shown := func(party pool.Party, at signed.Progress) bool {
		return at.Committed == own.Committed && at.Locked == r.it.hearsay[party].lock.Ballot()
	}
	if own.Covers(at) || !shown(from, at) {
		return at
	}
	level := r.peers.count(func(p *peer) bool {
		return p.status.Version > 0 && (own.Covers(p.status.Progress) || shown(p.party, p.status.Progress))
	})
	l := r.it.hearsay[from].lock
	awaited := l != nil && l.Certificate.Agents != nil && !r.signer.Withstands(l)
	if !awaited && (r.barrier.founded || level >= r.it.roster.Majority()) {
		at.Locked = signed.Ballot{}
	}
	return at
}

// chooseHearsay returns the hearsay that the leader will put forward in this turn. It is empty if the leader goes by what it
// holds itself. It cannot tell whose word is true, so it takes the party that has waited longest, and itself first.
func (l *leader) chooseHearsay() *hearsay {
	it, chosen := l.it, l.self.party
	for _, m := range it.roster.Members() {
		if h := it.hearsay[m.Party]; h.triedIn < it.hearsay[chosen].triedIn && l.mayPutForward(h) {
			chosen = m.Party
		}
	}
	h := it.hearsay[chosen]
	h.triedIn = l.turns.Turn()
	it.hearsay[chosen] = h
	return &h
}

// mayPutForward reports whether hearsay refuses only what the leader would. A lock must also be later than the leader's own.
func (l *leader) mayPutForward(h hearsay) bool {
	f := h.closed
	if l.it.lock.Ballot().Before(h.lock.Ballot()) && h.lock.Ballot().Turn < l.turns.Turn() {
		f = h.lock.Refusal
	}
	return f != nil && f.Last <= l.it.overdue(l.clock.Wall) && l.timetable.allowsRefusal(f.Last)
}
