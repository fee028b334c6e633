package replica

import (
	"maps"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (b *bench) note(region int, count uint64) *signed.RevisionNote {
	roster := b.p.Pool.Current()
	n := &signed.RevisionNote{Region: region, Revision: signed.Revision{Version: roster.Version, Count: count}}
	n.Signature = b.p.Secret(pool.Agent(region)).Sign(n.Digest(roster))
	return n
}

// expectNote has a region's agent ask for its note.
func (b *bench) expectNote(region int, want *signed.RevisionNote) {
	b.Helper()
	b.forget()
	b.send(pool.Agent(region), new(message.Note))
	if got := sent[message.Note](b).Signed; (got == nil) != (want == nil) || got != nil && *got != *want {
		b.Errorf("region %d is shown %+v, want %+v", region, got, want)
	}
}

func TestAReplicaKeepsEachAgentsNewestNoteThroughARestart(t *testing.T) {
	b := ready(t)
	newest := b.note(1, 7)
	b.send(pool.Agent(1), &message.Note{Signed: newest}, &message.Note{Signed: b.note(1, 6)})
	if !sent[message.Note](b).Stored {
		t.Error("the agent is not told that its note is stored")
	}
	b.restart()
	b.expectNote(1, newest)
	b.expectNote(2, nil)

	retired := b.note(1, 1<<53-1)
	b.amend(pool.Agent(1))
	newest = b.note(1, 1)
	b.send(pool.Agent(1), &message.Note{Signed: newest})
	b.send(peer2, &message.Notes{List: []*signed.RevisionNote{retired}})
	b.expectNote(1, newest)
}

func TestAReplicaKeepsNoNoteThatItsAgentDidNotSign(t *testing.T) {
	b := ready(t)
	raised, unversioned, stranger := b.note(1, 7), b.note(1, 7), b.note(1, 7)
	raised.Count, unversioned.Version, stranger.Region = 8, 0, 9
	for _, c := range []struct {
		from pool.Party
		m    message.Message
	}{
		{pool.Agent(1), &message.Note{Signed: raised}},
		{pool.Agent(2), &message.Note{Signed: b.note(1, 7)}},
		{peer2, &message.Notes{List: []*signed.RevisionNote{raised, b.note(2, 1)}}},
		{peer2, &message.Notes{List: []*signed.RevisionNote{b.note(3, 1), b.note(3, 2)}}},
	} {
		b.forget()
		if b.send(c.from, c.m); !b.says(machine.Rejected, "revision") {
			t.Errorf("it does not reject %+v from %s", c.m, c.from)
		}
	}
	b.send(pool.Agent(1), &message.Note{Signed: unversioned})
	b.expectNote(1, nil)
	b.expectNote(2, nil)
	b.forget()
	if b.send(peer2, &message.Notes{List: []*signed.RevisionNote{stranger}}); b.says(machine.Rejected, "") {
		t.Error("a peer may still hold the note of a region that has left")
	}
}

func TestAReplicaRefillsAPeerThatComesBack(t *testing.T) {
	b := ready(t)
	b.send(peer2, &message.Notes{List: []*signed.RevisionNote{b.note(1, 7), b.note(2, 3)}})
	b.expectNote(2, b.note(2, 3))
	if b.wait(2 * time.Second); sent[message.Notes](b) != nil {
		t.Error("it repeats its notes at once")
	}
	b.Connected(b.now, leader1)
	if b.wait(2 * time.Second); sent[message.Notes](b) == nil || len(sent[message.Notes](b).List) != 2 {
		t.Error("the peer is not sent the notes")
	}
}

// The replica's disk takes 100 ms over each write, and an agent has a new note at every step.
func TestAnAgentCannotKeepAReplicaWriting(t *testing.T) {
	b := ready(t)
	const write, steps = 100 * time.Millisecond, 200
	var writing time.Duration
	start := b.now
	for count := range uint64(steps) {
		b.deliver(pool.Agent(1), &message.Note{Signed: b.note(1, count+1)})
		if out := b.Step(b.now); len(out.Store) == 2 && out.Store[revisionKey(1)] != nil {
			b.now, writing = b.now.Add(write), writing+write
		} else {
			b.now = b.now.Add(10 * time.Millisecond)
		}
	}
	if all := b.now.Sub(start); writing == 0 || writing > all/10+write {
		t.Errorf("it spent %v of %v on notes while an interval was open", writing, all)
	}
	b.forget()
	if b.wait(limits.IdleHeartbeat); sent[message.Note](b) == nil || !sent[message.Note](b).Stored {
		t.Error("the last note is never stored, or its agent is not told")
	}
}

func TestAReplicaForgetsTheNoteOfARegionThatHasLeft(t *testing.T) {
	b := ready(t)
	former := b.note(1, 7)
	b.send(pool.Agent(1), &message.Note{Signed: former})
	b.send(peer2, &message.Amendments{List: b.p.Readmit(1)})
	b.send(peer2, &message.Notes{List: []*signed.RevisionNote{former}})
	if b.expectNote(1, nil); b.stored[revisionKey(1)] != nil {
		t.Error("the note is still on its disk")
	}
}

func TestPeersCannotMakeAReplicaForgetTheNoteThatItsAgentGaveIt(t *testing.T) {
	b := ready(t)
	given := b.note(1, 7)
	b.send(pool.Agent(1), &message.Note{Signed: given})
	for count := range uint64(3) {
		b.send(peer2, &message.Notes{List: []*signed.RevisionNote{b.note(1, 8+count)}})
		b.wait(limits.IdleHeartbeat)
		b.restart()
	}
	b.expectNote(1, b.note(1, 10))
	if got := sent[message.Note](b).Displaced; got == nil || *got != *given {
		t.Errorf("the agent is shown %+v, want %+v", got, given)
	}
	b.send(pool.Agent(1), &message.Note{Signed: b.note(1, 11)})
	b.send(peer2, &message.Notes{List: []*signed.RevisionNote{b.note(1, 11)}})
	if b.expectNote(1, b.note(1, 11)); sent[message.Note](b).Displaced != nil {
		t.Error("a note that it has already is taken to displace one")
	}
	b.restart()
	if b.expectNote(1, b.note(1, 11)); sent[message.Note](b).Displaced != nil {
		t.Error("it has no room for the next note that is displaced")
	}
}

func TestAReplicaWhoseDiskWasLostIsUnsureOfItsNotesUntilItHasThemBack(t *testing.T) {
	for name, lose := range map[string]func(stored map[string][]byte){
		"emptied":  func(stored map[string][]byte) { clear(stored) },
		"restored": MarkRestored,
	} {
		t.Run(name, func(t *testing.T) {
			b := ready(t)
			expect := func(when string, region int, want bool) {
				t.Helper()
				b.forget()
				if b.send(pool.Agent(region), new(message.Note)); sent[message.Note](b).Unsure != want {
					t.Errorf("%s, it tells region %d that it is unsure: %t", when, region, !want)
				}
			}
			restart := func() { // by now it has caught up with the pool's history
				b.wait(limits.IdleHeartbeat)
				maps.Copy(b.stored, Founded())
				b.restart()
			}
			expect("with a whole disk", 1, false)
			lose(b.stored)
			b.restart()
			some := &message.Notes{List: []*signed.RevisionNote{b.note(1, 7)}}
			b.send(peer2, some, some)
			expect("with one peer's notes", 1, true)
			b.send(pool.Agent(2), &message.Note{Signed: b.note(2, 1)})
			forged := b.note(1, 8)
			forged.Count++
			b.send(pool.Agent(1), &message.Note{Signed: forged})
			expect("with a note that its agent did not sign", 1, true)
			restart()
			expect("after a restart", 1, true)
			expect("with its agent's own note", 2, false)
			b.send(peer2, some)
			b.send(leader1, &message.Notes{List: []*signed.RevisionNote{b.note(1, 8)}})
			expect("with both peers' notes", 1, false)
			restart()
			expect("with those, after a restart", 1, false)
		})
	}
}

// emptied returns a replica that has lost its disk.
func emptied(t *testing.T, replicas int) *bench {
	b := startedIn(t, pooltest.NewWithReplicas(replicas, 4, 3), map[string][]byte{})
	b.send(peer2)
	return b
}

func TestAReplicaOfFiveIsSureOnceThreeSurePeersHaveSentTheirNotes(t *testing.T) {
	sure, unsure := new(message.Notes), &message.Notes{Unsure: true}
	for name, last := range map[string]struct {
		id    int
		notes *message.Notes
	}{"a third is sure": {4, sure}, "all have sent theirs": {5, unsure}} {
		t.Run(name, func(t *testing.T) {
			b := emptied(t, 5)
			b.send(leader1, sure, sure)
			b.send(peer2, sure)
			b.send(pool.Agent(4), sure)
			if b.send(pool.Replica(4), unsure); !b.Snapshot().AwaitsNotes {
				t.Fatal("it went by two peers, which may both lie, and by an emptied disk")
			}
			b.send(pool.Replica(last.id), last.notes)
			if b.send(pool.Agent(1), new(message.Note)); b.Snapshot().AwaitsNotes || sent[message.Note](b).Unsure {
				t.Error("it still waits")
			}
		})
	}
}

func TestAReplicaAwaitsItsNotesUntilTheyAreOnItsDisk(t *testing.T) {
	for name, give := range map[string]func(b *bench, region int){
		"from the agents": func(b *bench, region int) { b.send(pool.Agent(region), &message.Note{Signed: b.note(region, 1)}) },
		"from the peers": func(b *bench, region int) {
			b.send(pool.Replica(1+region/4), &message.Notes{List: []*signed.RevisionNote{b.note(region, 1)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := emptied(t, 3)
			for region := 1; region <= 4; region++ {
				if !b.Snapshot().AwaitsNotes {
					t.Fatal("it does not wait for the note of region", region)
				}
				b.revisions.doneAt = b.clock.Running + time.Hour // so no write for notes alone is due
				give(b, region)
			}
			if b.Snapshot().AwaitsNotes {
				t.Fatal("it still waits")
			}
			maps.Copy(b.stored, Founded())
			if b.restart(); b.Snapshot().AwaitsNotes {
				t.Error("it waits again after a restart")
			}
			b.expectNote(4, b.note(4, 1))
		})
	}
}

func TestAPeerThatIsBeingRefilledIsToldThatThereAreNoNotes(t *testing.T) {
	b := ready(t)
	if b.wait(2 * time.Second); sent[message.Notes](b) != nil {
		t.Fatal("it sends an empty list for which nobody waits")
	}
	b.send(peer2, &message.Notes{Unsure: true})
	if b.wait(time.Second); sent[message.Notes](b) == nil || sent[message.Notes](b).Unsure {
		t.Error("the peer is left waiting")
	}
	clear(b.stored)
	b.restart()
	if b.heartbeat(); sent[message.Notes](b) == nil || !sent[message.Notes](b).Unsure {
		t.Error("it does not say that it waits for notes itself")
	}
}
