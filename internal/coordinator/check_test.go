package coordinator

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/pooltest"
	"tieline.dev/tieline/internal/protocol"
)

func (b *bench) storesDispatch() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(b.stored)), func(key string) bool { return strings.HasPrefix(key, "dispatch/") })
}

func TestAnHonestDispatchIsOnDiskBeforeItIsSigned(t *testing.T) {
	b := ready(t).close()
	if b.storesDispatch() || !b.countersigns(b.run.Final()) || !b.storesDispatch() {
		t.Errorf("stored: %t; %v", b.storesDispatch(), b.events)
	}
}

func TestADispatchIsCheckedInFull(t *testing.T) {
	for reason, change := range map[string]func(*bench, *protocol.Round){
		"dispatch and its header disagree": func(_ *bench, rd *protocol.Round) { rd.Draft.Head.Previous[0]++ },
		"sum of the agents' nonces":        func(b *bench, rd *protocol.Round) { rd.Header.Nonces = b.run.Reports[0].Result.Nonce },
		"misstates when":                   func(_ *bench, rd *protocol.Round) { rd.Draft.Head.OpenedMs++ },
		"not from the same round":          func(b *bench, rd *protocol.Round) { rd.Inputs[1] = b.run.Last.Inputs[1] },
		"one of its own earlier rounds": func(b *bench, rd *protocol.Round) {
			b.send(leader1, rd)
			rd.Draft.Head.Rounds, rd.Header.Round = rd.Header.Digest(), rd.Header.Round+1
		},
	} {
		b := ready(t).close()
		b.objects(b.changed(b.run.Final(), func(rd *protocol.Round) { change(b, rd) }), reason)
	}
}

func TestADispatchThatNoRegionEndorsedIsProof(t *testing.T) {
	b := ready(t).close()
	if b.objects(b.changed(b.run.Final(), func(rd *protocol.Round) { rd.Draft.Parts[1].Outputs.CostPerH = 1 }), "barred"); !b.bars(leader1) {
		t.Error("the leader is not barred")
	}
}

func TestADispatchCannotCloseOnAnotherTurnsRound(t *testing.T) {
	b := ready(t).close()
	b.send(peer2, b.statusOfPeer(4))
	b.run.Turn = 4
	b.objects(b.run.Final(), "one of its own earlier rounds")
}

func TestADispatchWaitsForItsClosingRound(t *testing.T) {
	b := ready(t).close()
	unseen := b.changed(b.run.Last, func(rd *protocol.Round) { rd.Header.Turn, rd.Header.Leader = 2, 2 }).Header
	for i := range uint64(2) { // first it is unknown, and then only its header is
		b.forget()
		final := b.changed(b.run.Final(), func(rd *protocol.Round) { rd.Draft.Head.Rounds, rd.Header.Round = unseen.Digest(), 20+i })
		if b.countersigns(final) || b.wait(time.Second).says(protocol.Deposed, "") || sent[protocol.Need](b) == nil {
			t.Errorf("the witness must ask for the round, and blame nobody: %v", b.events)
		}
		b.show(unseen)
	}
}

// The leader lends a report that the witness would not have filed.
func TestAResultMustAnswerTheClosingRoundAndFollowFromIt(t *testing.T) {
	for _, c := range []struct {
		reason string
		change func(*protocol.Report)
	}{
		{"not from the same round", func(rep *protocol.Report) { rep.Life, rep.Answers = 2, protocol.Hash{1} }},
		{"not from the same round", func(rep *protocol.Report) { rep.Round += 7 }},
		{"does not follow from its round", func(rep *protocol.Report) { rep.Values.Steps++ }},
	} {
		b := ready(t)
		b.closeUnheard()
		for i := range b.run.Reports {
			b.run.Alter(i, c.change)
		}
		final := b.run.Final()
		b.countersigns(final)
		_, lent := b.run.Inputs()
		b.send(leader1, &lent)
		b.objects(final, c.reason)
	}
}

// closeUnheard is close, but the witness does not get the answers to the last round.
func (b *bench) closeUnheard() {
	for {
		rd := b.run.Round()
		b.countersigns(rd)
		b.run.Answer(rd)
		if b.send(leader1, b.run.Certificate); b.run.Closed() {
			return
		}
		b.report()
	}
}

func TestAnAbsentRegionsPricesAreThoseOfTheClosingRound(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	b.objects(b.changed(b.run.Final(), func(rd *protocol.Round) { rd.Draft.Boundaries[2].RoundingMW = 1e-6 }), "not from the same round")
}

func TestABarredRegionIsNotInADispatch(t *testing.T) {
	b := ready(t).close()
	if b.send(peer2, b.p.DoubleReport()); b.countersigns(b.run.Final()) {
		t.Error("the witness signed a dispatch that holds a proven liar's result")
	}
}

func TestALeaderCannotFillTheDiskWithDispatches(t *testing.T) {
	b := ready(t).close()
	numbered := func(round uint64) *protocol.Round {
		return b.changed(b.run.Final(), func(rd *protocol.Round) { rd.Header.Round = 20 + round })
	}
	for i := range uint64(protocol.MaxDispatchesPerTurn) {
		if !b.countersigns(numbered(i)) {
			t.Fatalf("dispatch %d is not signed: %v", i, b.events)
		}
	}
	b.objects(numbered(protocol.MaxDispatchesPerTurn), "one dispatch after another")
}

