package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAWitnessSignsForHearsayOnlyOnceItsTimeIsUp(t *testing.T) {
	for name, c := range map[string]struct {
		count           uint64
		late, held, may bool
		sameKeys        bool
	}{
		"the interval is young":             {count: 1},
		"its time is up":                    {count: 1, late: true, may: true},
		"the next one's is not":             {count: 2, late: true},
		"it held the lock before":           {count: 1, held: true, may: true},
		"only an agent's keys have changed": {count: 1, sameKeys: true, may: true},
	} {
		b := ready(t)
		lock := lockOfTheReplicas(b.p, c.count, ballot(1, 1))
		if c.held {
			b.send(leader1, lock)
		}
		if c.sameKeys {
			b.amend(pool.Agent(1))
		} else {
			b.amend(peer2)
		}
		if c.late {
			b.now = b.now.Add(56 * time.Second)
		}
		proposal := b.p.Propose(lock.Outcome(), ballot(1, 2), lock)
		if b.send(leader1, proposal); b.wait(time.Second).signed(proposal) != c.may {
			t.Errorf("%s, and the witness signs: %t", name, !c.may)
		}
	}
}

// claims has a peer say that it holds a lock.
func (b *bench) claims(peer pool.Party, locked signed.Ballot) {
	status := b.statusOfPeer(b.status.Turn)
	status.Locked, status.Founded = locked, true
	b.send(peer, status)
}

func TestAClaimIsPassedOverOnlyIfItsLockIsShownToBeHearsay(t *testing.T) {
	for _, name := range []string{"shown", "shown by another", "another is shown", "badly signed", "of another interval", "not yet open", "claimed for the next interval"} {
		b := started(t, Founded())
		lock, claimed, sender := lockOfTheReplicas(b.p, 1, ballot(1, 1)), ballot(1, 1), peer2
		switch name {
		case "shown by another":
			sender = leader1
		case "another is shown":
			claimed.Round++
		case "badly signed":
			lock.Certificate.Witnesses[0].Signature[0]++
		case "of another interval":
			later := b.p.Fork()
			later.Refuse(1, "late")
			lock = lockOfTheReplicas(later, 1, claimed)
		case "not yet open":
			b.now = b.now.Add(-time.Minute)
			b.restart()
		}
		b.amend(peer2)
		b.claims(leader1, signed.Ballot{})
		b.send(sender, lock)
		status := b.statusOfPeer(0)
		if status.Locked = claimed; name == "claimed for the next interval" {
			status.Committed++
		}
		b.send(peer2, status)
		if passedOver := b.peers.find(peer2).status.Locked != claimed; passedOver != (name == "shown") || b.signer.Rejoined() != passedOver {
			t.Errorf("%s: the claim is passed over: %t, and the replica has rejoined: %t", name, passedOver, b.signer.Rejoined())
		}
		if b.signer.Lock() != nil || b.status.Locked != (signed.Ballot{}) {
			t.Errorf("%s: the replica has made the lock its own", name)
		}
	}
}

// It may have confirmed that lock, which the other peer would then vouch for.
func TestAnEmptiedReplicaPassesOverAClaimOnlyOnceAMajorityHaveShownTheirLocks(t *testing.T) {
	b := started(t, map[string][]byte{})
	lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
	b.amend(peer2)
	b.claims(peer2, lock.Ballot())
	b.send(peer2, lock)
	for _, other := range []*signed.Ballot{nil, new(lock.Ballot()), {}} {
		if other != nil {
			b.claims(leader1, *other)
		}
		b.claims(peer2, lock.Ballot())
		if passedOver := b.peers.find(peer2).status.Locked != lock.Ballot(); passedOver != (other != nil && *other != lock.Ballot()) {
			t.Errorf("the other peer claims %v, and the claim is passed over: %t", other, passedOver)
		}
	}
}

func TestReadsWaitForTheOutcomeOfAnIntervalThatHasHearsay(t *testing.T) {
	b := ready(t)
	lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
	b.amend(peer2)
	b.leads(3)
	ticket := b.Read()
	if b.wait(time.Second); b.served != ticket {
		t.Fatal("there is no hearsay, and the read waits")
	}
	b.send(peer2, lock)
	ticket = b.Read()
	if b.wait(time.Second); b.served == ticket {
		t.Error("the refusal may be committed, and the read is served without it")
	}
	if b.commit(b.p.Refuse(1, "late")); b.served != ticket {
		t.Error("the read is never served")
	}
}

// leads has the peers follow the replica into one of its turns, and returns what it proposes there, or nil.
func (b *bench) leads(turn uint64) *signed.Proposal {
	b.forget()
	b.deliver(leader1, b.statusOfPeer(turn))
	b.send(peer2, b.statusOfPeer(turn))
	return sent[signed.Proposal](b)
}

