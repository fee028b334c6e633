package replica

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// This file finds a leader that the voters follow, and a round number that they will sign. It costs
// only time if it goes wrong: signer/headers.go keeps the leader from signing a number twice.

// A seat says who has agreed to follow the leader in its turn.
type seat int

const (
	unseated   seat = iota
	byReplicas      // all of them, which is enough only for a refusal
	byAgents        // a quorum of them, and a majority of the replicas
)

// takeSeat sees whether the leader may start. Enough voters must have said that they
// are in its turn, and shown it their locks. They confirm nothing more from earlier
// turns, so the leader knows of any outcome that may be committed.
//
// The signer will sign only if it has also seen the same kind of set in an earlier turn. So if the
// agents were in this turn before the leader first saw them, it gives the turn up.
func (l *leader) takeSeat() error {
	if l.seat == byAgents {
		return nil
	}
	own, roster := l.self.progress(), l.it.roster
	follows := func(p signed.Progress) bool { return p.Turn == own.Turn && own.Covers(p) }
	replicas, agents := 1, 0
	for _, p := range l.peers.all {
		if follows(p.status.Progress) && !p.status.Recovering && !l.evidenceStore.Bars(p.party) {
			replicas++
		}
	}
	greet := l.greet.Due(l.clock.Running, limits.Retry)
	newView := l.turns.NewView()
	for index := range roster.Agents {
		if p := l.agentStatus(index).Progress; follows(p) {
			agents++
		} else if greet && p.Turn < own.Turn {
			l.out.Post(l.it.agent(index), newView)
		}
	}
	// Only a refusal can do without the agents. Waiting for them otherwise costs
	// nothing, and tells the leader which round numbers they have used.
	refusing := l.it.overdue(l.clock.Wall) != 0 || l.it.lock != nil && l.it.lock.Head == nil
	withAgents := signed.Enough(roster, agents >= roster.Quorum(), replicas, false)
	switch {
	case withAgents && l.signer.SeenBefore(signer.WithAgents, own.Turn):
		l.seat = byAgents
	case signed.Enough(roster, false, replicas, refusing) && l.signer.SeenBefore(signer.ReplicasAlone, own.Turn):
		l.seat = byReplicas
	case withAgents:
		return signer.ErrNoSighting
	}
	return nil
}

// nextNumber picks the number of the next round. It is past all that the leader
// knows to be used, as far as the agents will go at once. It returns 0 if the turn
// has no number left.
func (l *leader) nextNumber() uint64 {
	it, turn := l.it, l.turns.Turn()
	if l.seat == byReplicas {
		// Without the agents it cannot tell what it has signed with them. So it keeps
		// to the numbers that this turn sets aside, which it never signs with them.
		if next := max(it.certified(), l.signer.Used(signer.ReplicasAlone)) + 1; signed.SetAside(next) {
			return next
		}
		return 0
	}
	used := max(it.certified(), l.signer.Used(signer.WithAgents))
	ceiling, skip := signed.RoundCeiling(turn, it.certified()), used
	unsure := l.round == nil || l.round.Certificate == nil // of what the agents have signed
	if unsure {
		skip = max(skip, it.roundStore.Highest(turn-1))
	}
	for index := range it.roster.Agents {
		if rep := it.reports.Newest(index); rep != nil {
			skip = max(skip, rep.After)
		}
		if m := l.agentStatus(index); unsure && m.Committed+1 == it.number {
			skip = max(skip, m.Signed)
		}
	}
	// Those were only the agents' word, so they cannot take all the room that is left.
	next := max(used, min(skip, ceiling-limits.MaxRoundJump/2)) + 1
	for signed.SetAside(next) {
		next++
	}
	if next > ceiling {
		return 0
	}
	return next
}
