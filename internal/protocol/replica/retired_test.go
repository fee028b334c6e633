package replica

import (
	"testing"
	"time"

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

func TestALockByKeysThatWereJustRetiredIsTakenOnlyIfAnHonestPartyMustHaveSentIt(t *testing.T) {
	for name, c := range map[string]struct {
		signed, taken bool
		count         uint64
		shownBy       []pool.Party
	}{
		"it has signed that very refusal":    {signed: true, count: 1, shownBy: []pool.Party{peer2}},
		"a majority send one of the future":  {count: 9, shownBy: []pool.Party{leader1, peer2}},
		"one agent holds the lock":           {count: 1},
		"one peer holds it too":              {count: 1, shownBy: []pool.Party{peer2}},
		"a majority of the replicas hold it": {count: 1, shownBy: []pool.Party{leader1, peer2}, taken: true},
		"two agents of four hold it":         {count: 1, shownBy: []pool.Party{pool.Agent(2)}, taken: true},
	} {
		b := ready(t)
		if c.signed {
			b.now = b.now.Add(56 * time.Second)
			refusal := b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 1), nil)
			if b.send(leader1, refusal); !b.wait(time.Second).signed(refusal) {
				t.Fatal("the witness did not sign")
			}
		}
		lock := lockOfTheReplicas(b.p, c.count, ballot(1, 1))
		others := []*signed.Lock{lockOfTheReplicas(b.p, 2, ballot(1, 1)), lockOfTheReplicas(b.p, c.count, ballot(1, 2))}
		b.amend(peer2)
		for i, other := range others {
			b.send(pool.Agent(3+i), other)
		}
		for _, party := range c.shownBy {
			b.send(party, lock)
		}
		b.send(leader1, b.p.Propose(lock.Outcome(), ballot(1, 3), lock))
		if b.send(pool.Agent(1), lock); (b.it.lock != nil) != c.taken {
			t.Errorf("%s: the lock is taken: %t", name, !c.taken)
		}
	}
}

// The replica has signed a refusal of interval 1, which was never certified. Interval 2 has just opened, or its time is up too.
func TestHavingSignedOneRefusalVouchesForNoLockOnAnother(t *testing.T) {
	for _, later := range []time.Duration{0, time.Minute} {
		b := ready(t)
		final := b.close().run.Final()
		b.now = b.now.Add(56 * time.Second)
		refusal := b.p.Propose(b.p.NextRefusal(1, "what it has signed"), final.Header.Ballot(), nil)
		if b.send(leader1, refusal); !b.wait(time.Second).signed(refusal) {
			t.Fatal("the witness did not sign")
		}
		forged := []*signed.Lock{lockOfTheReplicas(b.p, 1, ballot(1, 1)), lockOfTheReplicas(b.p, 2, ballot(1, 1))}
		b.amend(peer2)
		b.now = b.it.roster.Settings.Opening(2).Add(later)
		for _, lock := range forged {
			if b.send(peer2, lock); b.it.lock != nil {
				t.Fatalf("it takes a forged lock on a refusal up to interval %d", lock.Outcome().Last())
			}
		}
	}
}

// A replica whose clock is ahead may have signed that refusal, and so make a majority with the forger.
func TestALockByRetiredKeysRefusesNoLaterIntervalUntilItsTimeIsUp(t *testing.T) {
	b := ready(t)
	lock := lockOfTheReplicas(b.p, 2, ballot(1, 1))
	b.amend(peer2)
	for _, age := range []time.Duration{time.Second, b.it.timing.GiveUp} {
		b.now = b.it.roster.Settings.Opening(2).Add(age)
		b.send(leader1, lock)
		if b.send(peer2, lock); (b.it.lock != nil) != (age == b.it.timing.GiveUp) {
			t.Errorf("interval 2 is %s old, and its refusal is taken: %t", age, b.it.lock != nil)
		}
	}
}