func TestALeaderGoesByEachPartysHearsayInTurn(t *testing.T) {
	b := ready(t)
	own, first, second := lockOfTheReplicas(b.p, 1, ballot(1, 2)), lockOfTheReplicas(b.p, 1, ballot(1, 3)), lockOfTheReplicas(b.p, 1, ballot(1, 5))
	older := b.p.Lock(b.p.NextRefusal(1, "older"), ballot(1, 1))
	older.Certificate = *b.p.Certify(older.Certificate.Header, 0, 2, 3)
	useless := []*signed.Lock{older, lockOfTheReplicas(b.p, 2, ballot(1, 4)), lockOfTheReplicas(b.p, 1, ballot(99, signed.LastRound(99)))}
	b.send(leader1, own)
	b.amend(peer2)
	b.send(peer2, first)
	b.send(pool.Agent(4), second)
	for i, l := range useless {
		b.send(pool.Agent(1+i), l)
	}
	b.wait(56 * time.Second)
	tried := map[signed.Ballot]int{}
	for turn := uint64(3); turn <= 18; turn += 3 {
		p := b.leads(turn)
		if p == nil || turn == 3 && p.Earlier.Ballot() != own.Ballot() {
			t.Fatalf("in turn %d it proposes %v", turn, p)
		}
		tried[p.Earlier.Ballot()]++
	}
	if tried[own.Ballot()] != 2 || tried[first.Ballot()] != 2 || tried[second.Ballot()] != 2 {
		t.Errorf("in six turns it puts forward %v", tried)
	}
}

// The leader's signature counts as that of an honest replica which has found that the time is up.
func TestALeaderPutsForwardNoHearsayWhileTheAgentsClocksLeaveTime(t *testing.T) {
	b := ready(t)
	lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
	b.amend(peer2)
	b.send(peer2, lock)
	early := b.now
	b.wait(56 * time.Second)
	b.leads(3)
	if !b.leader.mayPutForward(hearsay{lock: lock}) {
		t.Fatal("the time is up, and it may not")
	}
	for region := 1; region <= 4; region++ {
		b.send(pool.Agent(region), &message.AgentStatus{ClockMs: early.UnixMilli()})
	}
	if b.leader.mayPutForward(hearsay{lock: lock}) {
		t.Error("it goes by its own clock alone")
	}
}

// Every replica's disk may be old. A later certificate for that refusal would release the agents from whatever has replaced it.
func TestALeaderThatIsNotAnchoredPutsNoLockedRefusalForwardAgain(t *testing.T) {
	for _, anchored := range []bool{false, true} {
		b := started(t, Founded())
		b.peersAnchored = anchored
		b.heartbeat()
		b.send(leader1, b.statusOfPeer(1))
		b.send(leader1, lockOfTheReplicas(b.p, 1, ballot(1, 1)))
		if proposed := b.leads(3) != nil; proposed != anchored || b.leader.seat == unseated {
			t.Errorf("anchored: %t, and it puts the refusal forward: %t", anchored, proposed)
		}
	}
}

func TestAGenuineLockIsNoHearsayThoughTheWitnessHoldsALaterOne(t *testing.T) {
	b := ready(t)
	earlier := b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 1))
	b.send(peer2, lockOfTheReplicas(b.p, 1, ballot(1, 2)))
	proposal := b.p.Propose(earlier.Outcome(), ballot(1, 3), earlier)
	if !b.countersigns(proposal) {
		t.Error("the witness does not sign")
	}
}

// The replica would otherwise send the lock to that peer again and again.
func TestAClaimStandsOnceItsLockIsVouchedFor(t *testing.T) {
	b := ready(t)
	lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
	b.amend(peer2)
	b.send(leader1, lock)
	b.send(peer2, lock)
	if b.claims(peer2, lock.Ballot()); b.peers.find(peer2).status.Locked != lock.Ballot() {
		t.Error("the peer seems to lack the lock")
	}
}

// It may have helped to commit that refusal, and one peer may be all that is left to show it.
func TestAReplicaThatStartsWaitsForARefusalThatTheAgentsSignedBeforeKeysChanged(t *testing.T) {
	t.Run("on an empty disk", func(t *testing.T) { waitsForTheRefusal(t, started(t, map[string][]byte{})) })
	t.Run("on one that may be old", func(t *testing.T) { waitsForTheRefusal(t, started(t, Founded())) })
}

func waitsForTheRefusal(t *testing.T, b *bench) {
	lock := b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 1))
	b.amend(peer2)
	show := func() {
		b.claims(leader1, signed.Ballot{})
		b.claims(peer2, lock.Ballot())
		b.send(peer2, lock)
		b.claims(peer2, lock.Ballot())
	}
	if show(); b.signer.Rejoined() {
		t.Fatal("it has rejoined without the lock")
	}
	b.now = b.now.Add(56 * time.Second)
	if show(); !b.signer.Rejoined() || b.signer.Lock() == nil {
		t.Errorf("the time is up, and it has rejoined: %t, with a lock: %t", b.signer.Rejoined(), b.signer.Lock() != nil)
	}
}

// It will never take that lock, so it must not wait for it.
func TestAnEmptiedReplicaPassesOverAClaimToALockThatItWithstands(t *testing.T) {
	b := started(t, map[string][]byte{})
	own, later := lockOfTheReplicas(b.p, 1, ballot(1, 1)), b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 2))
	b.claims(leader1, signed.Ballot{})
	b.send(leader1, own)
	b.claims(peer2, own.Ballot())
	if b.signer.Lock() == nil {
		t.Fatal("it has not adopted the refusal")
	}
	b.amend(peer2)
	b.barrier.founded = false
	b.claims(leader1, signed.Ballot{})
	b.send(peer2, later)
	if b.claims(peer2, later.Ballot()); b.peers.find(peer2).status.Locked == later.Ballot() {
		t.Error("the claim stands")
	}
}
