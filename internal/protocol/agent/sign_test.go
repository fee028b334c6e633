package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestOnlyThePresentLeadersRoundOnTheAgentsHistoryIsSigned(t *testing.T) {
	for name, change := range map[string]func(*signed.Round){
		"is by a witness":         inTurn(1, 2),
		"is of a later turn":      inTurn(2, 2),
		"follows another history": func(rd *signed.Round) { rd.Header.Previous[0]++ },
		"is of another interval":  func(rd *signed.Round) { rd.Header.Interval++ },
		"names no known roster":   func(rd *signed.Round) { rd.Header.Roster[0]++ },
		"uses up round numbers":   numbered(limits.MaxRoundJump + 1),
	} {
		if b := ready(t); b.signs(b.update(change)) {
			t.Errorf("the agent signed a round that %s", name)
		}
	}
}

func TestASpoiledCopyIsNotSignedAndDoesNotHideTheGoodOne(t *testing.T) {
	for name, spoil := range map[string]func(*signed.Update){
		"signature": func(u *signed.Update) { u.Header.Signature[0]++ },
		"price":     func(u *signed.Update) { u.Slice.Prices[0]++ },
		"report":    func(u *signed.Update) { u.BasedOn[0]++ },
	} {
		b := ready(t)
		good := b.update()
		bad := pooltest.Copy(good)
		if spoil(bad); b.signs(bad) || !b.signs(good) {
			t.Errorf("with another %s: the agent signed the bad copy, or not the good one", name)
		}
	}
}

func TestNoRoundIsSignedTwiceWhoeverLeads(t *testing.T) {
	for _, restart := range []bool{false, true} {
		b := ready(t)
		if !b.signs(b.update(numbered(3))) {
			t.Fatal("the agent did not sign an honest round")
		}
		if restart {
			b.restart()
			b.admit()
		}
		b.send(2, b.p.NewView(2))
		for _, round := range []uint64{3, 2} {
			if b.signs(b.update(numbered(round), inTurn(2, 2))) {
				t.Errorf("restart %t: after round 3, the agent signed the next leader's round %d", restart, round)
			}
		}
		if !b.signs(b.update(numbered(40), inTurn(2, 2))) {
			t.Errorf("restart %t: the agent did not sign a fresh round", restart)
		}
	}
}

func TestAnAgentWhoseOutcomeIsLostUsesNoRoundNumberAgain(t *testing.T) {
	b := ready(t)
	first, history := b.run, b.p.Records
	b.commit(b.p.Refuse(1, "late"))
	b.open()
	b.send(1, b.update())
	delete(b.stored, decisionKey)
	b.now, b.run, b.p.Records = b.now.Add(-5*time.Minute), first, history
	b.restart()
	b.admit()
	b.run.Reports[0] = sent[signed.Report](b)
	u := b.update(numbered(50))
	if b.signs(u) || b.acts(b.run.Certify(u.Header)) {
		t.Error("the agent went back to an interval whose round numbers it has forgotten")
	}
}

func TestNothingIsSignedBeforeCatchingUp(t *testing.T) {
	b := started(t)
	b.run = b.p.Open()
	if b.signs(b.p.NewView(1), b.update()) || b.confirms(1, b.p.Lock(b.p.NextDispatch(), ballot(1, 9))) {
		t.Error("an agent whose disk may be old has voted")
	}
}

func TestNothingIsSignedUnderAnOldRosterOrWithRetiredKeys(t *testing.T) {
	b := ready(t)
	u, lock := b.update(), b.p.Lock(b.p.NextDispatch(), ballot(1, 9))
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(3))}}, b.p.NewView(b.p.Turn(1)))
	if b.signs(u) || b.confirms(1, lock) {
		t.Error("the agent voted under the old roster")
	}
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(1))}})
	if !b.says("none of this agent's keys") {
		t.Errorf("the operator is not told that its keys are retired: %v", b.events)
	}
	b.run = b.p.Open()
	if b.signs(b.update(numbered(10))) || b.confirms(1, b.p.Lock(b.p.NextDispatch(), ballot(1, 11))) {
		t.Error("the agent voted with no key")
	}
}

func TestRetiredKeysCannotMoveTheAgentOn(t *testing.T) {
	b := ready(t)
	thieves := b.p.Fork()
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(3))}}, b.p.NewView(b.p.Turn(1)))
	b.commit(b.p.Save())
	thieves.Records = b.p.Records
	b.send(1, &thieves.Lock(thieves.NextDispatch(), ballot(b.p.Turn(7), 9)).Certificate)
	if b.turns.Turn() != b.p.Turn(1) {
		t.Error("a certificate under a retired roster began a turn")
	}
}

