package signer

import (
	"crypto/rand"
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func inTurn1(round uint64) signed.Ballot { return signed.Ballot{Turn: 1, Round: round} }

// lockOfTheReplicas is a lock on a refusal, which no agent has signed.
func (b *bench) lockOfTheReplicas(reason string, round uint64) *signed.Lock {
	l := b.p.Lock(b.p.NextRefusal(1, reason), inTurn1(round))
	l.Certificate = *b.p.Certify(l.Certificate.Header, 0, 2, 3)
	return l
}

// putForward asks the agent to sign for a lock's outcome again.
func (b *bench) putForward(l *signed.Lock, round uint64) error {
	return errorOf(b.a.Sign(&b.p.Propose(l.Outcome(), inTurn1(round), l).Header, l, b.out))
}

func (b *bench) rekey() {
	b.want(nil, b.a.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(2))}, b.out))
}

// restartAgent starts the agent on its disk, and has it rejoin with a lock.
func (b *bench) restartAgent(l *signed.Lock) {
	var err error
	b.a, err = NewAgent(Config{ID: 1, Pool: b.p.Pool, Keys: pool.Keyring{b.p.Secret(pool.Agent(1))}, Random: rand.Reader, Stored: b.out.Store})
	b.want(nil, err)
	for id := 1; id <= 3; id++ {
		b.a.Heard(id, b.a.Challenge(), signed.Progress{})
	}
	if !b.a.Rejoin(l, b.out) {
		b.Fatal("the agent has not rejoined")
	}
}

// What the agent has confirmed may be committed, and it signs for that again under the new roster.
func TestALockByRetiredKeysMovesNoVoterFromWhatMayBeCommitted(t *testing.T) {
	for _, saved := range []bool{true, false} {
		b := ready(t)
		confirmed, forged := b.lock(), b.lockOfTheReplicas("forged", 6)
		if !saved {
			confirmed = b.lockOfTheReplicas("true", 5)
		}
		b.want(nil, b.confirm(confirmed))
		b.rekey()
		b.want(nil, b.putForward(confirmed, 7))
		b.want(ErrLocked, b.putForward(forged, 8))
		if b.restartAgent(forged); b.a.Lock().Digest() != confirmed.Digest() {
			t.Error("the agent has adopted the forged lock in place of its own")
		}
		b.want(nil, b.putForward(b.lockOfTheReplicas("by the keys in force", 9), 1000))
	}
}

func TestALockByRetiredKeysMovesAVoterThatHasSignedItOrHasNoOther(t *testing.T) {
	b := ready(t)
	older, genuine, later := b.lock(), b.lockOfTheReplicas("true", 16), b.lockOfTheReplicas("true", 17)
	b.want(nil, b.confirm(older))
	b.want(nil, b.putForward(b.lockOfTheReplicas("true", older.Ballot().Round+1), genuine.Ballot().Round))
	b.restartAgent(older)
	b.rekey()
	b.want(ErrLocked, b.putForward(later, 1000))
	b.want(nil, b.putForward(genuine, 1001))
	b.a.Advance(b.p.Refuse(1, "late"))
	if b.a.MayHaveSigned(b.lockOfTheReplicas("of the next interval", 1)) {
		t.Error("what it signed counts in the next interval")
	}

	b = ready(t)
	genuine, later = b.lockOfTheReplicas("true", 6), b.lockOfTheReplicas("true", 7)
	b.rekey()
	if b.restartAgent(genuine); b.a.Lock() != genuine || b.a.MayHaveSigned(later) {
		t.Error("a voter with no lock must adopt the one that it is shown, and vouch for no later ballot")
	}

	b = ready(t)
	b.want(nil, b.putForward(b.lock(), 7))
	if b.a.MayHaveSigned(b.lockOfTheReplicas("forged", 6)) {
		t.Error("signing for a dispatch vouches for a refusal")
	}
}

