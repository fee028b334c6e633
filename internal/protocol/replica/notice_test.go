package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// untilOverdue waits until so long after the open interval's refusal falls due.
func (b *bench) untilOverdue(by time.Duration) *bench {
	return b.wait(b.it.opening.at.Add(b.it.timing.GiveUp + by).Sub(b.now))
}

// waitWith lets time pass, in which each status of a peer is changed.
func (b *bench) waitWith(d time.Duration, change func(pool.Party, *message.ReplicaStatus)) {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(limits.Heartbeat)
		for _, peer := range []pool.Party{leader1, peer2} {
			s := b.statusOfPeer(b.status.Turn)
			s.ClockMs = b.now.UnixMilli()
			change(peer, s)
			b.deliver(peer, s)
		}
		b.step()
	}
}

func unchanged(pool.Party, *message.ReplicaStatus) {}

// lapsing has a peer sign both the pledge and the notice of the open interval.
func (b *bench) lapsing(peer pool.Party, s *message.ReplicaStatus) {
	l, key := b.p.Lapse(1, s.Turn), b.p.Secret(peer)
	s.Lapse = &message.LapseVote{Lapse: l, Pledge: key.Sign(l.PledgeDigest()), Notice: new(key.Sign(l.NoticeDigest()))}
}

// agentsSay has the first so many agents send a status.
func (b *bench) agentsSay(count int, s message.AgentStatus) {
	for region := 1; region <= count; region++ {
		b.deliver(pool.Agent(region), &s)
	}
}

func TestAReplicaPledgesOnlyIfNoOutcomeIsInSightAndEveryPeerCouldToo(t *testing.T) {
	agentsUp := func(b *bench, _ *message.ReplicaStatus) {
		b.agentsSay(3, message.AgentStatus{ClockMs: b.now.UnixMilli()})
	}
	for name, c := range map[string]struct {
		after   time.Duration
		pledges bool
		setting func(*bench, *message.ReplicaStatus)
	}{
		"the agents are away":        {time.Second, true, func(*bench, *message.ReplicaStatus) {}},
		"there is time left":         {-time.Second, false, func(*bench, *message.ReplicaStatus) {}},
		"a peer is locked":           {time.Second, false, func(_ *bench, s *message.ReplicaStatus) { s.Bound = true }},
		"a peer's clock leaves time": {time.Second, false, func(_ *bench, s *message.ReplicaStatus) { s.ClockMs -= 5000 }},
		"a peer is down":             {time.Second, false, func(b *bench, _ *message.ReplicaStatus) { b.Disconnected(b.now, leader1) }},
		"the agents' clocks leave time": {time.Second, false, func(b *bench, _ *message.ReplicaStatus) {
			b.agentsSay(2, message.AgentStatus{ClockMs: b.now.Add(-time.Hour).UnixMilli()})
		}},
		"the leader may yet refuse": {time.Second, false, agentsUp},
		"it has had its chance":     {3 * time.Second, true, agentsUp},
		"a dispatch may yet be saved": {3 * time.Second, false, func(b *bench, s *message.ReplicaStatus) {
			if agentsUp(b, s); b.it.lock == nil {
				b.deliver(leader1, b.p.Lock(b.p.NextDispatch(), ballot(1, 5)))
			}
		}},
	} {
		b := ready(t).untilOverdue(-2 * time.Second)
		b.waitWith(2*time.Second+c.after, func(_ pool.Party, s *message.ReplicaStatus) { c.setting(b, s) })
		if pledged := b.status.Lapse != nil; pledged != c.pledges {
			t.Errorf("%s, and it has pledged: %t", name, pledged)
		}
	}
}

func TestAReplicaShowsANoticeOnlyWithEveryPeersGenuineSignature(t *testing.T) {
	for name, spoil := range map[string]func(*message.LapseVote){
		"a forged pledge": func(v *message.LapseVote) { v.Pledge[0]++ },
		"a forged notice": func(v *message.LapseVote) { v.Notice[0]++ },
		"only a pledge":   func(v *message.LapseVote) { v.Notice = nil },
	} {
		b := ready(t).untilOverdue(0)
		b.waitWith(time.Second, func(peer pool.Party, s *message.ReplicaStatus) {
			if b.lapsing(peer, s); peer == peer2 {
				spoil(s.Lapse)
			}
		})
		if b.Notice() != nil || (b.status.Lapse.Notice == nil) != (name == "a forged pledge") {
			t.Errorf("after %s it has signed %+v, and shows %+v", name, b.status.Lapse, b.Notice())
		}
		if len(b.Step(b.now).Store) > 0 {
			t.Errorf("after %s it writes at every step", name)
		}
		if b.waitWith(time.Second, b.lapsing); !b.Notice().Covers(1) || sent[signed.Notice](b).Verify(b.p.Pool) != nil {
			t.Errorf("after %s the true signatures make no notice", name)
		}
		b.send(leader1, b.statusOfPeer(2))
		if b.waitWith(time.Second, unchanged); b.status.Lapse.Turn != 1 {
			t.Error("it pledges again in each turn")
		}
	}
}

// withLock returns a witness that has been shown a lock on a dispatch, for which it has given no receipt.
func withLock(t *testing.T) *bench {
	b := ready(t)
	b.send(leader1, b.p.Lock(b.p.NextDispatch(), ballot(1, 5)))
	return b
}

func (b *bench) servesARead() bool {
	ticket := b.Read()
	return b.wait(time.Second).served >= ticket
}

