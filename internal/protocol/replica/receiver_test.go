package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// rejects sees that the replica turns a message down for a reason, and bars nobody.
func (b *bench) rejects(from pool.Party, m message.Message, reason string) {
	b.Helper()
	b.forget()
	if b.send(from, m); !b.says(machine.Rejected, reason) || len(b.status.Barred) > 0 {
		b.Errorf("want a %s rejected with %q, got %v", message.Name(m), reason, b.events)
	}
}

// with is a copy of a message after a change. It is not signed again.
func with[T any, P interface {
	*T
	message.Message
}](m P, change func(P)) P {
	c := pooltest.Copy[T, P](m)
	change(c)
	return c
}

func TestForgeriesAreRejectedAndBlameNobody(t *testing.T) {
	b := ready(t)
	rd, agent := b.run.Round(), pool.Agent(1)
	refusal := b.p.NextRefusal(1, "late")
	b.show(rd.Header)
	b.rejects(agent, with(&message.Share{Header: rd.Header}, func(s *message.Share) { s.Header.Update[0]++ }), "signature is not")
	b.rejects(leader1, with(rd, func(rd *signed.Round) { rd.Update.Slices[0].Prices[0]++ }), "not what its header commits to")
	b.rejects(peer2, rd, "not its own to lead")
	b.rejects(peer2, signed.Countersign(rd.Header.Digest(), 2, b.p.Secret(leader1)), "countersignature is not")
	b.rejects(agent, b.p.Certify(rd.Header, 2, 2), "2 agents signed")
	b.rejects(agent, with(b.p.Lock(b.p.NextDispatch(), ballot(1, 9)), func(l *signed.Lock) { l.Seal[40]++ }), "seal is not")
	b.rejects(agent, b.p.Lock(with(refusal, func(o *signed.Outcome) { o.Refusal.Previous[0]++ }), ballot(1, 9)), "does not follow the ledger")
	b.rejects(peer2, with(b.p.Confirm(refusal, ballot(1, 9), 3, 1, 2), func(o *signed.Outcome) { o.Ballot.Round++ }), "not genuine")
	b.rejects(peer2, with(b.p.Equivocation(), func(p *signed.Proof) { p.Headers[0].Signature[0]++ }), "signature is not")
	b.rejects(agent, b.p.Miscomputation(), "can only prove equivocation")
	b.rejects(agent, b.run.Reports[1], "another region's report")
	b.rejects(agent, with(b.run.Reports[0], func(rep *signed.Report) { rep.Incarnation++ }), "signature is not")
	b.rejects(agent, with(b.run.Equivalents[0], func(e *signed.Equivalent) { e.Network.Region = 0 }), "its bound is 0")
	b.rejects(agent, &signed.Equivalent{}, "needs a number")
	b.rejects(peer2, &signed.Lines{Region: 1, Wiring: &model.Wiring{Buses: []int{2, 1}}}, "ascending order")
	b.rejects(peer2, &signed.Lines{Region: 1}, "lack their network")
	forged := with(b.run.Reports[0], func(rep *signed.Report) { rep.Incarnation++ })
	b.rejects(peer2, &signed.Objects{Reports: []*signed.Report{forged}}, "signature is not")
	b.rejects(peer2, b.changed(rd, func(rd *signed.Round) { rd.Header.Leader = 2 }), "not its own to lead")
	b.rejects(agent, with(b.run.Reports[0], func(rep *signed.Report) { rep.Equivalent[0]++ }), "signature is not")
	b.rejects(agent, b.p.Open().Alter(0, func(rep *signed.Report) { rep.Incarnation, rep.Values.BaseMW = 2, nil }), "one sane base value")
	unknown := with(b.run.Certify(rd.Header), func(c *signed.Certificate) { c.Header.Roster[0]++ })
	b.send(agent, unknown, &message.Share{Header: unknown.Header}, &signed.Confirmation{})
	if !b.countersigns(rd) || b.ledger.Last() != 0 {
		t.Errorf("the forgeries have had an effect: %v", b.events)
	}
	b.rejects(leader1, b.changed(rd, func(next *signed.Round) { pooltest.After(rd.Header)(next); next.Parent = b.p.Certify(rd.Header, 2, 2) }), "2 agents signed")
	b.rejects(leader1, with(b.p.Propose(refusal, ballot(1, 20), nil), func(m *signed.Proposal) { m.Refusal.Reason = "" }), "not the one that its header")
}

