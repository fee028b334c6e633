package vault

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// replace gives a replica an empty disk, and reports whether that becomes ready.
func (s *stage) replace(n *node) bool {
	n.disk = newMemory()
	n.start()
	return s.ready(n)
}

func (s *stage) ready(n *node) bool {
	return s.run(20*time.Second, func() bool { return !n.keeper.Refilling() })
}

func TestDisksThatAreEachReplacedOnceTheLastIsReadyKeepEveryEntry(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		s := newStage(t, replicas, 20)
		var writes []Ref
		for i := range 300 {
			writes = append(writes, s.put("plan", fmt.Appendf(nil, "%3000d", i)))
		}
		for _, n := range s.agents[1:] {
			if !s.claims(n) || !s.confirms(n, Change{"plan", []byte("outage")}) {
				t.Fatal("a write is not confirmed")
			}
		}
		s.cut(s.agents...)
		entries := len(s.replicas[0].disk.entries)
		for _, n := range s.replicas {
			if !s.replace(n) || len(n.disk.entries) != entries {
				t.Fatalf("%s is refilling: %v, and has %d entries of %d", n.party, n.keeper.Refilling(), len(n.disk.entries), entries)
			}
		}
		s.cut()
		s.readBack()
		agent := s.agents[0]
		s.run(time.Minute, func() bool { return agent.writer.Status().Recalled })
		for i, at := range writes {
			if then, err := agent.archive().At(at); err != nil || string(then["plan"]) != fmt.Sprintf("%3000d", i) {
				t.Fatalf("write %d is not in the agent's archive: %v", i, err)
			}
		}
	}
}

func TestANewDiskIsNotReadyUntilEnoughSurePeersHaveSpoken(t *testing.T) {
	s := newStage(t, 5, 4)
	s.cut(s.replicas[3], s.replicas[4])
	s.put("plan", []byte("outage"))
	s.cut(s.replicas[2], s.agents[0]) // the last that has it
	s.replicas[1].disk = newMemory()
	s.replicas[1].start()
	if s.replace(s.replicas[0]) {
		t.Fatal("it is ready on the word of a peer that is refilling too")
	}
	if s.replicas[0].start(); !s.replicas[0].keeper.Refilling() {
		t.Fatal("a restart makes it ready")
	}
	s.lost = func(from, _ *node, m wire.Value) bool {
		_, page := m.(*Page)
		return from == s.agents[0] || page && from == s.replicas[2]
	}
	if s.ready(s.replicas[0]) {
		t.Fatal("it is ready with the note, but not its entry")
	}
	s.cut(s.replicas[1], s.agents[0])
	if !s.ready(s.replicas[0]) || len(s.replicas[0].disk.entries) == 0 {
		t.Error("three sure peers do not refill it")
	}
}

func TestNotesOfEntriesThatNobodyHasKeepNoReplicaFromBeingReady(t *testing.T) {
	s := newStage(t, 3, 4)
	at := Ref{Stamp{thiefsRun, 0}, pool.Hash{1}}
	s.every(2*time.Millisecond, func() {
		at.Seq++
		for _, r := range s.replicas {
			s.agents[0].send(r.party, &Offer{Notes: []Note{s.note(at)}})
		}
	})
	if s.run(time.Second, nil); !s.replace(s.replicas[0]) {
		t.Error("the replica is never ready")
	}
}

func TestAnAgentRefillsReplicasThatHaveAllLostItsVault(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("forecast", make([]byte, 3<<20))
	s.put("plan", []byte("outage"))
	for _, n := range s.replicas {
		n.disk = newMemory()
		n.start()
		s.agents[0].writer.Connected(n.party.ID)
	}
	s.run(5*time.Second, nil)
	s.expect("plan", "outage")
}

func TestDamageIsMendedThoughNobodyReadsTheEntry(t *testing.T) {
	s := newStage(t, 3, 4)
	first := s.put("plan", []byte("outage"))
	s.put("loads", []byte("high"))
	s.run(time.Second, nil)
	delete(s.replicas[0].disk.entries, Place{1, first.Stamp})
	if s.pass(scrubEvery + day); ReadEntry(s.replicas[0].disk, 1, first) == nil {
		t.Error("the entry is still missing")
	}
}