func TestWhatAVoterStoresOfItsRefusalsDoesNotGrow(t *testing.T) {
	b := ready(t)
	var locks []*signed.Lock
	for i := range uint64(200) {
		l := b.lockOfTheReplicas(fmt.Sprint("reason ", i), 10+i)
		b.want(nil, errorOf(b.r.Countersign(&l.Certificate.Header, nil, bare{}, b.out)))
		locks = append(locks, l)
	}
	if size := len(b.out.Store[refusedKey]); size > 64 {
		t.Errorf("it stores %d bytes", size)
	}
	restarted, err := NewReplica(Config{ID: b.r.self.ID, Pool: b.p.Pool, Random: rand.Reader, Stored: b.out.Store})
	b.want(nil, err)
	for i, l := range locks {
		if !restarted.MayHaveSigned(l) {
			t.Fatalf("the lock on refusal %d could not release it", i)
		}
	}
	if restarted.MayHaveSigned(b.lockOfTheReplicas("forged", 210)) {
		t.Error("a lock from after all that it has signed could release it")
	}
}

func TestTheListOfRefusalsThatAnEarlierProgramStoredIsRead(t *testing.T) {
	b := ready(t)
	stored := &refused{interval: 1}
	for i := range uint64(200) {
		stored.list = append(stored.list, signedRefusal{ballot: inTurn1(10 + i)})
	}
	b.out.Put(refusedKey, stored)
	if b.restartAgent(nil); !b.a.MayHaveSigned(b.lockOfTheReplicas("true", 209)) {
		t.Error("the last refusal is forgotten")
	}
}

// A forged lock could otherwise release a voter that has only signed again for what it has confirmed.
func TestAVoterStoresNoDispatchAndNoOutcomeThatItIsLockedOnAmongItsRefusals(t *testing.T) {
	b := ready(t)
	b.want(nil, b.putForward(b.lock(), 7))
	confirmed := b.lockOfTheReplicas("true", 8)
	b.want(nil, b.confirm(confirmed))
	b.want(nil, b.putForward(confirmed, 9))
	if len(b.a.refused.list) != 0 {
		t.Errorf("it stores %v", b.a.refused.list)
	}
}

func TestAReplicaEndsATurnBeforeItHasRejoinedOnlyToReachOneThatRetiredKeysBegan(t *testing.T) {
	for name, c := range map[string]struct {
		rekeyed, since, rejoined, signs bool
		of                              int
		turn                            uint64
	}{
		"a peer is ahead":                      {rekeyed: true, of: 2, turn: 1, signs: true},
		"no peer is ahead":                     {rekeyed: true, of: 2},
		"no key has changed":                   {turn: 1},
		"the new keys have made an outcome":    {rekeyed: true, of: 2, turn: 1, since: true},
		"it has rejoined":                      {rekeyed: true, of: 2, turn: 1, rejoined: true},
		"its own key is the one that has gone": {rekeyed: true, of: 1, turn: 1},
	} {
		p, out := pooltest.New(4, 2), new(machine.Output)
		r := replicaOf(t, p)
		if c.rekeyed && r.Amend([]*pool.Amendment{p.Rotate(pool.Replica(c.of))}, out) != nil {
			t.Fatal("the amendment is not taken")
		}
		if c.since {
			r.Advance(p.Save())
		}
		r.rejoined = c.rejoined
		r.Heard(pool.Replica(3), r.FirstProbe(), signed.Progress{}) // a probe goes by a voter's last word, and not its first
		r.Heard(pool.Replica(3), r.FirstProbe(), signed.Progress{Turn: c.turn})
		if r.CatchUpATurn(out); r.Turns().IsDone(1) != c.signs {
			t.Errorf("%s, and it signs: %t", name, !c.signs)
		}
	}
}

