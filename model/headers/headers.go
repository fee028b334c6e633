// Package headers is a model of why an honest replica never signs two headers
// for one round, although it writes no round number down and cannot tell whether
// its disk is old. Two such headers would be proof that it had lied.
//
// The model follows replica 1 through its turns and restarts, and watches what it
// signs for one interval. Three rules work together:
//
//   - The handshake. It signs nothing in a turn until enough voters are in that turn.
//   - The probe. After a start it asks enough voters, so it learns of every turn in
//     which it has signed. It does not lead the turn that it finds.
//   - The jump. In an interval that it may have led before it started, it uses only
//     numbers that no earlier turn was allowed: those above protocol.LastRound.
//
// A voter's turn and lock only move forward, and the more a probe learns the safer
// the replica is. So the worst runs are those in which voters move only when they
// must, the fewest answer, a probe takes no time and an old disk is empty. The
// model has just those.
package headers

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol"
)

// A voter is what a sound party shows in its Position.
type voter struct {
	turn   uint8
	locked uint8 // the newest interval in which it has locked; it holds all outcomes before
}

type state struct {
	v       [maxVoters]voter // replica 1, the other sound replicas, and then the sound agents
	settled uint8            // the newest interval that enough voters have confirmed

	// The rest of replica 1. Only its interval is on its disk.
	interval  uint8  // the oldest whose outcome it lacks
	startedIn uint8  // the turn that its probe found
	mayBeLed  uint8  // the newest interval that it may have led before it started
	shook     bool   // it has had the handshake of its present turn
	last      uint64 // the last round that it has signed since it started

	// What it has really signed for the watched interval.
	highest     uint64
	fell, twice bool
}

var properties = map[string]func(*config, *state) bool{
	// The replica's round numbers rise through the interval, so none is used twice.
	"rising": func(_ *config, s *state) bool { return !s.fell },
	// It never repeats its highest number. This follows from the above, and is here
	// so that a broken variant must show two headers for one round.
	"one_header": func(_ *config, s *state) bool { return !s.twice },
	// It never signs at all. This must break, or the others would mean nothing.
	"idle": func(_ *config, s *state) bool { return s.highest == 0 },
}

// Start is a new pool.
func (c *config) Start() state { return state{interval: 1} }

// Next calls f with each state that one move leads to.
func (c *config) Next(s *state, f func(*state, move)) {
	turn := s.v[0].turn
	if t := *s; int(turn) < c.lastTurn() {
		t.v[0].turn, t.shook = turn+1, false
		f(&t, move{"replica 1 learns that turn %d has begun", uint64(turn + 1), nil})
	}
	if t := *s; s.interval <= s.settled {
		t.interval++
		f(&t, move{"replica 1 gets the outcome of interval %d", uint64(s.interval), nil})
	}
	for i := range c.groups {
		if t, g := *s, &c.groups[i]; s.settled+1 < c.interval {
			t.settled++
			for _, i := range g.members {
				t.v[i].locked = t.settled
			}
			t.interval = max(t.interval, t.v[0].locked)
			f(&t, move{"interval %d is settled", uint64(t.settled), g})
		}
	}
	c.restart(s, f)
	if protocol.LeaderOf(c.roster, uint64(turn)) == 1 && (turn > s.startedIn || c.is("LEADS_WHERE_IT_STARTED")) {
		c.lead(s, f)
	}
}

// lead shakes hands, and then signs.
func (c *config) lead(s *state, f func(*state, move)) {
	turn := s.v[0].turn
	if !s.shook && !c.is("NO_HANDSHAKE") {
		for i := range c.groups {
			t, g := *s, &c.groups[i]
			if t.shook = true; g.members[0] != 0 {
				continue // a replica always hears itself
			}
			for _, i := range g.members {
				t.v[i].turn = max(t.v[i].turn, turn)
			}
			f(&t, move{"replica 1 has the handshake of turn %d", uint64(turn), g})
		}
		return
	}
	if s.interval != c.interval {
		return
	}
	above, limit := s.last, uint64(turn)
	if s.interval <= s.mayBeLed && !c.is("NO_JUMP") {
		above = max(above, protocol.LastRound(uint64(turn)-1))
	}
	if c.is("NO_LAST_ROUND") {
		limit = uint64(c.lastTurn())
	}
	// Other leaders and restarted agents can push its numbers up by any amount. The
	// first and the last that each turn adds stand for all those between.
	for earlier := range limit {
		for _, round := range []uint64{protocol.LastRound(earlier) + 1, protocol.LastRound(earlier + 1)} {
			if t := *s; round > above {
				t.fell, t.twice = s.fell || round <= s.highest, s.twice || round == s.highest
				t.last, t.highest = round, max(s.highest, round)
				f(&t, move{"replica 1 signs a header for round %d", round, nil})
			}
		}
	}
}

// restart wipes the replica's memory, and perhaps its disk, and has it probe.
func (c *config) restart(s *state, f func(*state, move)) {
	probe := func(t state, g *group, text string) {
		own := &t.v[0]
		for _, i := range g.members {
			own.turn, own.locked = max(own.turn, t.v[i].turn), max(own.locked, t.v[i].locked)
		}
		t.interval = max(t.interval, own.locked)
		t.startedIn, t.mayBeLed, t.shook, t.last = own.turn, t.interval, false, 0
		// An outcome can be settled although no voter that answered knows it yet. They
		// then show only their lock, and the replica may have led the next interval too.
		if own.locked == t.interval && !c.is("JUMP_IN_ONE_INTERVAL") {
			t.mayBeLed++
		}
		f(&t, move{text + ", and its probe finds turn %d", uint64(own.turn), g})
	}
	for i := range c.probes {
		t := *s
		if c.is("TURN_IN_MEMORY") {
			t.v[0].turn = 0
		}
		probe(t, &c.probes[i], "replica 1 restarts")
		if c.disk == "old" {
			t.v[0], t.interval = voter{}, 1
			probe(t, &c.probes[i], "replica 1 restarts with an empty disk")
		}
	}
}

// Pack puts the voters that are interchangeable in order.
func (c *config) Pack(s *state) state {
	k := *s
	order := func(a, b voter) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.locked, b.locked)) }
	slices.SortFunc(k.v[1:c.soundReplicas()], order)
	slices.SortFunc(k.v[c.soundReplicas():c.sound()], order)
	return k
}

// Unpack implements search.Model.
func (c *config) Unpack(k *state) state { return *k }

type move struct {
	format string
	number uint64
	with   *group
}

func (m move) String() string {
	text := fmt.Sprintf(m.format, m.number)
	if m.with != nil {
		text += " (" + m.with.name + ")"
	}
	return text
}
