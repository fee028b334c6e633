package vault

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The thief fills the quota, says that no older entry is needed, and goes on signing once the key is retired.
func TestAnEnrolmentUndoesAllThatAThiefHasDoneToAVault(t *testing.T) {
	for _, plan := range []string{"outage", ""} {
		s := newStage(t, 3, 4)
		s.setQuota(1 << 20)
		start := Tenure{Era: 1, Entry: s.put("plan", []byte("outage"))}
		s.pass(2 * day)
		s.agents[0].up = false
		other := Entry{Stamp: start.Entry.Stamp}
		s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(start.Entry)}, Tip: other.Ref(), Entries: []Entry{other}})
		s.flood(MaxBoxBytes, true)
		s.pass(leastKept / 2)
		s.plant(Entry{Stamp: Stamp{thiefsRun * 3 / 2, 1}, Box: make([]byte, MaxBoxBytes)})
		if s.run(time.Second, nil); ReadEntry(s.replicas[0].disk, 1, start.Entry) == nil {
			t.Fatal("the thief has had the last true entry dropped or replaced")
		}
		if plan == "" {
			start.Entry = Ref{}
		}
		s.cfg.Era, s.cfg.Tenures = 1, map[int]Tenure{1: start}
		s.amend()
		s.plant(Entry{Stamp: Stamp{2*thiefsRun - 1, 1}})
		s.replicas[0].start()
		s.cut(s.replicas[2])
		s.expect("plan", plan)
		s.pass(2 * s.cfg.Period)
		s.expect("plan", plan)
		s.put("loads", make([]byte, 2*MaxBoxBytes))
	}
}

func TestARetiredKeyCountsForNothingOnceTheNewOneHasClaimed(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	s.cfg.Era = 1
	s.amend()
	if s.run(time.Second, nil); s.agents[0].writer.Phase() != Idle {
		t.Fatal("the old key's run goes on")
	}
	s.claims(s.agents[0])
	s.run(time.Second, nil)
	s.plant(Entry{Stamp: Stamp{thiefsRun, 9}})
	s.run(time.Second, nil)
	s.expect("plan", "outage")
}

// Replica 3 lies by showing each run only its own note.
func TestARunThatHasMissedItsOwnReplacementConfirmsNothing(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("no outage"))
	old, verify := s.agents[0], s.cfg.Verify
	old.own.Verify = func(p pool.Party, era uint64, d pool.Hash, s pool.Signature) bool {
		return era == 0 && verify(p, era, d, s)
	}
	s.cfg.Era = 1
	write := must(old.writer.Write(old.clock(), Change{"plan", []byte("outage")}))
	s.lost = func(from, to *node, _ wire.Value) bool {
		return from == old && old.writer.note == write.Stamp || from == s.replicas[2] && to == old
	}
	s.run(time.Second, nil)
	if !s.claims(s.add(old.party, 50*time.Millisecond)) {
		t.Fatal("the new run cannot claim")
	}
	old.receive(pool.Replica(3), &Receipt{Notes: []Note{s.note(write)}})
	if s.run(20*time.Second, nil); old.writer.note != write.Stamp || old.writer.Confirmed() == write.Stamp {
		t.Error("a write is confirmed that the new run will never see")
	}
}

func TestAThiefWithoutTheVaultsKeyCannotBringBackAnOldWrite(t *testing.T) {
	for _, restamped := range []bool{false, true} {
		s := newStage(t, 3, 4)
		agent := s.agents[0]
		old := *ReadEntry(agent.disk, 1, s.put("plan", []byte("no outage")))
		s.put("plan", []byte("outage"))
		if restamped {
			old.Run = thiefsRun
			s.plant(old)
		} else {
			agent.send(pool.Replica(1), &Offer{Notes: []Note{s.note(Ref{Stamp{thiefsRun, 1}, old.Ref().Digest})}})
		}
		if s.run(time.Second, nil); s.claims(agent) || agent.writer.Status().Problem == "" {
			t.Errorf("restamped %v: the agent is in phase %d, and shows no problem", restamped, agent.writer.Phase())
		}
	}
}

func TestAnotherVaultKeyIsAProblemAndNotAnEmptyVault(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	n := s.agents[0]
	n.writer = must(NewWriter(&n.own, Archive{n.disk, Key{99}, 1}, n.bytes, n.disk.stored))
	n.writer.Claim(n.clock())
	s.run(5*time.Second, nil)
	if _, err := n.writer.Write(n.clock()); err != ErrNotWriting || !strings.Contains(n.writer.Status().Problem, "vault.key") {
		t.Errorf("a write gives %v, and the problem is %q", err, n.writer.Status().Problem)
	}
	s.expect("plan", "outage")
}

func TestOnlyARegionsOwnNotesAreKept(t *testing.T) {
	s := newStage(t, 3, 4)
	others := Note{Region: 2, Stamp: Stamp{Run: 1}}
	others.Signature = s.sign(pool.Agent(1), others.digest(s.cfg.Pool))
	for _, n := range []Note{{Region: 1, Stamp: Stamp{Run: 1}}, others, s.note(Ref{Stamp: Stamp{Seq: 1}})} {
		shelf := s.agents[0].writer.shelf
		if shelf.takeNote(n); shelf.row() != (Row{Region: 1}) {
			t.Fatalf("%+v is kept", n)
		}
	}
}