func TestAReplicaSignsAgainOnlyForItsNewestOutcomeAndOnlyIfThatRestsOnRetiredKeys(t *testing.T) {
	b := ready(t)
	other, before := b.p.NextRefusal(1, "another"), b.p.Pool.Current().Hash
	committed := b.p.Fork().RefuseWithoutAgents("late")
	asks := func(want error, o *signed.Outcome) {
		t.Helper()
		proposal := b.p.Propose(o, inTurn1(9), nil)
		b.want(want, errorOf(b.r.Reaffirm(&proposal.Header)))
		b.want(want, errorOf(b.r.Reconfirm(proposal.Outcome())))
	}
	asks(ErrNotReaffirmed, committed)
	b.r.Advance(committed)
	asks(ErrNotReaffirmed, committed)
	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(3))}, b.out))
	asks(nil, committed)
	asks(ErrNotReaffirmed, other)
	for want, change := range map[error]func(*signed.Header){
		ErrNotReaffirmed: func(h *signed.Header) { h.Interval++ },
		ErrOtherRoster:   func(h *signed.Header) { h.Roster = before },
		ErrOtherTurn:     func(h *signed.Header) { *h = b.p.Header(committed, signed.Ballot{Turn: 4, Round: 9}) },
	} {
		h := b.p.Propose(committed, inTurn1(9), nil).Header
		change(&h)
		b.want(want, errorOf(b.r.Reaffirm(&h)))
	}
	h := b.p.Propose(committed, inTurn1(9), nil).Header
	early := b.p.Propose(committed, inTurn1(9), nil).Outcome()
	early.Ballot.Turn = 2
	b.want(ErrOtherTurn, errorOf(b.r.Reconfirm(early)))
	h.Leader++
	b.want(ErrOtherTurn, errorOf(b.r.Reaffirm(&h)))
	b.r.rejoined = false
	asks(ErrRecovering, committed)
}

// Otherwise the replicas alone could still refuse the interval, and their retired keys could later add the receipts.
func TestAnAgentConfirmsOnlyWhatAMajorityOfTheReplicasHaveByTheKeysInForce(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		b := ready(t)
		o, at, before := b.p.NextDispatch(), signed.Ballot{Turn: 1, Round: 5}, b.p.Fork()
		if refuses {
			o = b.p.NextRefusal(1, "late")
		}
		old := b.p.Lock(o, at)
		b.p.Rotate(pool.Replica(2))
		b.want(nil, b.a.Amend(b.p.Pool.Amendments, b.out))
		b.want(ErrOtherRoster, errorOf(b.a.Confirm(old, before.Receipts(old, 1, 2), b.out)))
		if refuses { // a replica gives no receipt under the old roster either
			b.want(nil, b.r.Amend(b.p.Pool.Amendments, b.out))
			b.want(ErrOtherRoster, errorOf(b.r.Confirm(old, bare{}, b.out)))
		}

		l := b.p.Lock(o, at) // the outcome is older than its voters
		twice := b.p.Receipts(l, 1)
		twice.List = append(twice.List, twice.List[0])
		for name, receipts := range map[string]*signed.Receipts{
			"none": b.p.Receipts(l), "one": b.p.Receipts(l, 1), "one, twice": twice,
			"one by a retired key":    before.Receipts(l, 1, 2),
			"under the old roster":    before.Receipts(old, 1, 3),
			"of another ballot":       b.p.Receipts(b.p.Lock(o, signed.Ballot{Turn: 1, Round: 4}), 1, 2),
			"of another such outcome": b.p.Receipts(b.p.Lock(b.p.NextRefusal(1, "other"), at), 1, 2),
		} {
			if _, err := b.a.Confirm(l, receipts, b.out); err != ErrNoReceipts || b.a.Lock() != nil {
				t.Errorf("refusal %t, receipts %q: got %v", refuses, name, err)
			}
		}
		b.want(nil, b.confirm(l))
	}
}

func TestALockByRetiredKeysMovesAnAgentOnlyFromALockThatItHasMerelyAdopted(t *testing.T) {
	for _, confirms := range []string{"nothing", "that lock", "an earlier lock"} {
		b := ready(t)
		earlier, shown, later, retired := b.lockOfTheReplicas("a", 5), b.lockOfTheReplicas("a", 6), b.lockOfTheReplicas("a", 7), b.lockOfTheReplicas("b", 8)
		if confirms == "an earlier lock" {
			b.want(nil, b.confirm(earlier))
		}
		b.restartAgent(shown)
		if confirms == "that lock" {
			b.want(nil, b.confirm(shown))
			b.restartAgent(shown)
		} else {
			b.restartAgent(later)
		}
		b.rekey()
		b.restartAgent(nil)
		if err := b.putForward(retired, 1000); (err == nil) != (confirms == "nothing") {
			t.Errorf("it has confirmed %s, and is put a lock by retired keys: %v", confirms, err)
		}
	}
}

