package replica

import (
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// What the replicas' old keys signed must still be honoured after those keys have changed, but whoever has come by them
// all can forge a refusal and its lock. So such a thing is only its sender's word. A genuine one has the signature of every
// replica, and so of this one, which therefore goes by what it remembers. If its disk was lost, it goes by so many
// others that one is honest. History has the same rule, in package history.

// mayBeForged reports whether a message holds such a refusal or lock that nobody trustworthy has vouched for.
func (r *Replica) mayBeForged(from pool.Party, m message.Message) bool {
	switch m := m.(type) {
	case *signed.Lock:
		return r.doubtsLock(from, m)
	case *signed.Proposal:
		return m.Earlier != nil && r.doubtsLock(from, m.Earlier)
	case *signed.Outcome:
		return r.doubtsOutcome(m) && !r.agentsVouch(from, m)
	}
	return false
}

// doubtsOutcome reports whether a new outcome rests on retired keys, and the replica has not confirmed it, as it must have.
func (r *Replica) doubtsOutcome(o *signed.Outcome) bool {
	own := r.signer.Lock()
	return o.Last() >= r.it.number && o.RestsOnRetiredKeys(r.self.pool()) && (own == nil || own.Digest() != o.Digest())
}

// agentsVouch notes who has sent an outcome, and reports whether more agents have than can be dishonest.
// If every replica's disk is old, they alone can show that the interval has one.
func (r *Replica) agentsVouch(from pool.Party, o *signed.Outcome) bool {
	digest, senders := o.Digest(), 0
	r.sentOutcome[from] = digest
	for _, agent := range r.it.roster.Agents {
		if r.sentOutcome[agent.Party] == digest {
			senders++
		}
	}
	return senders > (len(r.it.roster.Agents)-1)/3
}

// doubtsLock notes who has sent a lock. It reports whether that rests on retired keys, and either refuses the future, or
// is vouched for neither by the replica's own memory nor by a majority.
func (r *Replica) doubtsLock(from pool.Party, l *signed.Lock) bool {
	held := r.it.lock != nil && r.it.lock.Digest() == l.Digest() && !r.it.lock.Ballot().Before(l.Ballot())
	if held || !l.Certificate.RestsOnRetiredKeys(r.self.pool()) {
		return false
	}
	header := l.Certificate.Header.Digest()
	r.sentLock[from] = header
	vouching := r.peers.count(func(p *peer) bool {
		// Without counting the others that were emptied, one whole disk could not refill them.
		return r.sentLock[p.party] == header || !r.barrier.founded && p.status.Version > 0 && !p.status.Founded
	})
	opened := max(r.it.number, r.it.roster.Settings.IntervalAt(r.clock.Wall))
	return l.Outcome().Last() > opened || !r.signer.MayHaveSigned(l) && vouching < r.it.roster.Majority()
}