func TestALeaderCaughtLyingIsReportedAndNotFollowed(t *testing.T) {
	b := ready(t)
	b.send(1, b.update(), b.update(func(rd *signed.Round) { rd.Update.Slices[2].Prices[0]++ }))
	if proof := sent[signed.Proof](b); proof == nil || proof.Verify(b.p.Pool) != nil {
		t.Fatal("two headers for one round yield no proof")
	}
	if b.send(1, b.update(func(rd *signed.Round) { rd.Update.Slices[3].Prices[0]++ })); len(b.events) > 0 {
		t.Error("the liar can have the agent send a proof for each further lie")
	}
	b.send(2, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(3))}}, b.p.NewView(b.p.Turn(1)))
	if b.open(); b.signs(b.update(numbered(2))) {
		t.Error("the agent signed for a proven liar, once another replica had a new key")
	}
	b.send(2, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(1))}}, b.p.NewView(b.p.Turn(1)))
	if b.open(); !b.signs(b.update(numbered(3))) {
		t.Error("the old proof counts against the replica's new key")
	}
}

func TestAnOldKeysLieIsNotHeldAgainstTheNewKey(t *testing.T) {
	b := ready(t)
	one, other := b.update(), b.update(func(rd *signed.Round) { rd.Update.Slices[2].Prices[0]++ })
	b.send(2, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(1))}}, b.p.NewView(b.p.Turn(1)))
	if b.open(); !b.signs(one, other, b.update(numbered(2))) {
		t.Error("whoever holds a retired key can have its replica shunned")
	}
}

func TestOnlyACertifiedUpdateIsActedOnAndOnlyOnce(t *testing.T) {
	b := ready(t)
	u, late := b.update(numbered(5)), b.update(numbered(4))
	if b.acts(u) || b.acts(b.p.Certify(u.Header, 2, 2)) || b.acts(b.p.Certify(u.Header, 4)) {
		t.Fatal("the agent acted without a quorum and a majority")
	}
	if !b.acts(b.run.Certify(u.Header)) {
		t.Fatal("the agent did not act on a certified update")
	}
	if b.acts(u, b.run.Certify(u.Header)) || b.acts(late, b.run.Certify(late.Header)) || len(b.events) > 0 {
		t.Errorf("the agent tried to act again, or on an earlier round: %v", b.events)
	}
	if b.inbox.certified() != 5 {
		t.Error("an old certificate replaced a newer one")
	}
}

func TestACertifiedUpdateMustBeForTheAgentsIncarnationHistoryAndInterval(t *testing.T) {
	for name, change := range map[string]func(*signed.Round){
		"incarnation": func(rd *signed.Round) { rd.Inputs[0].Digest[0]++ },
		"history":     func(rd *signed.Round) { rd.Header.Previous[0]++ },
	} {
		b := ready(t)
		if u := b.update(change); b.acts(u, b.run.Certify(u.Header)) {
			t.Errorf("the agent acted on an update for another %s", name)
		}
	}
	b := ready(t)
	b.now = b.now.Add(5 * time.Minute)
	rd := b.p.Open().Round()
	b.commit(b.p.Refuse(1, "late"))
	b.run.Reports[0] = sent[signed.Report](b) // of interval 2
	rd.Inputs[0].Digest = b.run.Reports[0].Digest()
	if b.acts(b.run.Sign(rd).Updates()(0), b.run.Certify(rd.Header)) {
		t.Error("an update for interval 1 reached the optimiser of interval 2")
	}
}

func TestAnAgentWhoseGridDiffersFromItsEnrolmentStaysOut(t *testing.T) {
	b := started(t)
	b.data = pooltest.Regions(4, 4)[0]
	if b.admit(); sent[signed.Report](b) != nil || !b.says("differ from its enrolment") {
		t.Errorf("the agent took part with buses that are not its own: %v", b.events)
	}
}

func TestAnAgentSignsNoBidOverTheCap(t *testing.T) {
	b := started(t)
	b.Pool().Current().Settings.Offers.Cap = new(1.0)
	if b.admit(); sent[signed.Report](b) != nil || !b.says("offer cap") {
		t.Errorf("the agent took part with an offer that would convict it: %v", b.events)
	}
}

func TestAnIntervalOpensOnlyBetweenItsStartAndItsDeadline(t *testing.T) {
	b := started(t)
	b.now = b.now.Add(time.Minute)
	if b.admit(); b.Status().Open != 0 {
		t.Error("the agent opened an interval after its deadline")
	}
	b = ready(t)
	if b.send(1, decision(b.p.Save(), 0)); b.Status().Open != 0 {
		t.Error("the agent opened an interval that is committed, or not yet due")
	}
}

