package signer

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// This file keeps an honest replica from signing two headers for one round, which would be proof
// that it had lied. While it runs, it just signs rising numbers. But it writes no number down: that
// would put a disk in the path of every round, and would not help if the disk came back old. So these
// rules keep it clear of whatever it signed before it started. The first three rule out a header of the
// same turn and kind of set, the fourth one of the other kind, and the last one of an earlier turn.
// model/headers searches them.
//
//   - The handshake. It signs nothing in a turn until a set of voters is in that turn. There are
//     two kinds of set: see Set.
//   - The probe. It does not lead the turn that it found when it rejoined. With its own disk, it
//     therefore leads no turn twice, even if everyone else lies.
//   - The sighting. Since its start it must also have seen the same kind of set in an earlier turn.
//     Two sets of one kind share a correct voter, whose turn only moves forward. So that kind of set
//     has not followed it in this turn before, even if its disk is old.
//   - The numbers set aside. Sets of different kinds may share no correct voter. So with the replicas
//     alone it uses only numbers that it never uses with the agents, and that belong to this turn.
//   - The jump. In an interval that it may have led in an earlier turn, it uses only numbers that no
//     earlier turn was allowed: those above signed.LastRound.

// These are a replica's refusals to lead.
const (
	ErrNotLeader   Refusal = "the turn is not the replica's, or began before it started"
	ErrNoHandshake Refusal = "too few voters have followed the replica into its turn"
	ErrNoSighting  Refusal = "it has restarted, and cannot show that it had not led this turn before"
	ErrMayBeUsed   Refusal = "the replica may have signed a header with that round number"
)

// A Set is one of the two kinds of set of voters that are enough: see signed.Enough.
type Set int

const (
	WithAgents    Set = iota // a quorum of the agents, and a majority of the replicas
	ReplicasAlone            // all the replicas, which can refuse an interval but not save one
)

// Sign signs a header as its leader. For a final round that is the leader's vote too: see
// [Voter.Sign], which also explains earlier.
func (r *Replica) Sign(h *signed.Header, earlier *signed.Lock, dispatchStore DispatchStore, out *machine.Output) error {
	if err := r.Heeds(h); err != nil {
		return err
	}
	set := WithAgents
	if signed.SetAside(h.Round) {
		set = ReplicasAlone
	}
	switch {
	case !r.Leads():
		return ErrNotLeader
	case !r.shook(set):
		return ErrNoHandshake
	case !r.SeenBefore(set, h.Turn):
		return ErrNoSighting
	case h.Round <= r.Used(set):
		return ErrMayBeUsed
	}
	if err := r.vote(h, earlier, dispatchStore, out); err != nil {
		return err
	}
	r.last = h.Slot()
	h.Sign(r.secret())
	return nil
}

// Leads reports whether the present turn is the replica's, and began after it rejoined.
func (r *Replica) Leads() bool {
	turn := r.turns.Turn()
	return r.rejoined && signed.LeaderOf(r.roster(), turn) == r.self.ID && turn > r.startedIn
}

// shook is the handshake: it reports whether a set of voters has reached the present turn.
func (r *Replica) shook(set Set) bool {
	return r.enough(set, r.seen, func(s sighting) bool { return s.furthestTurn >= r.turns.Turn() })
}

// SeenBefore is the sighting: it reports whether, since its start, the replica has seen a quorum of
// the agents, or all the other replicas, in an earlier turn than this one.
func (r *Replica) SeenBefore(set Set, turn uint64) bool {
	roster, before := r.roster(), func(s sighting) bool { return s.earliest.Turn < turn }
	if set == ReplicasAlone {
		return r.enough(set, r.seen, before)
	}
	return r.seen.count(roster.Agents, before) >= roster.Quorum()
}

// Used is the highest round number of the open interval that the replica may have signed with a
// kind of set. It signs only higher ones.
func (r *Replica) Used(set Set) (round uint64) {
	if r.last.Interval == r.interval() {
		round = r.last.Round
	}
	if set == ReplicasAlone || r.mayHaveLed() {
		round = max(round, signed.LastRound(max(r.turns.Turn(), 1)-1))
	}
	return round
}

// mayHaveLed reports whether the replica may have signed headers for the open interval, in an
// earlier turn, before it started. Both its own disk and the agents must rule that out. Either
// can do so in two ways: the replica had not had its first turn by then, or the pool had not
// reached this interval.
func (r *Replica) mayHaveLed() bool {
	firstTurn := uint64(r.self.ID)
	byDisk := r.startedIn < firstTurn || r.interval() > r.mayBeLed
	byAgents := r.SeenBefore(WithAgents, firstTurn) || r.savedSinceStart()
	return !byDisk || !byAgents
}

// savedSinceStart reports whether the dispatch in force cannot have been saved before the replica
// started. It took a quorum of agents to confirm that, and a quorum has been seen not to have yet.
func (r *Replica) savedSinceStart() bool {
	inForce, _ := r.latest.InForce()
	before := func(s sighting) bool { return s.confirmed() < inForce }
	return r.seen.count(r.roster().Agents, before) >= r.roster().Quorum()
}

// enough reports whether the replica itself, with the voters whose sightings pass a test, makes up
// a set of some kind.
func (r *Replica) enough(set Set, of sightings, passes func(sighting) bool) bool {
	roster := r.roster()
	quorum := set == WithAgents && of.count(roster.Agents, passes) >= roster.Quorum()
	return signed.Enough(roster, quorum, 1+of.count(roster.Replicas, passes), set == ReplicasAlone)
}

// sightings say where each of the other voters has been seen since the replica started.
type sightings map[pool.Party]sighting

// A sighting is the least and the most that a voter has claimed. A correct voter only moves forward,
// so those are its first word and its last. A liar gains nothing by it: it could have said either.
type sighting struct {
	earliest     signed.Progress
	furthestTurn uint64
}

func (all sightings) add(voter pool.Party, at signed.Progress) {
	s, seen := all[voter]
	if !seen {
		s.earliest = at
	}
	e := &s.earliest
	e.Version, e.Turn = min(e.Version, at.Version), min(e.Turn, at.Turn)
	if at.Committed < e.Committed || at.Committed == e.Committed && at.Locked.Before(e.Locked) {
		e.Committed, e.Locked = at.Committed, at.Locked
	}
	s.furthestTurn = max(s.furthestTurn, at.Turn)
	all[voter] = s
}

func (all sightings) count(members []*pool.Member, passes func(sighting) bool) (count int) {
	for _, m := range members {
		if s, seen := all[m.Party]; seen && passes(s) {
			count++
		}
	}
	return count
}

// confirmed is the newest interval whose outcome the voter may have confirmed when it was first seen.
func (s sighting) confirmed() uint64 {
	if s.earliest.Locked != (signed.Ballot{}) {
		return s.earliest.Committed + 1
	}
	return s.earliest.Committed
}
