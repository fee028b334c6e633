package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAReportThatOvertakesItsEquivalentIsNoOffence(t *testing.T) {
	b := started(t, Founded())
	b.run = b.p.Open()
	b.send(pool.Agent(1), with(b.run.Equivalents[0], func(e *signed.Equivalent) { e.Network.Links[0].Weight++ }))
	if b.report(); b.says(machine.Rejected, "") {
		t.Errorf("got %v", b.events)
	}
}

func TestAPeersReportCountsOnlyOnceItsEquivalentHasCome(t *testing.T) {
	b := started(t, Founded())
	b.heartbeat()
	b.run = b.p.Open()
	e, lent := b.run.Equivalents[0], &signed.Objects{Reports: b.run.Reports[:1]}
	b.send(peer2, lent)
	b.wait(limits.Retry)
	if need := sent[message.GetByDigest](b); need == nil || !slices.Contains(need.Digests, e.Digest()) {
		t.Errorf("the replica did not ask for the equivalent: %v", need)
	}
	if b.send(peer2, with(e, func(e *signed.Equivalent) { e.Network.Links[0].Weight++ })); b.it.reports.Newest(0) != nil {
		t.Fatal("a report was filed without the equivalent that it names")
	}
	if b.send(peer2, e); b.it.reports.Newest(0) == nil {
		t.Error("the report was not filed when its equivalent came")
	}
}

// unanswered returns a witness of interval 2, in which region 4 has not answered round 1.
func unanswered(t *testing.T) (b *bench, rd *signed.Round, opening *signed.Report) {
	b = readyWithout(t)
	rd, opening = b.run.Round(), b.run.Reports[3]
	b.countersigns(rd)
	b.run.Answer(rd)
	b.run.Reports[3] = nil
	b.send(leader1, b.run.Certificate)
	b.report()
	return b.wait(limits.Retry), rd, opening
}

func TestAPeerCannotBringASilentRegionBackWithItsOldReport(t *testing.T) {
	b, _, opening := unanswered(t)
	b.wait(6*time.Second).send(peer2, &signed.Objects{Reports: []*signed.Report{opening}, Equivalents: b.run.Equivalents[3:]})
	if !b.says(machine.Absent, "") || b.says(machine.Returned, "") {
		t.Errorf("got %v", b.events)
	}
}

func TestALeaderThatGivesUpOnALateRegionFirstIsNotBlamedAndItsDebtStands(t *testing.T) {
	b, _, _ := unanswered(t)
	without := b.run.Round()
	if b.countersigns(without) || b.wait(2*time.Second).says(machine.Deposed, "") {
		t.Errorf("the witness must wait until it can tell: %v", b.events)
	}
	if b.send(leader1, b.run.Certify(without.Header)); !b.wait(4*time.Second).says(machine.Absent, "round 1") {
		t.Errorf("got %v", b.events)
	}
}

func TestAnAgentThatBreaksTheRulesIsLeftOutAtOnce(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	b.countersigns(rd)
	b.run.Answer(rd)
	b.send(leader1, b.run.Certificate)
	b.send(pool.Agent(2), b.run.Alter(1, func(rep *signed.Report) { rep.Values.Steps += 3 }))
	if !b.says(machine.Absent, "miscounted") || sent[signed.Objects](b) == nil || b.bars(pool.Agent(2)) {
		t.Errorf("the region must be out, the peers shown why, and its key not barred: %v", b.events)
	}
	if b.send(pool.Agent(2), b.run.Alter(1, func(rep *signed.Report) { rep.Incarnation, rep.Round, rep.Values = 5, 0, b.p.Open().Reports[1].Values })); b.newest(1).Incarnation == 5 {
		t.Error("it came back by restarting")
	}
	b.send(pool.Agent(3), b.run.Reports[2])
	if b.send(pool.Agent(3), b.run.Alter(2, func(rep *signed.Report) { rep.Values.BaseMW[0]++ })); !b.bars(pool.Agent(3)) {
		t.Error("two reports for one round are no proof")
	}
}

func (b *bench) newest(index int) *signed.Report { return b.it.reports.Newest(index).Report }

func TestAnAgentCannotAnswerARoundThatThePoolHasNotReached(t *testing.T) {
	b := ready(t)
	agent := pool.Agent(2)
	if b.send(agent, b.p.Open().Alter(1, func(rep *signed.Report) { rep.Incarnation, rep.After = 2, 5000 })); b.newest(1).Incarnation != 1 {
		t.Error("an agent can make the leader skip any number of rounds")
	}
	b.run.Answer(b.run.Round())
	if b.report(); b.newest(1).Round != 0 {
		t.Error("an answer to an uncertified round counts")
	}
	if b.send(leader1, b.run.Certificate); b.newest(1).Round != 1 {
		t.Error("the answer was lost, though its certificate has come")
	}
}