func TestARefusalByKeysThatWereJustRetiredIsTakenOnlyIfItsReceiptsWereSeenBefore(t *testing.T) {
	for _, seen := range []bool{false, true} {
		for _, asHistory := range []bool{false, true} {
			b := ready(t)
			lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
			if b.confirms(lock); seen {
				b.receipts(lock)
			}
			b.restart()
			b.heartbeat()
			refusal := b.p.Fork().RefuseWithoutAgents("late")
			var m message.Message = refusal
			if asHistory {
				m = &message.Records{Outcomes: []*signed.Outcome{refusal}}
			}
			b.amend(peer2)
			whole := b.statusOfPeer(1)
			whole.Founded = true
			b.send(leader1, whole)
			if b.send(peer2, m); (b.ledger.Last() == 1) != seen {
				t.Errorf("with its receipts seen: %t, a %T brings the ledger to interval %d", seen, m, b.ledger.Last())
			}
		}
	}
}

func TestARefusalWithoutTheAgentsIsCommittedOnceEveryReplicaHasSeenItsReceipts(t *testing.T) {
	for _, last := range []*message.ReplicaStatus{{Receipted: true}, {Progress: signed.Progress{Committed: 2}}} {
		b := ready(t)
		b.commit(b.p.Refuse(1, "late"))
		lock := lockOfTheReplicas(b.p, 1, ballot(1, 9))
		if b.confirms(lock); b.status.Receipted {
			t.Error("the replica says that it has seen receipts which it has not")
		}
		b.receipts(lock)
		seen := b.statusOfPeer(1)
		seen.Receipted = true
		b.send(leader1, seen)
		if b.send(peer2, &message.ReplicaStatus{Receipted: true}); !b.status.Receipted || b.ledger.Last() != 1 {
			t.Errorf("one peer speaks only of an earlier interval, and the ledger is at interval %d", b.ledger.Last())
		}
		last.Committed = max(last.Committed, 1)
		if b.send(peer2, last); b.ledger.Last() != 2 || b.status.Receipted {
			t.Errorf("every replica has seen the receipts, and the ledger is at interval %d", b.ledger.Last())
		}
	}
}

func TestReceiptsArePassedOnButNeverAsAWholeRefusal(t *testing.T) {
	b := ready(t)
	b.commit(b.p.Refuse(1, "late"))
	lock := lockOfTheReplicas(b.p, 1, ballot(1, 9))
	b.confirms(lock)
	b.receipts(lock)
	b.wait(time.Second)
	for _, peer := range []pool.Party{leader1, peer2} {
		last := new(signed.Outcome)
		for _, e := range b.sent {
			if o, ok := e.Message.(*signed.Outcome); ok && e.To == peer {
				last = o
			}
		}
		if len(last.Receipts) != 2 || last.HasReceipt(peer.ID) {
			t.Errorf("%s is sent %d receipts, and must get all but its own", peer, len(last.Receipts))
		}
	}
}

// receipts has each peer send its receipt for a lock.
func (b *bench) receipts(l *signed.Lock) {
	for _, peer := range []pool.Party{leader1, peer2} {
		b.send(peer, b.p.Confirm(l.Outcome(), l.Ballot(), 0, peer.ID))
	}
}

// confirms has the leader ask for a lock on a refusal to be confirmed.
func (b *bench) confirms(l *signed.Lock) {
	b.send(leader1, l)
	if b.heartbeat(); b.signer.Lock() == nil {
		b.Fatal("the replica has not confirmed the lock")
	}
}

