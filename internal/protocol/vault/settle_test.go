package vault

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Replica 3 signs the last tick, and is replaced. Its honest successor then hears only one agent of four.
func TestTheSuccessorOfALiarSettlesNothingWithoutAQuorum(t *testing.T) {
	s := newStage(t, 3, 4)
	agent, third := s.agents[0], s.replicas[2]
	third.send(pool.Replica(1), s.inventory(Inventory{Replica: 3, Version: 1, Tick: 1<<pool.EraShift - 1}))
	s.run(5*time.Second, nil)
	third.disk, s.cfg.Era = newMemory(), 1
	third.start()
	s.run(5*time.Second, nil)
	s.lost = func(from, to *node, _ wire.Value) bool {
		return !(from == agent && to == third || from == third && to == agent)
	}
	if s.claims(agent); agent.writer.replicas[3].settled == agent.writer.note {
		t.Error("an honest replica has settled a claim that no other agent has heard of")
	}
}

// Replica 3 lies by forgetting. Replica 1 settles a write with agents 1 to 3 of four. The pool then grows to thirteen,
// and replica 2 is asked for the vault while it hears all but replica 1, and agents 2 and 3. That is a quorum of the new roster.
func TestAQuorumOfNewMembersCannotHideWhatTheOldOnesMarked(t *testing.T) {
	s := newStage(t, 3, 4)
	s.cut(s.replicas[1], s.agents[3])
	s.put("plan", []byte("outage"))
	s.cut(s.replicas[0], s.agents[1], s.agents[2])
	s.replicas[2].disk = newMemory()
	s.replicas[2].start()

	founders := quorumOf(s.cfg.Regions, 3)
	s.cfg.Regions = []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
	s.cfg.Quorums = func(since int) []pool.Voters { return []pool.Voters{founders, quorumOf(s.cfg.Regions, 9)}[since-1:] }
	s.amend()
	for _, id := range s.cfg.Regions[4:] {
		s.add(pool.Agent(id), 50*time.Millisecond)
	}
	s.agents[0].disk = newMemory()
	if s.claims(s.agents[0]) {
		t.Fatalf("the region goes on from %q", s.agents[0].writer.All())
	}
	s.cut(s.replicas[2])
	s.expect("plan", "outage")

	// Both have now settled under the new roster, and no longer need the founders, even after a restart.
	s.cut(s.replicas[2], s.agents[1], s.agents[2])
	s.replicas[1].start()
	s.put("plan", []byte("no outage"))
}

func TestReplicasThatHaveAllHeardOfAnAmendmentNeedNoQuorumOfTheOldRoster(t *testing.T) {
	s := newStage(t, 3, 4)
	s.cfg.Quorums = func(since int) []pool.Voters {
		return []pool.Voters{quorumOf(s.cfg.Regions, 4), quorumOf(s.cfg.Regions, 3)}[since-1:]
	}
	s.agents[3].up = false
	s.amend()
	s.run(2*time.Second, nil)
	s.cut(s.replicas[2])
	s.put("plan", []byte("outage"))
}

// Their marks may already have let another replica leave the old roster behind.
func TestAgentsThatHaveMovedOnSettleNothingUnderTheOldRoster(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	s.cut(s.replicas[2])
	s.amend(s.agents...)
	if s.confirms(s.agents[0]) {
		t.Error("a write is settled by echoes of another roster")
	}
	s.inform(s.replicas[0])
	s.inform(s.replicas[1])
	if !s.run(2*time.Second, func() bool { return !s.agents[0].writer.Busy() }) {
		t.Error("the write still waits once the replicas have the amendment")
	}
}

// Region 4 has left, and a liar lists a note of it that nobody has, under that roster and under the next. Then it comes back.
func TestALiarsRowOfARegionThatComesBackStopsNoWrite(t *testing.T) {
	for version := 2; version <= 3; version++ {
		s := newStage(t, 3, 4)
		s.cfg.Regions, s.cfg.Former = []int{1, 2, 3}, []int{4}
		s.amend()
		liar := s.replicas[2]
		liar.up = false
		liar.send(pool.Replica(1), s.inventory(Inventory{Replica: 3, Version: version, Tick: 1 << 50, Rows: []Row{{Region: 4, Claimed: math.MaxUint64}}}))
		for _, n := range s.agents {
			liar.send(n.party, &Marks{2, []uint64{0, 0, 1 << 50}})
		}
		s.cut(s.replicas[1])
		s.run(2*time.Second, nil)
		s.cfg.Regions, s.cfg.Former, s.cfg.Tenures = []int{1, 2, 3, 4}, nil, map[int]Tenure{4: {Since: 3, Era: 1}}
		s.amend()
		s.cut()
		s.put("plan", []byte("outage"))
	}
}