func TestAnIntervalIsRefusedForTimeOnlyWhenItsTimeIsUp(t *testing.T) {
	b := ready(t)
	b.objects(b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 1), nil), "for no reason")
	b = ready(t)
	b.now = b.now.Add(56 * time.Second)
	if b.countersigns(b.p.Propose(b.p.NextRefusal(2, "late"), ballot(1, 1), nil)) {
		t.Error("the witness signed away the next interval too")
	}
	if !b.countersigns(b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 2), nil)) {
		t.Errorf("the witness did not sign a refusal that is due: %v", b.events)
	}
}

func TestARefusalMustFollowTheLedgerUnderThePresentRoster(t *testing.T) {
	b := readyWithout(t)
	forked := b.p.NextRefusal(1, "late")
	forked.Refusal.InForce = 0
	b.objects(b.p.Propose(forked, ballot(1, 1), nil), "refusal does not follow the ledger")
	b = ready(t)
	old := b.p.NextRefusal(1, "late")
	b.amend(peer2)
	b.objects(b.p.Propose(old, ballot(1, 1), nil), "refusal does not follow the ledger")
}

// infeasible returns a witness of an interval with far too much load, and the
// honest leader's refusal of it.
func infeasible(t *testing.T, absent ...int) (*bench, *protocol.Proposal) {
	b := readyWithout(t, 1, 2, 3, 4)
	b.p.Regions[0].Buses[1].LoadMW = 5000
	b.open(absent...)
	b.wait(time.Duration(len(absent)) * 5 * time.Second)
	for {
		var cause *admm.Infeasible
		if _, err := b.run.Solve(); errors.As(err, &cause) {
			m := b.p.Propose(b.p.NextRefusal(1, cause.Error()), ballot(1, 40), nil)
			m.Inputs, _ = b.run.Inputs()
			m.Cause = cause
			return b, m
		}
		b.play()
	}
}

func TestARefusalForInfeasibilityNeedsAProofThatHolds(t *testing.T) {
	if b, honest := infeasible(t); !b.countersigns(honest) {
		t.Fatalf("the witness did not sign a true refusal: %v", b.events)
	}
	for _, c := range []struct {
		reason string
		spoil  func(*protocol.Proposal)
	}{
		{"does not hold", func(m *protocol.Proposal) { m.Cause.MissMW *= 2 }},
		{"does not say what its proof", func(m *protocol.Proposal) { m.Refusal.Reason = "region 2 is to blame" }},
		{"does not say what its proof", func(m *protocol.Proposal) { m.Refusal.Last++ }},
		{"for no reason", func(m *protocol.Proposal) { m.Cause = nil }},
		{"for no reason", func(m *protocol.Proposal) { m.Inputs = m.Inputs[:1] }},
	} {
		b, m := infeasible(t)
		c.spoil(m)
		m.Sign(b.p.Secret(leader1))
		b.objects(m, c.reason)
	}
}

func TestAFeasibleIntervalCannotBeRefusedWithAnothersProof(t *testing.T) {
	_, m := infeasible(t)
	b := readyWithout(t).play()
	forged := b.p.Propose(b.p.NextRefusal(1, m.Refusal.Reason), ballot(1, 40), nil)
	forged.Inputs, _ = b.run.Inputs()
	forged.Cause = m.Cause
	b.objects(forged, "does not hold")
}

func TestAnIntervalIsNotRefusedWhileAnAbsentRegionMayYetReturn(t *testing.T) {
	b, m := infeasible(t, 3)
	m.Refusal.Reason = "with regions [3] held at their last outputs, " + m.Refusal.Reason
	m.Sign(b.p.Secret(leader1))
	b.objects(m, "for no reason")
}

func TestALockedWitnessSignsNothingElse(t *testing.T) {
	b := ready(t).close()
	final := b.changed(b.run.Final(), func(rd *protocol.Round) { rd.Header.Round = 31 })
	b.send(leader1, b.p.Lock(b.p.NextRefusal(1, "late"), ballot(1, 30)))
	if b.heartbeat(); sent[protocol.Outcome](b) == nil || b.countersigns(final) {
		t.Errorf("the witness must confirm the refusal, and then sign no dispatch: %v", b.events)
	}
}

func TestAnEarlierOutcomeIsSignedOnlyIfItFollowsAndItsContentIsAtHand(t *testing.T) {
	b := readyWithout(t)
	forked := b.p.NextRefusal(1, "late")
	forked.Refusal.InForce = 0
	b.objects(b.p.Propose(forked, ballot(1, 9), b.p.Lock(forked, ballot(1, 8))), "proposal does not follow the ledger")

	b = ready(t)
	other := b.p.Open().Finish()
	o := other.Outcome(other.Final())
	m := b.p.Propose(o, ballot(1, 40), b.p.Lock(o, ballot(1, 39)))
	if b.countersigns(m) {
		t.Fatal("the witness signed for a dispatch that it does not hold")
	}
	var standIns protocol.Materials
	for _, rep := range other.Reports {
		standIns.StandIns = append(standIns.StandIns, &pooltest.Copy(rep).Result.StandIn)
	}
	for range 4 { // it asks each peer in turn
		for _, from := range []pool.Party{leader1, peer2} {
			b.wait(200*time.Millisecond).send(from, &protocol.Content{Head: *o.Head, Parts: o.Parts}, &standIns)
		}
	}
	if !b.signed(m) {
		t.Errorf("the witness did not sign once it held the dispatch: %v", b.events)
	}
}