func TestAReplicaThatIsCatchingUpGoesByTheOthersWordOnARefusalByRetiredKeys(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		start := func() (*bench, *signed.Outcome) {
			b := started(t, Founded())
			if emptied {
				b = started(t, map[string][]byte{})
			}
			refusal := b.p.Fork().RefuseWithoutAgents("late")
			b.amend(peer2)
			b.send(peer2, &message.ReplicaStatus{Progress: signed.Progress{Version: 2}, Founded: true})
			return b, refusal
		}
		b, refusal := start()
		history := &message.Records{Outcomes: []*signed.Outcome{refusal}}
		if b.send(peer2, history); (b.ledger.Last() == 1) != emptied {
			t.Errorf("emptied: %t, and one peer brings the ledger to interval %d", emptied, b.ledger.Last())
		}
		if b.send(leader1, history); b.ledger.Last() != 1 {
			t.Errorf("emptied: %t, and the word of both peers is not taken", emptied)
		}

		b, refusal = start()
		for holders := 1; holders <= 2; holders++ { // of four agents, one may be dishonest
			b.timetable.heard(holders+2, &message.AgentStatus{Progress: signed.Progress{Committed: 1}}) // which may be another outcome
			if b.send(pool.Agent(holders), refusal); (b.ledger.Last() == 1) != (holders == 2) {
				t.Errorf("emptied: %t, and %d agents bring the ledger to interval %d", emptied, holders, b.ledger.Last())
			}
		}
	}
}

func TestAnEmptiedReplicaTakesALockByRetiredKeysFromOnePeerOnlyIfTheOtherWasEmptiedToo(t *testing.T) {
	for name, other := range map[string]*message.ReplicaStatus{
		"silent": nil, "whole": {Progress: signed.Progress{Version: 2}, Founded: true}, "emptied": {Progress: signed.Progress{Version: 2}},
	} {
		b := started(t, map[string][]byte{})
		lock := lockOfTheReplicas(b.p, 1, ballot(1, 1))
		if b.amend(peer2); other != nil {
			b.deliver(leader1, other)
		}
		if b.mayBeForged(peer2, lock) == (name == "emptied") {
			t.Errorf("the other peer is %s, and the lock is taken: %t", name, name != "emptied")
		}
	}
}

// Its lock shows only that every replica signed for the refusal, and the others may have committed something else since.
func TestALockThatWasOnlyShownVouchesForNoRefusalByRetiredKeys(t *testing.T) {
	b := ready(t)
	b.send(leader1, lockOfTheReplicas(b.p, 1, ballot(1, 1)))
	refusal := b.p.Fork().RefuseWithoutAgents("late")
	b.amend(peer2)
	if b.send(peer2, refusal); b.it.lock == nil || b.ledger.Last() != 0 {
		t.Error("the replica takes a refusal that it has never confirmed")
	}
}

// Replica 2 has all the old keys. Replica 1 never confirmed the lock, and has committed another outcome without this one.
func TestRetiredKeysCannotCommitARefusalThatOnlyOneReplicaHasConfirmed(t *testing.T) {
	b := ready(t)
	b.confirms(lockOfTheReplicas(b.p, 1, ballot(1, 1)))
	forged := b.p.Fork().RefuseWithoutAgents("late")
	b.amend(peer2)
	b.send(peer2, forged)
	committed := b.p.Refuse(2, "too few agents or replicas were up")
	if b.send(leader1, &message.Records{Outcomes: []*signed.Outcome{committed}}); b.chain.Latest().Digest() != committed.Digest() {
		t.Error("the ledger has the forged refusal")
	}
}

func TestAViewChangeByAStolenKeyIsNotSignedAgainWithTheNewOne(t *testing.T) {
	b := ready(t)
	self := b.self.party
	stolen := signed.SignViewChange(b.p.Pool.Current(), 1000, self.ID, b.p.Secret(self))
	b.send(pool.Agent(1), &signed.NewView{Changes: []signed.ViewChange{stolen}})
	b.amend(peer2)
	if own := b.turns.Done(self.ID); own.Roster != b.it.roster.Hash || own.Turn != 1 {
		t.Errorf("in turn 1 the replica is done with turn %d", own.Turn)
	}
}

