package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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
	for reason, change := range map[string]func(*bench, *signed.Round){
		"dispatch and its header disagree": func(_ *bench, rd *signed.Round) { rd.Draft.Head.Previous[0]++ },
		"sum of the agents' nonces":        func(b *bench, rd *signed.Round) { rd.Header.Nonces = b.run.Reports[0].Result.Nonce },
		"misstates when":                   func(_ *bench, rd *signed.Round) { rd.Draft.Head.OpenedMs++ },
		"not from the same round":          func(b *bench, rd *signed.Round) { rd.Inputs[1] = b.run.Last.Inputs[1] },
		"one of its own earlier rounds": func(b *bench, rd *signed.Round) {
			b.send(leader1, rd)
			rd.Draft.Head.Rounds = rd.Header.Digest()
			pooltest.After(rd.Header)(rd)
		},
	} {
		b := ready(t).close()
		b.objects(b.changed(b.run.Final(), func(rd *signed.Round) { change(b, rd) }), reason)
	}
}

func TestADispatchThatNoRegionEndorsedIsProof(t *testing.T) {
	b := ready(t).close()
	if b.objects(b.changed(b.run.Final(), func(rd *signed.Round) { rd.Draft.Parts[1].Outputs.CostPerH = 1 }), "barred"); !b.bars(leader1) {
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
	unseen := b.changed(b.run.Last, func(rd *signed.Round) { rd.Header.Turn, rd.Header.Leader = 2, 2 }).Header
	final := b.changed(b.run.Final(), func(rd *signed.Round) { rd.Draft.Head.Rounds = unseen.Digest() })
	for range 2 { // first it is unknown, and then only its header is
		b.forget()
		if b.countersigns(final) || b.wait(time.Second).says(machine.Deposed, "") || sent[message.GetByDigest](b) == nil {
			t.Errorf("the witness must ask for the round, and blame nobody: %v", b.events)
		}
		b.show(unseen)
		final = b.changed(final, pooltest.After(final.Header))
	}
}

// The leader lends a report that the witness would not have filed.
func TestAResultMustAnswerTheClosingRoundAndFollowFromIt(t *testing.T) {
	for _, c := range []struct {
		reason string
		change func(*signed.Report)
	}{
		{"not from the same round", func(rep *signed.Report) { rep.Incarnation, rep.Answers = 2, pool.Hash{1} }},
		{"not from the same round", func(rep *signed.Report) { rep.Round += 7 }},
		{"does not follow from its round", func(rep *signed.Report) { rep.Values.Steps++ }},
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

func TestADispatchWaitsForTheReportsThatItsClosingRoundWasSolvedWith(t *testing.T) {
	b := ready(t)
	var basedOn signed.Objects
	for !b.run.Closed() {
		_, basedOn = b.run.Inputs()
		b.run.Answer(b.run.Round())
	}
	final := b.run.Final()
	b.send(leader1, b.run.Last, final)
	if b.report(); b.countersigns(final) {
		t.Fatal("the witness signed for results that it could not judge")
	}
	if b.send(leader1, &basedOn); !b.signed(final) {
		t.Errorf("it did not sign once it could: %v", b.events)
	}
}

func TestADispatchCannotCloseOnARoundWithoutResults(t *testing.T) {
	b := ready(t).play()
	inputs, _ := b.run.Inputs()
	first := b.run.Last.Header.Digest()
	b.objects(b.changed(b.close().run.Final(), func(rd *signed.Round) { rd.Inputs, rd.Draft.Head.Rounds = inputs, first }), "not from the same round")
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
	b.objects(b.changed(b.run.Final(), func(rd *signed.Round) { rd.Draft.Boundaries[2].Elsewhere = true }), "not from the same round")
}

func TestABarredRegionIsNotInADispatch(t *testing.T) {
	b := ready(t).close()
	if b.send(peer2, b.p.DoubleReport()); b.countersigns(b.run.Final()) {
		t.Error("the witness signed a dispatch that holds a proven liar's result")
	}
}

func TestALeaderCannotFillTheDiskWithDispatches(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	for i := range uint64(limits.MaxDispatchesPerTurn) {
		if !b.countersigns(final) {
			t.Fatalf("dispatch %d is not signed: %v", i, b.events)
		}
		final = b.changed(final, pooltest.After(final.Header))
	}
	b.objects(final, "one dispatch after another")
}

func TestALeaderCannotGoBackToARegionsEarlierReport(t *testing.T) {
	b := ready(t)
	first := b.run.Round()
	b.countersigns(first)
	b.answer(first).play()
	b.objects(b.changed(b.run.Round(), func(rd *signed.Round) { rd.Inputs, rd.Update = first.Inputs, first.Update }), "region 1")
}

func TestAWitnessSparesItsCheckOnlyIfANewLeaderBeginsWithTheVeryUpdateThatItPassed(t *testing.T) {
	for name, c := range map[string]struct {
		turn           uint64
		change         func(*bench, *signed.Round)
		checks, passes bool
	}{
		"taken over":    {2, func(*bench, *signed.Round) {}, false, true},
		"the same turn": {1, func(*bench, *signed.Round) {}, true, true},
		"other slices":  {2, func(_ *bench, rd *signed.Round) { rd.Update.Slices[0].Prices[0]++ }, true, false},
		"other inputs":  {2, func(b *bench, rd *signed.Round) { rd.Inputs = b.run.Round().Inputs }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := ready(t).play()
			again := b.changed(b.run.Last, func(rd *signed.Round) {
				pooltest.After(rd.Header)(rd)
				rd.Header.Turn, rd.Header.Leader, rd.Parent = c.turn, int(c.turn), b.run.Certificate
				c.change(b, rd)
			})
			b.send(peer2, b.statusOfPeer(c.turn))
			jobs := b.worker.jobs
			if passes := b.countersigns(again); passes != c.passes || b.worker.jobs > jobs != c.checks {
				t.Errorf("signed: %t, after %d jobs; %v", passes, b.worker.jobs-jobs, b.events)
			}
		})
	}
}
