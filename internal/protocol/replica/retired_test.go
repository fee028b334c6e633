package replica

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// lockOfTheReplicas is a lock on a refusal of so many intervals, which no agent has signed.
func lockOfTheReplicas(p *pooltest.Pool, count uint64, at signed.Ballot) *signed.Lock {
	l := p.Lock(p.NextRefusal(count, "late"), at)
	l.Certificate = *p.Certify(l.Certificate.Header, 0, signed.LeaderOf(p.Pool.Current(), at.Turn+1), signed.LeaderOf(p.Pool.Current(), at.Turn+2))
	return l
}

func TestALockByKeysThatWereJustRetiredIsTakenOnlyIfTheReplicaOrAMajorityCanVouchForIt(t *testing.T) {
	for name, c := range map[string]struct {
		signed, taken bool
		count, round  uint64
		shownBy       []pool.Party
	}{
		"it has signed in that ballot":       {signed: true, count: 1, round: 1, taken: true},
		"it has signed in an earlier one":    {signed: true, count: 1, round: 2},
		"the lock refuses the future":        {signed: true, count: 9, round: 1},
		"it remembers nothing":               {count: 1, round: 1},
		"one peer holds the lock":            {count: 1, round: 1, shownBy: []pool.Party{peer2}},
		"a majority of the replicas hold it": {count: 1, round: 1, shownBy: []pool.Party{leader1, peer2}, taken: true},
	} {
		b := ready(t)
		if final := b.close().run.Final(); c.signed {
			if !b.countersigns(final) {
				t.Fatal("the witness did not sign")
			}
			c.round += final.Header.Round - 1
		}
		lock := lockOfTheReplicas(b.p, c.count, ballot(1, c.round))
		b.amend(peer2)
		for _, peer := range c.shownBy {
			status := b.statusOfPeer(1)
			status.Locked = lock.Ballot()
			b.send(peer, status)
		}
		proposal := b.p.Propose(lock.Outcome(), ballot(1, c.round+1), lock)
		if b.send(pool.Agent(1), lock); (b.it.lock != nil) != c.taken || b.mayBeForged(proposal) == c.taken {
			t.Errorf("%s: the lock is taken: %t, and a proposal of it is doubted: %t", name, b.it.lock != nil, b.mayBeForged(proposal))
		}
	}
}

func TestARefusalByKeysThatWereJustRetiredIsTakenOnlyWithItsLock(t *testing.T) {
	for _, locked := range []bool{false, true} {
		for _, asHistory := range []bool{false, true} {
			b := ready(t)
			if locked {
				b.send(leader1, lockOfTheReplicas(b.p, 1, ballot(1, 1)))
			}
			refusal := b.p.Fork().RefuseWithoutAgents("late")
			var m message.Message = refusal
			if asHistory {
				m = &message.Records{Outcomes: []*signed.Outcome{refusal}}
			}
			b.amend(peer2)
			if b.send(peer2, m); (b.ledger.Last() == 1) != locked {
				t.Errorf("with its lock held: %t, a %T brings the ledger to interval %d", locked, m, b.ledger.Last())
			}
		}
	}
}

func TestAReplicaThatIsCatchingUpGoesByTheOthersWordOnARefusalByRetiredKeys(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		b := started(t, map[string][]byte{})
		if rejoined {
			b = ready(t)
		}
		refusal := b.p.Fork().RefuseWithoutAgents("late")
		b.amend(peer2)
		if b.mayBeForged(&message.Records{Outcomes: []*signed.Outcome{refusal}}) != rejoined {
			t.Errorf("rejoined: %t, and it leaves a peer's history to the mesh: %[1]t", rejoined)
		}
		for holders := 1; holders <= 2; holders++ { // of four agents, one may be dishonest
			b.timetable.heard(holders, &message.AgentStatus{Progress: signed.Progress{Committed: 1}})
			if doubted := b.mayBeForged(refusal); doubted != (rejoined || holders == 1) {
				t.Errorf("rejoined: %t, and with %d agents that hold an outcome, it is doubted: %t", rejoined, holders, doubted)
			}
		}
	}
}

func TestAReplicaDoubtsOnlyWhatIsNewAndRestsOnRetiredKeysAlone(t *testing.T) {
	b := ready(t)
	held, other := lockOfTheReplicas(b.p, 2, ballot(1, 1)), b.p.Fork().RefuseWithoutAgents("forged")
	ofAgents := b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 2))
	b.send(leader1, held)
	b.amend(peer2)
	if b.mayBeForged(held) || b.mayBeForged(ofAgents) {
		t.Error("it doubts a lock that it took before the keys changed, or one that the agents have signed")
	}
	if !b.mayBeForged(other) {
		t.Error("a lock on one refusal vouches for another")
	}
	if b.commit(b.p.Refuse(1, "late")); b.doubtsOutcome(other) {
		t.Error("it drops a batch of history for an outcome that it no longer needs")
	}
}