func TestAVoterThatAdoptsAnotherOutcomeIsReleasedByWhatItSignedForTheOneThatItLeft(t *testing.T) {
	for _, name := range []string{"it leaves a refusal", "it leaves a dispatch", "it stays with its refusal", "it is shown nothing"} {
		b := ready(t)
		left, shown := b.lockOfTheReplicas("a", 5), b.lockOfTheReplicas("b", 16)
		switch name {
		case "it leaves a dispatch":
			left = b.lock()
		case "it stays with its refusal":
			shown = b.lockOfTheReplicas("a", 16)
		case "it is shown nothing":
			shown = nil
		}
		b.want(nil, b.confirm(left))
		b.want(nil, b.putForward(left, 17))
		b.restartAgent(nil)
		b.restartAgent(shown)
		since, later := b.lockOfTheReplicas("c", 17), b.lockOfTheReplicas("c", 18)
		b.rekey()
		b.restartAgent(nil)
		b.want(ErrLocked, b.putForward(later, 1000))
		if released := b.putForward(since, 1001) == nil; released != (name == "it leaves a refusal") {
			t.Errorf("%s, and a lock by retired keys releases it: %t", name, released)
		}
	}
}

// A disk from an earlier program has no record of the last refusal, and an adoption must not wipe out what it does have.
func TestAdoptingAnotherOutcomeLosesNoRefusalThatAnEarlierProgramStored(t *testing.T) {
	b := ready(t)
	b.want(nil, b.confirm(b.lockOfTheReplicas("a", 5)))
	b.want(nil, b.putForward(b.lockOfTheReplicas("b", 6), 17))
	delete(b.out.Store, lastRefusalKey)
	if b.restartAgent(b.lockOfTheReplicas("c", 7)); !b.a.MayHaveSigned(b.lockOfTheReplicas("b", 17)) {
		t.Error("the refusal is forgotten")
	}
}

func TestAnAgentSignsAgainOnlyForItsNewestOutcomeAndConfirmsThatAfterTheReplicas(t *testing.T) {
	b := ready(t)
	other, committed := b.p.NextRefusal(1, "another"), b.p.Fork().RefuseWithoutAgents("late")
	asks := func(want error, o *signed.Outcome) {
		t.Helper()
		l := b.p.Lock(o, inTurn1(9))
		b.want(want, errorOf(b.a.Reaffirm(&l.Certificate.Header)))
		b.want(want, errorOf(b.a.Reconfirm(l, b.p.Receipts(l, 1, 2))))
	}
	b.a.Advance(committed)
	asks(ErrNotReaffirmed, committed)
	b.rekey()
	asks(nil, committed)
	asks(ErrNotReaffirmed, other)
	l := b.p.Lock(committed, inTurn1(9))
	b.want(ErrNoReceipts, errorOf(b.a.Reconfirm(l, b.p.Receipts(l, 1))))
}

// A leader may put any number of refusals to an agent in one interval, and has it sign for each.
func TestWhatAnAgentStoresOfItsRefusalsDoesNotGrow(t *testing.T) {
	b := ready(t)
	storedBytes := func() (total int) {
		for _, value := range b.out.Store {
			total += len(value)
		}
		return total
	}
	refuse := func(round uint64) *signed.Lock {
		l := b.lockOfTheReplicas(fmt.Sprint("reason ", round), round)
		b.want(nil, errorOf(b.a.Sign(&l.Certificate.Header, nil, b.out)))
		return l
	}
	first := refuse(10)
	afterOne := storedBytes()
	for round := uint64(11); round < 210; round++ {
		refuse(round)
	}
	if grown := storedBytes() - afterOne; grown > 16 { // a few numbers take another byte
		t.Errorf("its store has grown by %d bytes", grown)
	}
	if b.restartAgent(nil); !b.a.MayHaveSigned(first) {
		t.Error("the lock on the first refusal could not release it")
	}
	b.a.Advance(b.p.Refuse(1, "late"))
	b.want(nil, errorOf(b.a.Sign(&b.lockOfTheReplicas("of the next interval", 1).Certificate.Header, nil, b.out)))
	if b.a.MayHaveSigned(b.lockOfTheReplicas("forged", 2)) || len(b.a.refused.list) != 1 {
		t.Error("it still goes by the refusals of an interval that is committed")
	}
}