func TestAReplicaHoldsOnlyAGenuineInventoryWhoseNotesItHas(t *testing.T) {
	s := newStage(t, 3, 4)
	s.cut(s.replicas[0])
	keeper := s.replicas[0].keeper
	forged := s.inventory(Inventory{Replica: 2, Version: 1, Tick: 8})
	forged.Inventories[0].Tick++
	for _, m := range []*Gossip{
		s.inventory(Inventory{Replica: 2, Version: 1, Tick: 5}),
		s.inventory(Inventory{Replica: 2, Version: 1, Tick: 4}),
		s.inventory(Inventory{Replica: 4, Version: 1, Tick: 6}),
		s.inventory(Inventory{Replica: 2, Version: 1, Tick: 7, Rows: []Row{{Region: 1, Claimed: 1}}}),
		forged,
	} {
		if keeper.Receive(s.replicas[0].clock(), pool.Replica(3), m); keeper.settler.held() != (Ticks{0, 5}) {
			t.Fatalf("after %+v it holds %v", m.Inventories[0], keeper.settler.held())
		}
	}
}

func TestAPoolThatIsMerelySlowIsNotAskedToSettleOrSentMuchAgain(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	offers := 0
	s.delay = func(_, to *node, m wire.Value) (time.Duration, bool) {
		if o, is := m.(*Offer); is && to == s.replicas[0] {
			if offers++; o.Settle {
				t.Error("the writer asks to settle, though no replica is behind the others")
			}
		}
		return 4 * time.Second, false
	}
	if s.put("plan", []byte("no outage")); offers > 8 {
		t.Errorf("a write that takes 16 s is offered %d times", offers)
	}
}

func TestAnIdleVaultSendsNothing(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	s.run(5*time.Second, nil)
	s.lost = func(from, _ *node, m wire.Value) bool {
		t.Fatalf("%s sends a %T", from.party, m)
		return false
	}
	s.run(2*time.Minute, nil)
}

func TestAnAgentCannotKeepAReplicaWriting(t *testing.T) {
	s := newStage(t, 3, 4)
	writes, run := 0, uint64(0)
	s.replicas[0].wrote = func(map[string][]byte) { writes++ }
	s.every(time.Millisecond, func() {
		run++
		s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(Ref{Stamp: Stamp{Run: run}})}, Settle: true})
	})
	if s.run(time.Second, nil); writes > 50 {
		t.Errorf("%d notes cause %d writes in a second", run, writes)
	}
}

func TestOnlyTheNewestClaimThatAsksToBeSettledWaitsForTheAgents(t *testing.T) {
	const run = 50
	written := Entry{Stamp: Stamp{run, 1}}
	for name, c := range map[string]struct {
		note   Ref
		offer  Offer
		waited uint64
	}{
		"a claim":                   {Ref{Stamp: Stamp{Run: run}}, Offer{Settle: true}, run},
		"a claim that does not ask": {Ref{Stamp: Stamp{Run: run}}, Offer{}, 0},
		"an earlier run's claim":    {Ref{Stamp: Stamp{Run: run - 1}}, Offer{Settle: true}, 0},
		"a write":                   {written.Ref(), Offer{Settle: true, Tip: written.Ref(), Entries: []Entry{written}}, 0},
	} {
		s := newStage(t, 3, 4)
		replica := s.replicas[0]
		replica.receive(pool.Replica(2), &Gossip{Notes: []Note{s.note(Ref{Stamp: Stamp{Run: run}})}})
		c.offer.Notes = []Note{s.note(c.note)}
		replica.receive(pool.Agent(1), &c.offer)
		if got := replica.keeper.UnsettledClaim(1); got != c.waited {
			t.Errorf("after %s, run %d waits, want %d", name, got, c.waited)
		}
	}
}