func TestARefusalIsSignedOnlyForIntervalsThatHaveOpened(t *testing.T) {
	b := ready(t)
	forked, swapped := b.p.NextRefusal(1, "late"), b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 3), nil)
	forked.Refusal.Roster, swapped.Refusal.Reason = b.p.Pool.Current().Hash, "another reason"
	if b.signs(b.p.Propose(b.p.NextRefusal(2, "for ever"), ballot(1, 1), nil)) || b.signs(swapped) {
		t.Error("the agent signed away an interval to come, or a refusal that the header does not name")
	}
	if !b.signs(b.p.Propose(forked, ballot(1, 4), nil)) {
		t.Error("the agent did not sign an ordinary refusal")
	}
	b.commit(b.p.Save())
	forked = b.p.NextRefusal(1, "late")
	if forked.Refusal.InForce = 0; b.signs(b.p.Propose(forked, ballot(1, 5), nil)) {
		t.Error("the agent signed a refusal that misstates the dispatch in force")
	}
}

func TestOnlyAGenuineLockWithAMajoritysReceiptsIsConfirmed(t *testing.T) {
	b := ready(t)
	forged, forked := b.p.Lock(b.p.NextDispatch(), ballot(1, 8)), b.p.NextRefusal(1, "late")
	forged.Seal[40]++
	forked.Refusal.Previous[0]++
	if b.confirms(1, forged) || b.confirms(1, b.p.Lock(forked, ballot(1, 8))) {
		t.Error("the agent confirmed a false seal, or an outcome of another history")
	}
	lock, older := b.p.Lock(b.p.NextDispatch(), ballot(1, 9)), b.p.Lock(b.p.NextDispatch(), ballot(1, 7))
	if b.confirmsOn(2, lock) || b.confirmsOn(1, lock) || b.confirms(1, older) {
		t.Error("the agent confirmed a lock that the replicas have not")
	}
	if b.confirmsOn(1, b.p.Receipts(lock, 1)) || !b.notes(machine.Rejected) {
		t.Error("the agent did not reject the leader's receipt alone")
	}
	if b.send(1); len(b.events) > 0 {
		t.Errorf("the agent checks the same receipts again: %v", b.events)
	}
	if !b.confirms(1, lock, older) || b.confirms(1, older) {
		t.Error("the agent did not confirm the leader's lock exactly once")
	}
}

func TestALiarCannotDisplaceReceiptsThatCameBeforeTheirLock(t *testing.T) {
	b := ready(t)
	b.send(1, b.p.Lock(b.p.NextDispatch(), ballot(1, 7))) // they must not be held against this one
	lock := b.p.Lock(b.p.NextDispatch(), ballot(1, 9))
	if b.confirmsOn(2, b.p.Receipts(lock, 1, 2)) || b.confirmsOn(1, b.p.Receipts(lock, 1)) || b.confirmsOn(3, b.p.Receipts(lock, 3)) {
		t.Error("the agent confirmed a lock that it has not seen")
	}
	if !b.confirmsOn(3, lock) {
		t.Errorf("the agent did not confirm: %v", b.events)
	}
}

func TestALockOfAnEndedTurnIsNotConfirmed(t *testing.T) {
	b := ready(t)
	if b.confirms(1, b.p.NewView(2), b.p.Lock(b.p.NextDispatch(), ballot(1, 9))) {
		t.Error("the agent confirmed behind the new leader's back")
	}
}

func TestALockedAgentSignsNothingElseEvenAfterLosingItsDisk(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b := ready(t)
		lock, refusal := b.p.Lock(b.p.NextDispatch(), ballot(1, 9)), b.p.NextRefusal(1, "late")
		if b.confirms(1, lock); lost {
			clear(b.stored)
			b.restart()
			agentStatus := sent[message.AgentStatus](b)
			b.send(2, lock)
			b.sent = append(b.sent, agentStatus)
			b.admit()
		}
		if b.signs(b.p.NewView(4), b.p.Propose(refusal, ballot(4, 40), nil)) {
			t.Errorf("disk lost %t: the agent signed a refusal while locked on a dispatch", lost)
		}
		if !b.signs(b.p.Propose(refusal, ballot(4, 42), b.p.Lock(refusal, ballot(3, 41)))) {
			t.Errorf("disk lost %t: a later certificate did not release the agent", lost)
		}
	}
}

func TestAnUpdateForAnotherHistoryDoesNotHideOneThatCanBeAnswered(t *testing.T) {
	b := ready(t)
	other := b.update(inTurn(2, 2), numbered(9), func(rd *signed.Round) { rd.Header.Previous[0]++ })
	b.send(2, other, b.run.Certify(other.Header))
	if u := b.update(); !b.acts(u, b.run.Certify(u.Header)) {
		t.Errorf("the agent did not act: %v", b.events)
	}
}

func TestARosterFromBeforeTheNewestOutcomeCannotMoveTheAgentOn(t *testing.T) {
	b := ready(t)
	thieves := b.p.Fork()
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(3))}})
	b.commit(b.p.Save())
	thieves.Records = b.p.Records
	if b.send(1, &thieves.Lock(thieves.NextDispatch(), ballot(7, 9)).Certificate); b.turns.Turn() != 1 {
		t.Error("a certificate by retired agents' keys began a turn")
	}
}