func TestAnEntryThatCouldNotBeSavedIsNotConfirmed(t *testing.T) {
	for _, failing := range []string{"the agent", "two replicas"} {
		s := newStage(t, 3, 4)
		s.put("plan", []byte("outage"))
		agent, broken := s.agents[0], s.replicas[:2]
		if failing == "the agent" {
			broken = s.agents[:1]
		}
		for _, n := range broken {
			n.disk.broken = errors.New("no room")
		}
		if s.confirms(agent, Change{"plan", []byte("no outage")}) {
			t.Errorf("a write is confirmed that %s could not save", failing)
		}
		if problem := agent.writer.Status().Problem; (problem != "") != (broken[0] == agent) {
			t.Errorf("while %s cannot save, the problem is %q", failing, problem)
		}
		for _, n := range broken {
			n.disk.broken = nil
		}
		if !s.run(2*time.Second, func() bool { return !agent.writer.Busy() }) {
			t.Errorf("the write still waits once %s can save", failing)
		}
	}
}

func TestAReplicaThatMissedAnEntryDoesNotSayThatItHoldsTheMap(t *testing.T) {
	s := newStage(t, 3, 4)
	s.cut(s.replicas[2])
	s.put("plan", []byte("outage"))
	s.lost = func(from, to *node, m wire.Value) bool {
		_, page := m.(*Page)
		return page || from == s.replicas[1] || to == s.replicas[1]
	}
	before := maps.Clone(s.replicas[2].disk.entries)
	if s.confirms(s.agents[0], Change{"loads", []byte("high")}) || len(before) > 0 {
		t.Error("a write is confirmed, though only one replica has the whole map")
	}
}

func TestTwoRestoredReplicasSettleNoClaimUntilTheyHaveCaughtUp(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("outage", []byte("old"))
	s.run(5*time.Second, nil)
	backups := []*memory{s.replicas[0].disk.clone(), s.replicas[1].disk.clone()}
	s.put("outage", []byte("new"))
	s.cut(s.replicas[2])
	s.after(5*time.Second, func() { s.lost = nil })
	for i, disk := range backups {
		MarkRestored(disk.stored)
		s.replicas[i].disk = disk
		s.replicas[i].start()
	}
	s.expect("outage", "new")
}

// Replicas 1, 2 and the liar 5 store the entry. Replica 1 is replaced while replica 2 is slow to answer.
func TestANewDiskOfFiveIsNotReadyOnALiarsWordThatAnEntryIsMissing(t *testing.T) {
	s := newStage(t, 5, 4)
	s.put("outage", []byte("old"))
	s.cut(s.replicas[2], s.replicas[3])
	head := s.put("outage", []byte("new"))
	s.replicas[4].say = func(e Envelope) wire.Value {
		if p, is := e.Message.(*Page); is {
			p.Entries = nil
		}
		return e.Message
	}
	s.cut(s.replicas[1])
	fresh := s.replicas[0]
	fresh.disk = newMemory()
	fresh.start()
	s.run(10*time.Second, nil)
	if !fresh.keeper.Refilling() && ReadEntry(fresh.disk, 1, head) == nil {
		t.Error("it is ready without a confirmed entry, of which one honest copy is left")
	}
}

// The write is on the disk that is lost, with the liar, and with a peer that is slow.
func TestANewDiskOfFiveIsNotReadyWhileALiarHidesAConfirmedNote(t *testing.T) {
	s := newStage(t, 5, 4)
	s.put("outage", []byte("old"))
	liar := s.replicas[4]
	before := liar.disk.clone()
	s.cut(s.replicas[2], s.replicas[3])
	head := s.put("outage", []byte("new"))
	liar.disk = before
	liar.start()
	fresh := s.replicas[0]
	fresh.disk = newMemory()
	fresh.start()
	s.cut(s.replicas[1], s.agents[0])
	s.run(10*time.Second, nil)
	if !fresh.keeper.Refilling() && ReadEntry(fresh.disk, 1, head) == nil {
		t.Fatal("it is ready without a confirmed entry, of which one honest copy is left")
	}
	s.cut(liar)
	s.run(time.Minute, nil)
	if fresh.keeper.Refilling() || ReadEntry(fresh.disk, 1, head) == nil {
		t.Error("it does not become ready once the slow peer is back")
	}
}