func TestReadsPassALockOnlyIfEveryReplicaHasPledgedWithTheKeysInForce(t *testing.T) {
	b := withLock(t)
	short := b.p.Pledge(b.p.Lapse(1, 1))
	short.Signatures = short.Signatures[:2]
	if b.send(peer2, short); b.servesARead() {
		t.Error("a majority's pledges have voided the lock")
	}
	if b.send(peer2, b.p.Pledge(b.p.Lapse(1, 1))); !b.servesARead() {
		t.Error("a read waits for a void lock")
	}
	b.p.Refuse(1, "late")
	if b.send(peer2, b.p.Refuse(1, "late")); b.servesARead() {
		t.Error("a read is served although a later outcome has been shown")
	}

	b = withLock(t)
	old := b.p.Pledge(b.p.Lapse(1, 1))
	b.amend(peer2)
	if b.send(peer2, old); b.servesARead() {
		t.Error("retired keys have had a read served, though the dispatch may be saved")
	}
}

func TestANoticeIsWithdrawnOnlyIfACorrectAgentHasConfirmedTheVoidLock(t *testing.T) {
	b := withLock(t)
	b.agentsSay(4, message.AgentStatus{Bound: true})
	b.step()
	b.agentsSay(4, message.AgentStatus{})
	b.untilOverdue(0).waitWith(time.Second, b.lapsing)
	notice := b.Notice()
	b.agentsSay(2, message.AgentStatus{Bound: true, Progress: signed.Progress{Committed: 7}})
	b.agentsSay(1, message.AgentStatus{Bound: true})
	if b.step(); b.Notice() == nil {
		t.Fatal("one agent has had the notice withdrawn")
	}
	b.agentsSay(2, message.AgentStatus{Bound: true, ClockMs: b.now.UnixMilli()})
	b.waitWith(time.Second, b.lapsing)
	if b.send(peer2, notice); b.Notice() != nil || !b.says(machine.Trouble, "the notice is withdrawn") {
		t.Error("it goes on showing a notice that it knows to be false")
	}
	if b.signer.Grounds() != nil || b.it.liveLock() == nil {
		t.Error("the pool stays stopped")
	}
}

func TestAReplicaFillsAGapOnlyWithTheRefusalThatFollowsItsLedger(t *testing.T) {
	b := ready(t)
	if b.send(pool.Agent(1), b.p.Refuse(1, "late")); sent[signed.Outcome](b) == nil {
		t.Error("the newest outcome is taken for a gap, so the peers are not told of it")
	}
	b = ready(t)
	first, second, saved := b.p.Refuse(1, "late"), b.p.Refuse(1, "late"), b.p.Save().Summary()
	if b.send(pool.Agent(1), b.p.Refuse(1, "late"), second); b.ledger.Last() != 0 {
		t.Fatal("it has skipped an interval")
	}
	if b.send(pool.Agent(1), first, second, saved); b.ledger.Last() != 2 {
		t.Errorf("its ledger ends at interval %d, and a dispatch without its parts is of no use", b.ledger.Last())
	}
}

func TestOnlyOnDemandIsAMajoritysPledgeBelievedThatTheTimeIsUp(t *testing.T) {
	for _, c := range []struct {
		name     string
		onDemand bool
		second   func(*message.ReplicaStatus)
		pledges  bool
	}{
		{"a majority", true, func(*message.ReplicaStatus) {}, true},
		{"on a timetable", false, func(*message.ReplicaStatus) {}, false},
		{"one peer", true, func(s *message.ReplicaStatus) { s.Lapse = nil }, false},
		{"another interval", true, func(s *message.ReplicaStatus) { s.Lapse.First++ }, false},
	} {
		b := ready(t)
		if c.onDemand {
			b.it.roster.Settings.PeriodMs = 0
		}
		b.waitWith(time.Second, func(peer pool.Party, s *message.ReplicaStatus) {
			if b.lapsing(peer, s); peer == peer2 {
				c.second(s)
			}
		})
		if pledged := b.status.Lapse != nil; pledged != c.pledges {
			t.Errorf("%s: it has pledged: %t", c.name, pledged)
		}
	}
}

func TestAReplicaThatHasGivenAReceiptTakesNoPledges(t *testing.T) {
	b := withLock(t)
	if _, err := b.signer.Confirm(b.it.lock, everyDispatch{}, new(machine.Output)); err != nil {
		t.Fatal(err)
	}
	if b.send(peer2, b.p.Pledge(b.p.Lapse(1, 1))); b.it.lockIsVoid() {
		t.Error("it has given up a lock that the agents may have confirmed")
	}
}

type everyDispatch struct{}

func (everyDispatch) Dispatch(pool.Hash) *dispatch.Body { return new(dispatch.Body) }

func (everyDispatch) Store(pool.Hash, *machine.Output) {}

// The refusal may be committed already, so no read may say where history ends.
func TestReadsPassALockedRefusalOnlyIfTheNoticeCoversIt(t *testing.T) {
	for refused := uint64(1); refused <= 2; refused++ {
		b := ready(t)
		b.send(leader1, b.p.Lock(b.p.NextRefusal(refused, "late"), ballot(1, 5)))
		if b.send(peer2, b.p.Notice(1)); b.servesARead() || (b.noticed >= b.barrier.asked) != (refused == 1) {
			t.Errorf("%d intervals are being refused, of which the notice has one", refused)
		}
		b.peers.find(peer2).status.Echo, b.noticed = 0, 0 // as if the agents had passed the probe
		if b.step(); b.noticed != 0 {
			t.Error("a replica that has not echoed may have committed the refusal")
		}
	}
	b := withLock(t)
	if b.send(peer2, b.p.Notice(1)); b.servesARead() || b.noticed != 0 {
		t.Error("a notice alone has a read pass a locked dispatch")
	}
}
