package vault

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestOnlyAFinishedMoveUnderAPresentKeySupersedesACopy(t *testing.T) {
	const run = 1<<pool.EraShift + 50
	for name, c := range map[string]struct {
		shelf      shelf
		era, term  uint64
		superseded bool
	}{
		"a write after a move":     {shelf{cfg: new(Config), head: Note{Stamp: Stamp{run, 1}, Term: run}}, 1, 0, true},
		"a later run's claim":      {shelf{cfg: new(Config), claim: Note{Stamp: Stamp{Run: run + 1}, Term: run}}, 0, run - 1, true},
		"the copy's own write":     {shelf{cfg: new(Config), head: Note{Stamp: Stamp{run, 1}, Term: run}}, 1, run, false},
		"a move that was given up": {shelf{cfg: new(Config), claim: Note{Stamp: Stamp{Run: run}, Term: run}}, 1, 0, false},
		"a write under an old key": {shelf{cfg: new(Config), head: Note{Stamp: Stamp{run, 1}, Term: run}}, 2, 0, false},
	} {
		if c.shelf.supersedes(c.era, c.term) != c.superseded {
			t.Error(name)
		}
	}
}

func TestTheClaimOfACopyThatHasBeenSupersededIsNotTaken(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("1"))
	n := s.agents[0]
	run := func(c Copy) {
		n.start()
		n.writer.Be(c)
		n.writer.Claim(n.clock())
		s.run(5*time.Second, func() bool { return false })
	}
	run(Copy{Moving: true})
	term := n.writer.Copy().Term
	n.disk = newMemory()
	run(Copy{})
	if claim := s.replicas[0].keeper.desks.member(1).claim; !n.writer.Superseded() || n.writer.Phase() != Idle || claim.Run != term {
		t.Errorf("the move was in run %d, and the replica has the claim of %d", term, claim.Run)
	}
	if run(Copy{Moving: true}); n.writer.Superseded() || n.writer.Copy().Term <= term {
		t.Errorf("after moving back it is %+v", n.writer.Copy())
	}
}
