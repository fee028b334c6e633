package coordinator

import (
	"errors"

	"tieline.dev/tieline/internal/protocol"
)

// This file keeps an honest leader from signing two headers for one round, which would
// be proof that it had lied. It writes no round number down, and cannot tell whether
// its disk is old. model/headers searches these rules.

// A seat says who has agreed to follow the leader in its turn.
type seat int

const (
	unseated   seat = iota
	byReplicas      // all of them, which is enough only for a refusal
	byAgents        // a quorum of them, and a majority of the replicas
)

var errMayHaveLed = errors.New("it has restarted, and cannot show that it had not led this turn before")

// takeSeat sees whether the leader may start. Enough voters must have said that they
// are in its turn, and shown it their locks. They confirm nothing more from earlier
// turns, so the leader knows of any outcome that may be settled.
//
// It must also have seen the same kind of set in an earlier turn since it started. Those
// two sets share a sound voter, so the same kind of set never seats it twice in one turn.
// If the agents were in its turn before it first saw them, it gives the turn up.
func (l *leader) takeSeat() error {
	if l.seat == byAgents {
		return nil
	}
	own, roster := l.position(), l.it.roster
	follows := func(p protocol.Position) bool { return p.Turn == own.Turn && own.Covers(p) }
	replicas, agents := 1, 0
	for _, p := range l.peers {
		if follows(p.status.Position) && !p.status.HeldBack && !l.docket.Bars(p.party) {
			replicas++
		}
	}
	greet := l.greet.Due(l.now(), protocol.Retry)
	handover := l.turns.Handover()
	for position := range roster.Agents {
		if p := l.standing(position).Position; follows(p) {
			agents++
		} else if greet && p.Turn < own.Turn {
			l.out.Post(l.agent(position), handover)
		}
	}
	// Only a refusal can do without the agents. Waiting for them otherwise costs
	// nothing, and tells the leader which round numbers they have used.
	refusing := l.it.overdue(l.clock.Wall) != 0 || l.it.lock != nil && l.it.lock.Head == nil
	withAgents := protocol.Enough(roster, agents >= roster.Quorum(), replicas, false)
	switch {
	case withAgents && l.past.NeverLedAgents(roster, own.Turn):
		l.seat = byAgents
	case protocol.Enough(roster, false, replicas, refusing) && l.past.NeverLedReplicas(roster, own.Turn):
		l.seat = byReplicas
	case withAgents:
		return errMayHaveLed
	}
	return nil
}

// mayHaveLed reports whether the replica may have signed headers for this interval, in
// an earlier turn, before it started. Its own disk and its probe must rule that out,
// and so must the agents. Replica k's first turn is turn k.
func (l *leader) mayHaveLed() bool {
	it, firstTurn := l.it, uint64(l.self.ID)
	inForce, _ := l.chain.Latest().InForce()
	return it.number <= l.start.interval && l.start.turn >= firstTurn ||
		!l.past.SavedSinceStart(it.roster, inForce) && !l.past.NeverLedAgents(it.roster, firstTurn)
}

// nextNumber picks the number of the next round. It is past all that the leader
// knows to be used, as far as the agents will go at once. It returns 0 if the turn
// has no number left.
func (l *leader) nextNumber() uint64 {
	it, turn := l.it, l.turns.Turn()
	used := max(it.certified(), it.signed)
	if l.seat == byReplicas {
		// Without the agents it cannot tell what it has signed with them. So it keeps
		// to the numbers that this turn sets aside, which it never signs with them.
		if next := max(used, protocol.LastRound(turn-1)) + 1; protocol.SetAside(next) {
			return next
		}
		return 0
	}
	if l.mayHaveLed() { // those numbers were all in earlier turns
		used = max(used, protocol.LastRound(turn-1))
	}
	ceiling, skip := protocol.RoundCeiling(turn, it.certified()), used
	unsure := l.round == nil || l.round.Certificate == nil // of what the agents have signed
	if unsure {
		skip = max(skip, it.book.Highest(turn-1))
	}
	for position := range it.roster.Agents {
		if rep := it.reports.Newest(position); rep != nil {
			skip = max(skip, rep.After)
		}
		if m := l.standing(position); unsure && m.Settled+1 == it.number {
			skip = max(skip, m.Signed)
		}
	}
	// Those were only the agents' word, so they cannot take all the room that is left.
	next := max(used, min(skip, ceiling-protocol.MaxRoundJump/2)) + 1
	for protocol.SetAside(next) {
		next++
	}
	if next > ceiling {
		return 0
	}
	return next
}