// The replicas alone may have committed the refusal, and the agents' signatures then show nothing.
func TestAReplicaThatIsLockedOnARefusalWithstandsALockThatRetiredKeysMayHaveCompleted(t *testing.T) {
	b := ready(t)
	first, late := b.lockOfTheReplicas("true", 5), b.p.Lock(b.p.NextRefusal(1, "late"), inTurn1(9))
	signFor := func(l *signed.Lock, round uint64) error {
		return errorOf(b.r.Countersign(&b.p.Propose(l.Outcome(), inTurn1(round), l).Header, l, bare{}, b.out))
	}
	b.want(nil, errorOf(b.r.Confirm(first, bare{}, b.out)))
	if b.r.Withstands(late) {
		t.Error("it withstands a lock by the keys in force")
	}
	again, older := b.p.Lock(first.Outcome(), inTurn1(8)), b.p.Lock(late.Outcome(), inTurn1(4))
	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(3))}, b.out))
	if b.r.Withstands(again) || b.r.Withstands(older) {
		t.Error("it withstands a lock that would not move it to another outcome")
	}
	b.want(nil, signFor(first, 10))
	b.want(ErrLocked, signFor(late, 11))
	if b.r.Recall(late, b.out); b.r.Lock() != first {
		t.Error("it has adopted the late lock")
	}
	b.want(nil, signFor(b.p.Lock(late.Outcome(), inTurn1(12)), 13))
	if b.r.Withstands(late) {
		t.Error("it has since signed for another outcome, so its own is not committed")
	}
}

func TestNoReplicaWithstandsALockOnADispatchThatItHasSignedFor(t *testing.T) {
	b := ready(t)
	older, dispatch := b.lockOfTheReplicas("true", 1), b.lock()
	later := b.p.Lock(dispatch.Outcome(), inTurn1(dispatch.Ballot().Round+1))
	b.want(nil, b.r.signFinal(&dispatch.Certificate.Header, nil, b.out))
	b.r.Recall(older, b.out)
	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(3))}, b.out))
	restarted, err := NewReplica(Config{ID: b.r.self.ID, Pool: b.p.Pool, Random: rand.Reader, Stored: b.out.Store})
	b.want(nil, err)
	if restarted.Withstands(dispatch) || !restarted.Withstands(later) {
		t.Errorf("it withstands the ballot that it signed: %t, and the next: %t", restarted.Withstands(dispatch), restarted.Withstands(later))
	}
}

// It would otherwise stay locked on the one, and could sign for that again though it had helped to commit the other.
func TestAVoterConfirmsNoOtherOutcomeInTheBallotOfItsLock(t *testing.T) {
	b := ready(t)
	b.r.Recall(b.p.Lock(b.p.NextRefusal(1, "late"), inTurn1(5)), b.out)
	b.want(ErrLocked, errorOf(b.r.Confirm(b.lockOfTheReplicas("true", 5), bare{}, b.out)))
	b.want(nil, errorOf(b.r.Confirm(b.lockOfTheReplicas("true", 6), bare{}, b.out)))
}

// A dispatch is saved only with the agents, and so no quorum of them has signed for anything later.
func TestAReplicaThatIsLockedOnADispatchWithstandsNoLock(t *testing.T) {
	b := ready(t)
	dispatch := b.lock()
	later := b.p.Lock(b.p.NextRefusal(1, "late"), inTurn1(dispatch.Ballot().Round+1))
	b.r.Recall(dispatch, b.out)
	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(3))}, b.out))
	if b.r.Withstands(later) {
		t.Error("it withstands a later lock that the agents have signed")
	}
}

func TestADispatchThatAReplicaSignedInOneIntervalReleasesItInNoOther(t *testing.T) {
	b := ready(t)
	b.want(nil, b.r.signFinal(&b.p.Lock(b.lock().Outcome(), inTurn1(20)).Certificate.Header, nil, b.out))
	b.r.Advance(b.p.Refuse(1, "late"))
	late := b.p.Lock(b.p.NextRefusal(1, "forged"), inTurn1(9))
	b.r.Recall(b.lockOfTheReplicas("true", 5), b.out)
	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(3))}, b.out))
	if !b.r.Withstands(late) {
		t.Error("what it signed in the interval before counts in this one")
	}
}