func TestACertificateByRetiredKeysShowsNeitherATurnNorARound(t *testing.T) {
	b := ready(t)
	forged := lockOfTheReplicas(b.p, 1, ballot(9, 9))
	b.amend(peer2)
	if b.send(peer2, &forged.Certificate); b.turns.Turn() != 1 || b.it.certified() != 0 {
		t.Errorf("the replica is in turn %d, after round %d", b.turns.Turn(), b.it.certified())
	}
}

func TestAReplicaDoubtsOnlyWhatIsNewAndMayRestOnRetiredKeys(t *testing.T) {
	b := ready(t)
	held, other := lockOfTheReplicas(b.p, 2, ballot(1, 1)), b.p.Fork().RefuseWithoutAgents("forged")
	rival, later := lockOfTheReplicas(b.p, 1, ballot(1, 1)), lockOfTheReplicas(b.p, 2, ballot(1, 2))
	ofAgents := b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 2))
	b.send(leader1, held)
	b.amend(peer2)
	if b.mayBeForged(pool.Agent(1), held) {
		t.Error("it doubts a lock that it took before the keys changed")
	}
	if !b.mayBeForged(pool.Agent(1), ofAgents) {
		t.Error("the agents' signatures vouch for those of the replicas")
	}
	if !b.mayBeForged(pool.Agent(1), rival) || !b.mayBeForged(pool.Agent(1), later) {
		t.Error("the lock that it holds vouches for another outcome in that ballot, or for a later ballot")
	}
	if !b.mayBeForged(pool.Agent(1), other) {
		t.Error("a lock on one refusal vouches for another")
	}
	if b.commit(b.p.Refuse(1, "late")); b.doubtsOutcome(other) {
		t.Error("it drops a batch of history for an outcome that it no longer needs")
	}
}

func TestALockThatAgentsSignedBeforeAChangeOfKeysIsTakenUnlessItIsEarlyOrWithstood(t *testing.T) {
	for name, c := range map[string]struct{ refuses, timeIsUp, vouched, withstood, taken bool }{
		"a dispatch":                       {taken: true},
		"a dispatch, and it is locked":     {vouched: true, withstood: true},
		"a refusal":                        {refuses: true},
		"a refusal that two agents send":   {refuses: true, vouched: true, taken: true},
		"a refusal whose time is up":       {refuses: true, timeIsUp: true, taken: true},
		"such a refusal, and it is locked": {refuses: true, timeIsUp: true, withstood: true},
	} {
		b := ready(t)
		final := b.close().run.Final()
		lock := b.run.Lock(final)
		if c.refuses {
			lock = b.p.Lock(b.p.NextRefusal(1, "infeasible"), ballot(1, 9))
		}
		if c.withstood {
			b.signer.Recall(lockOfTheReplicas(b.p, 1, ballot(1, 1)), &b.out.Output)
		}
		if b.amend(peer2); c.timeIsUp {
			b.now = b.now.Add(56 * time.Second)
		}
		if c.vouched {
			b.send(pool.Agent(2), lock)
		}
		if b.send(pool.Agent(1), lock); (b.it.lock != nil) != c.taken {
			t.Errorf("%s: the lock is taken: %t", name, !c.taken)
		}
	}
}

func TestAWitnessSignsAgainForADispatchFromBeforeAChangeOfKeysWithoutWaiting(t *testing.T) {
	b := ready(t)
	final := b.close().run.Final()
	lock := b.run.Lock(final)
	if !b.countersigns(final) {
		t.Fatal("the witness did not sign")
	}
	b.amend(peer2)
	again := b.p.Propose(lock.Outcome(), ballot(1, lock.Ballot().Round+1), lock)
	b.send(leader1, again)
	if rd := b.it.roundStore.Find(again.Header.Digest()); rd == nil || !rd.Checked {
		t.Error("it holds the dispatch back as it would a refusal")
	}
}