func TestStrangersAndBarredPartiesAreNotHeard(t *testing.T) {
	b := ready(t)
	b.send(peer2, b.p.Equivocation())
	for _, from := range []pool.Party{leader1, self3, pool.Replica(4), pool.Agent(9)} {
		if b.Receive(b.now, from, b.p.NewView(5)); b.turns.Turn() == 5 {
			t.Fatalf("the replica listened to %s", from)
		}
	}
}

func TestAProofBarsAKeyAcrossRestartsButNotItsSuccessor(t *testing.T) {
	b := ready(t)
	proof := b.p.Equivocation()
	b.send(pool.Agent(1), proof)
	b.forget()
	if b.send(peer2, proof); sent[signed.Proof](b) != nil {
		t.Error("a proof goes round the replicas for ever")
	}
	if b.restart(); !b.bars(leader1) {
		t.Error("a restart has pardoned the liar")
	}
	b.amend(leader1)
	if b.send(peer2, proof); b.bars(leader1) {
		t.Error("the old proof counts against the readmitted replica")
	}
}

func TestAReplicaWhoseOwnKeyIsConvictedOrRetiredSignsNothing(t *testing.T) {
	b := ready(t)
	twin := func(price float64) signed.Header {
		return b.changed(b.run.Round(), func(rd *signed.Round) { rd.Header.Leader, rd.Update.Slices[0].Prices[0] = 3, price }).Header
	}
	if b.send(peer2, signed.ProveEquivocation(twin(1), twin(2))); b.countersigns(b.run.Round()) {
		t.Error("it signed with a convicted key")
	}
	b = ready(t)
	b.amend(self3)
	if b.open(); b.countersigns(b.run.Round()) {
		t.Error("it signed with a retired key")
	}
}

func TestOtherIntervalsAndRostersDoNotTouchThisOne(t *testing.T) {
	b := ready(t)
	old, oldRound := b.p.Fork(), b.run.Round()
	b.amend(peer2)
	b.send(leader1, oldRound)
	if b.report(); b.says(machine.Rejected, "") {
		t.Errorf("agents are blamed for reports that crossed with the amendment: %v", b.events)
	}
	b.open()
	if !b.countersigns(b.changed(b.run.Round(), func(rd *signed.Round) { rd.Header.Round = 2 })) || b.says(machine.Rejected, "") {
		t.Errorf("a round of the old roster is in the way: %v", b.events)
	}
	stale, staleReport := b.p.Lock(b.p.NextRefusal(1, "x"), ballot(b.p.Turn(7), 50)), b.run.Alter(0, func(rep *signed.Report) { rep.Incarnation = 9 })
	b.commit(b.p.Refuse(1, "late"))
	b.open()
	old.Records = b.p.Records
	b.send(pool.Agent(1), stale, &stale.Certificate, staleReport, &old.Lock(old.NextRefusal(1, "x"), ballot(7, 60)).Certificate)
	b.send(peer2, &signed.Objects{Reports: []*signed.Report{staleReport}, Equivalents: b.run.Equivalents[:1]})
	if b.says(machine.Rejected, "") || b.newest(0).Interval != 2 || !b.countersigns(b.run.Round()) || b.status.Turn != b.p.Turn(1) {
		t.Errorf("the last interval's messages, or retired keys, have had an effect: %v", b.events)
	}
}

func TestARoundThatComesEarlyIsKept(t *testing.T) {
	b := ready(t)
	refusal := b.p.Refuse(1, "late")
	b.run = b.p.Open()
	rd := b.run.Round()
	b.send(leader1, rd)
	b.report()
	b.commit(refusal)
	if b.show(rd.Header); !b.signed(rd) {
		t.Errorf("the witness has dropped the next interval's round or reports: %v", b.events)
	}
}