func TestAnAgentIsLateOnlyForARoundThatThisReplicaCouldSendIt(t *testing.T) {
	for _, shown := range []bool{true, false} {
		b := ready(t)
		rd := b.run.Round()
		if shown {
			b.send(leader1, rd)
		}
		b.run.Answer(rd)
		b.run.Reports[3] = nil
		b.send(leader1, b.run.Certificate)
		if b.report(); b.wait(6*time.Second).says(machine.Absent, "has not answered round 1") != shown {
			t.Errorf("the witness holds the update: %t; %v", shown, b.events)
		}
	}
}

func TestAnAgentIsNotLateUntilAQuorumHasAnswered(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	if b.send(leader1, rd, b.run.Certify(rd.Header)); b.wait(6*time.Second).says(machine.Absent, "") {
		t.Errorf("got %v", b.events)
	}
}

func TestOnlyASealThatAnHonestAgentWouldGiveIsOwed(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*bench, *signed.Round)
		owed bool
	}{
		"right": {func(b *bench, final *signed.Round) { b.countersigns(final) }, true},
		"wrong": {func(b *bench, final *signed.Round) {
			b.countersigns(b.changed(final, func(rd *signed.Round) { rd.Draft.Head.OpenedMs++ }))
		}, false},
		"not issued yet":       {func(*bench, *signed.Round) {}, false},
		"kept from the agents": {func(b *bench, final *signed.Round) { b.send(leader1, final) }, false},
		"the second of two": {func(b *bench, final *signed.Round) {
			b.show(final.Header)
			b.countersigns(b.changed(final, func(rd *signed.Round) { rd.Header.Round++ }))
		}, false},
		"the second of two that are checked": {func(b *bench, final *signed.Round) {
			b.countersigns(final)
			b.countersigns(b.changed(final, func(rd *signed.Round) { rd.Header.Round++ }))
		}, false},
		"the child of another": {func(b *bench, final *signed.Round) {
			b.countersigns(final)
			b.countersigns(b.changed(final, pooltest.After(final.Header)))
		}, false},
		"sealed already": {func(b *bench, final *signed.Round) {
			b.countersigns(final)
			b.send(leader1, b.run.Lock(final))
		}, false},
	} {
		b := ready(t).close()
		if c.play(b, b.run.Final()); b.wait(6*time.Second).says(machine.Absent, "share of the seal") != c.owed {
			t.Errorf("for a dispatch that is %s: %v", name, b.events)
		}
	}
}

func TestAnAgentThatHasSealedRestartedOrIsLeftOutOwesNoSeal(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.countersigns(final)
	for _, i := range []int{0, 1} {
		b.send(pool.Agent(i+1), &message.Share{Header: final.Header, Sealed: true, Seal: b.run.SealShare(final, i)})
	}
	b.send(pool.Agent(4), b.p.Open().Alter(3, func(rep *signed.Report) { rep.Incarnation = 2 }))
	b.send(pool.Agent(3), b.p.Open().Equivalents[2], b.p.Open().Reports[2])
	if b.wait(6*time.Second).says(machine.Absent, "share of the seal") {
		t.Errorf("got %v", b.events)
	}
}

func TestOneRegionCannotStartACentralSolve(t *testing.T) {
	b := ready(t)
	rd := b.request()
	b.run.Answer(rd)
	b.send(leader1, b.run.Certificate)
	if b.send(pool.Agent(1), b.run.Reports[0]); b.newest(0).Round != 0 {
		t.Error("a disclosure counts, though the witness has not seen the pool ask for it")
	}
}

func TestALaterIncarnationIsShownOnceAndOnlyIfItsAgentHasForgottenIt(t *testing.T) {
	b, agent := ready(t), pool.Agent(1)
	forgetful := b.run.Reports[0]
	later := b.p.Open().Alter(0, func(rep *signed.Report) { rep.Incarnation, rep.BornMs = rep.Incarnation+1, rep.BornMs+1 })
	b.send(peer2, &signed.Objects{Reports: []*signed.Report{later}})
	shownAfter := func(rep *signed.Report) bool {
		b.forget()
		b.send(agent, rep)
		shown := sent[signed.Objects](b)
		return shown != nil && shown.Reports[0].Digest() == later.Digest()
	}
	if shownAfter(later) {
		t.Error("it is shown, though the agent has only repeated itself")
	}
	if !shownAfter(forgetful) {
		t.Error("it is not shown, though the agent speaks in an earlier one")
	}
	if shownAfter(forgetful) {
		t.Error("it is shown twice")
	}
}
