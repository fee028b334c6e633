package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// This file guards the time between a change of the replicas' keys and the next outcome. What the old keys signed must
// still be honoured then, but whoever has come by them all can forge a refusal and its lock. A genuine one that no agent
// has signed has the signature of every replica, and so of this one. So the replica goes by what it remembers. If its disk was
// lost, it goes by a majority of the replicas, of which one is honest.

// mayBeForged reports whether a message holds such a refusal or lock that the replica cannot vouch for.
func (r *Replica) mayBeForged(m message.Message) bool {
	switch m := m.(type) {
	case *signed.Lock:
		return r.doubtsLock(m)
	case *signed.Proposal:
		return m.Earlier != nil && r.doubtsLock(m.Earlier)
	case *signed.Outcome:
		// If every replica's disk is old, the agents alone can show that the interval has an outcome.
		lost := !r.signer.Rejoined() && r.timetable.agentClocks.ahead(r.it.roster, m.Last()) > (len(r.it.roster.Agents)-1)/3
		return r.doubtsOutcome(m) && !lost
	case *message.Records:
		// The mesh has its own rule for a replica that is catching up.
		return r.signer.Rejoined() && slices.ContainsFunc(m.Outcomes, func(o *signed.Outcome) bool {
			return r.doubtsOutcome(o) && !r.majorityShows(func(s *message.ReplicaStatus) bool { return s.Committed >= o.Last() })
		})
	}
	return false
}

// doubtsOutcome reports whether a new outcome rests on retired keys, and the replica lacks the lock that it must have confirmed.
func (r *Replica) doubtsOutcome(o *signed.Outcome) bool {
	return o.Last() >= r.it.number && o.RestsOnRetiredKeys(r.self.pool()) && !r.holdsLockOn(o)
}

// doubtsLock reports whether a lock rests on retired keys, and either refuses the future or is of a ballot that the replica has not come to.
func (r *Replica) doubtsLock(l *signed.Lock) bool {
	o := l.Outcome()
	if l.Certificate.Agents != nil || !o.RestsOnRetiredKeys(r.self.pool()) || r.holdsLockOn(o) && !r.it.lock.Ballot().Before(l.Ballot()) {
		return false
	}
	opened := max(r.it.number, r.it.roster.Settings.IntervalAt(r.clock.Wall))
	remembered := o.Last() <= opened && !r.signer.Promised().Before(l.Ballot())
	return !remembered && !r.majorityShows(func(s *message.ReplicaStatus) bool {
		// Without counting the others that were emptied, one whole disk could not refill them.
		return s.Committed+1 == r.it.number && s.Locked == l.Ballot() || !r.barrier.founded && s.Version > 0 && !s.Founded
	})
}

func (r *Replica) holdsLockOn(o *signed.Outcome) bool {
	return r.it.lock != nil && r.it.lock.Digest() == o.Digest()
}

func (r *Replica) majorityShows(shows func(*message.ReplicaStatus) bool) bool {
	return r.peers.count(func(p *peer) bool { return shows(&p.status) }) >= r.it.roster.Majority()
}