func TestAnEarlierLockDoesNotReplaceALaterOne(t *testing.T) {
	b := ready(t)
	if b.send(peer2, b.p.Lock(b.p.NextDispatch(), ballot(1, 9)), b.p.Lock(b.p.NextDispatch(), ballot(1, 8))); b.status.Locked != ballot(1, 9) {
		t.Errorf("it holds the lock of %v", b.status.Locked)
	}
}

func TestTheLeaderCannotBeItsOwnWitness(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	b.send(leader1, rd, signed.Countersign(rd.Header.Digest(), 1, b.p.Secret(leader1)), signed.Countersign(pool.Hash{1}, 2, b.p.Secret(peer2)))
	if witnesses := b.it.roundStore.Find(rd.Header.Digest()).Witnesses; len(witnesses) > 0 {
		t.Errorf("it counts %v", witnesses)
	}
}

func TestOnlyContentThatWasAskedForAndFitsItsHeadIsKept(t *testing.T) {
	b := ready(t)
	run := b.p.Open().Finish()
	o, standIn := run.Save(), &run.Reports[0].Result.StandIn.Frozen
	content := &dispatch.Body{Head: *o.Head, Parts: o.Parts}
	b.send(leader1, content, &signed.Objects{StandIns: append((&signed.Objects{}).StandIns, standIn)})
	if b.send(peer2, o.Summary()); b.ledger.Last() != 0 || b.dispatchStore.StandIn(o.Parts[0].StandIn) != nil {
		t.Fatal("a peer can fill the replica's memory unasked")
	}
	b.wait(time.Second)
	if b.send(leader1, with(content, func(c *dispatch.Body) { c.Parts[0].Outputs.CostPerH = 1 })); b.ledger.Last() != 0 {
		t.Fatal("a false cost is in the ledger")
	}
	if b.send(leader1, content); b.ledger.Last() != 1 {
		t.Error("the true content did not commit the interval")
	}
}

func TestCheckedContentCannotBeSwappedForAnother(t *testing.T) {
	b := ready(t).play()
	rd := b.run.Round()
	b.countersigns(rd)
	b.send(leader1, with(rd, func(rd *signed.Round) { rd.Parent = nil })) // which the header does not cover
	if b.it.roundStore.Find(rd.Header.Digest()).Body.Parent == nil {
		t.Error("the witness would lend its peers a round that it has not checked")
	}
}

func TestAWitnessCannotFillTheReplicasMemoryWithRoundsOrReports(t *testing.T) {
	b := ready(t)
	b.send(peer2, b.statusOfPeer(4))
	for _, turn := range []uint64{2, 5} {
		rd := b.changed(b.run.Round(), func(rd *signed.Round) { rd.Header.Leader, rd.Header.Turn, rd.Header.Round = 2, turn, turn })
		b.send(peer2, rd)
		if kept := b.it.roundStore.Find(rd.Header.Digest()); kept != nil && kept.Content() != nil {
			t.Errorf("in turn 4 it keeps the content of a round of turn %d", turn)
		}
	}
	old := b.run.Alter(0, func(rep *signed.Report) { rep.Incarnation = 0 })
	if b.send(peer2, &signed.Objects{Reports: []*signed.Report{old}}); b.it.reports.Find(old.Digest()) != nil {
		t.Error("it keeps an old report that it did not ask for")
	}
}

func TestOnlyItsLeaderMaySendACertifiedRoundUntilItsTurnIsOver(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	b.run.Answer(rd)
	b.send(peer2, b.run.Certificate)
	b.rejects(peer2, rd, "not its own to lead")
	b.send(peer2, b.statusOfPeer(2))
	if b.send(peer2, rd); b.it.roundStore.Find(rd.Header.Digest()).Content() == nil {
		t.Errorf("the round is not taken from a peer in the next turn: %v", b.events)
	}
}

func TestARoundOfTheLastRosterIsNotFiled(t *testing.T) {
	b := ready(t)
	old := b.run.Round()
	b.amend(pool.Agent(2))
	if b.send(leader1, old); b.it.roundStore.Find(old.Header.Digest()) != nil {
		t.Error("it is among the new roster's rounds")
	}
}
