package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestACommittedIntervalsMessagesHaveNoEffect(t *testing.T) {
	b := ready(t)
	old := b.p.Lock(b.p.NextDispatch(), ballot(7, 50))
	b.commit(b.p.Save())
	if b.send(1, old, &old.Certificate); b.inbox.certified() != 0 || b.turns.Turn() != 1 || len(b.events) > 0 {
		t.Errorf("round %d of turn %d counts as certified: %v", b.inbox.certified(), b.turns.Turn(), b.events)
	}
}

func TestRepeatsDisplaceNeitherAnUpdateNorItsCertificate(t *testing.T) {
	b := ready(t)
	b.play()
	u, next := b.update(), b.update(numbered(3))
	if b.send(1, u, next, next, next, next); !b.acts(b.run.Certify(u.Header), b.run.Certificate) {
		t.Error("the agent cannot act on round 2")
	}
}

func TestACertifiedUpdateThatMakesNoSenseStartsTheAgentOver(t *testing.T) {
	b := ready(t)
	u := b.update(func(rd *signed.Round) { rd.Update.Slices[0].Prices = nil })
	if b.acts(u, b.run.Certify(u.Header)) || !b.says("cannot use the update") || sent[signed.Report](b).Round != 0 {
		t.Errorf("got %v", b.events)
	}
}

func TestAShareOfTheSealIsRepeatedEvenOnceItsRoundIsCertified(t *testing.T) {
	b := ready(t).close()
	f := b.final()
	b.send(1, f, b.run.Certify(f.Header))
	b.now = b.now.Add(limits.Heartbeat)
	if b.send(1, &message.StatusToAgent{LacksVotes: true}); sent[message.Share](b) == nil {
		t.Error("one lost message leaves the dispatch without its seal")
	}
}

func TestACertificateMayComeBeforeItsUpdateOrBetweenIntervals(t *testing.T) {
	b := ready(t)
	u := b.update()
	if b.acts(b.run.Certify(u.Header)) || !b.acts(u) {
		t.Error("the agent must act when it has both")
	}
	late := started(t)
	late.now = late.now.Add(time.Minute)
	if late.admit(); late.acts(u, b.run.Certify(u.Header)) {
		t.Error("an agent that has not opened the interval acted")
	}
}

func TestAnAgentThatLagsAnswersOnlyTheNewestUpdate(t *testing.T) {
	b := ready(t)
	for from, round := range []uint64{2, 1} {
		u := b.update(numbered(round))
		b.Receive(b.now, from+1, u)
		b.Receive(b.now, from+1, b.run.Certify(u.Header))
	}
	if b.send(1); b.Status().Round != 2 {
		t.Errorf("it answered round %d", b.Status().Round)
	}
}

// The eighth incarnation leaves a region out, so a leader must not be able to cause any.
func TestAnUpdateOfAForgottenReportDoesNotStartTheAgentOver(t *testing.T) {
	b := ready(t)
	b.play()
	old := b.run.Round()
	for i := 0; i < limits.MaxRounds && b.region.optimiser.Holds(1); i++ {
		b.play()
	}
	pooltest.After(b.run.Last.Header)(old)
	if b.send(1, b.run.Sign(old).Updates()(0), b.run.Certify(old.Header)); len(b.events) > 0 {
		t.Errorf("got %v", b.events)
	}
}

func TestAnUpdateThatIsOutOfBoundsIsNotKept(t *testing.T) {
	b := ready(t)
	u := b.update(func(rd *signed.Round) { rd.Update.Slices[0].Prices = make([]float64, 1000) })
	if b.signs(u) || !b.says("its bound is") || b.inbox.find(u.Header.Digest()) != nil {
		t.Errorf("got %v", b.events)
	}
}
