package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// short leaves regions 2 and 3 to the witness.
func short(rd *signed.Round) *message.ShortRound {
	return &message.ShortRound{Header: rd.Header, Closes: rd.Draft.Head.Rounds, OpenedMs: rd.Draft.Head.OpenedMs, Agents: bls.Bitmap{0b0110}}
}

// copiesSent lists the agents that the replica has sent a dispatch.
func (b *bench) copiesSent() (to []pool.Party) {
	for _, e := range b.sent {
		if _, ok := e.Message.(*message.Final); ok {
			to = append(to, e.To)
		}
	}
	return to
}

func (b *bench) askedFor(rd *signed.Round) bool {
	need := sent[message.GetByDigest](b)
	return need != nil && slices.Contains(need.Digests, rd.Header.Digest())
}

func TestWitnessSignsItsOwnDraftAndSendsItsShareOnce(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	b.forget()
	b.send(leader1, short(final), short(final))
	b.show(final.Header)
	if !b.signed(final) || b.askedFor(final) {
		t.Errorf("signed: %t; asked for the content: %t; %v", b.signed(final), b.askedFor(final), b.events)
	}
	if to := b.copiesSent(); !slices.Equal(to, []pool.Party{pool.Agent(2), pool.Agent(3)}) {
		t.Errorf("it sent copies to %v", to)
	}
	b.forget()
	again := b.changed(final, pooltest.After(final.Header))
	if b.send(leader1, short(again)); len(b.copiesSent()) > 0 || !b.askedFor(again) {
		t.Error("one draft has served two headers")
	}
}

func TestADraftServesNoSecondHeaderThoughTheFirstIsCertified(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	b.send(leader1, short(final))
	b.send(leader1, b.run.Certify(final.Header))
	b.forget()
	again := b.changed(final, pooltest.After(final.Header))
	if b.send(leader1, short(again)); len(b.copiesSent()) > 0 || !b.askedFor(again) {
		t.Errorf("asked for the content: %t; sent copies to %v", b.askedFor(again), b.copiesSent())
	}
}

func TestWitnessTakesItsOwnDraftForNoOtherHeader(t *testing.T) {
	for name, change := range map[string]func(*bench, *signed.Round){
		"prices": func(_ *bench, rd *signed.Round) {
			rd.Draft.Parts[1].Outputs.Prices[0].LMP++
			rd.Draft.Head.Parts = dispatch.PartsTree(rd.Draft.Parts).Root()
		},
		"nonces":       func(b *bench, rd *signed.Round) { rd.Header.Nonces = b.run.Reports[0].Result.Nonce },
		"endorsements": func(_ *bench, rd *signed.Round) { rd.Draft.Endorsements[1][0]++ },
		"opening":      func(_ *bench, rd *signed.Round) { rd.Draft.Head.OpenedMs++ },
		"parent":       func(_ *bench, rd *signed.Round) { rd.Header.Parent[0]++ },
		"turn":         func(_ *bench, rd *signed.Round) { rd.Header.Turn += 3 },
	} {
		t.Run(name, func(t *testing.T) {
			b := ready(t).close()
			lie := b.changed(b.run.Final(), func(rd *signed.Round) { change(b, rd) })
			b.forget()
			if b.send(leader1, short(lie)); !b.askedFor(lie) || len(b.copiesSent()) > 0 {
				t.Errorf("asked for the content: %t; sent copies to %v", b.askedFor(lie), b.copiesSent())
			}
			b.show(lie.Header)
			if b.wait(3 * time.Second); b.signed(lie) || sent[message.Vouch](b) != nil || !b.says(machine.Deposed, "does not show the witnesses") {
				t.Errorf("signed: %t; %v", b.signed(lie), b.events)
			}
		})
	}
}

func TestOnlyTheLeaderSaysWhomAWitnessServes(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	everyone := short(final)
	everyone.Agents = bls.Bitmap{0b1111}
	b.forget()
	b.send(peer2, everyone)
	b.send(leader1, short(final))
	if to := b.copiesSent(); len(to) != 2 {
		t.Errorf("it sent copies to %v", to)
	}
}

func TestWitnessChecksInFullADraftOfItsOwnThatHasFailedItsAudit(t *testing.T) {
	b := ready(t).close()
	final, own := b.run.Final(), b.witness.own
	own.passed, own.body.Draft.Boundaries[1].Elsewhere = false, true
	b.send(leader1, short(final))
	if b.show(final.Header); b.signed(final) || !b.says(machine.Deposed, "boundary values are not those of its part") {
		t.Errorf("signed: %t; %v", b.signed(final), b.events)
	}
}

// Several copies of a long brief would share the agent's thin line, and all be late. This witness is first in line for agent 2.
func TestLeaderCannotHaveAWitnessSendALargeCopyOutOfTurnOrAHugeOneAtAll(t *testing.T) {
	for _, c := range []struct {
		index, bytes int
		want         []pool.Party
	}{
		{1, 50_000, []pool.Party{pool.Agent(2), pool.Agent(3)}},
		{2, 50_000, []pool.Party{pool.Agent(2)}},
		{1, 150_000, []pool.Party{pool.Agent(3)}},
	} {
		b := readyIn(t, pooltest.NewSecure()).close()
		final := b.run.Final()
		b.witness.own.briefs[c.index].Grades = make([]byte, c.bytes)
		b.witness.own.copyBytes = nil // they were measured before that
		b.forget()
		b.send(leader1, short(final))
		if to := b.copiesSent(); !slices.Equal(to, c.want) {
			t.Errorf("with %d bytes for agent %d, it sent copies to %v", c.bytes, c.index+1, to)
		}
	}
}

func TestLeaderCannotHaveAWitnessDraftFromAnEarlierRoundAgain(t *testing.T) {
	b := ready(t).close()
	earlier := b.run.Final()
	own := b.play().witness.own
	if own.after != b.run.Last.Header.Round {
		t.Fatal("the witness has not made the second round's dispatch")
	}
	back := b.changed(earlier, pooltest.After(b.run.Last.Header))
	if b.send(leader1, short(back)); b.witness.own != own || !b.askedFor(back) {
		t.Errorf("it has begun another draft: %t", b.witness.own != own)
	}
}

func TestShortRoundOfAnotherIntervalIsPassedOver(t *testing.T) {
	b := ready(t).close()
	later := b.changed(b.run.Final(), func(rd *signed.Round) { rd.Header.Interval++ })
	b.forget()
	if b.send(leader1, short(later)); len(b.copiesSent()) > 0 || b.askedFor(later) {
		t.Errorf("it has acted on that: %v", b.sent)
	}
}

func TestWitnessTakesItsOwnDraftForNoHeaderWhoseParentIsUncertified(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	dropped := b.changed(b.run.Last, func(rd *signed.Round) { rd.Header.Turn, rd.Header.Leader = 2, 2 })
	b.show(dropped.Header)
	lie := b.changed(final, func(rd *signed.Round) { rd.Header.Parent = dropped.Header.Digest() })
	b.forget()
	if b.send(leader1, short(lie)); len(b.copiesSent()) > 0 || !b.askedFor(lie) {
		t.Errorf("asked for the content: %t; sent copies to %v", b.askedFor(lie), b.copiesSent())
	}
}

// An agent's copy of a header can overtake the leader's frame. After a short round, no frame is to come.
func TestWitnessAsksAtOnceOnlyForARoundThatCameShortAndOnlyOnce(t *testing.T) {
	b := ready(t).close()
	lie := b.changed(b.run.Final(), func(rd *signed.Round) { rd.Header.Parent[0]++ })
	b.forget()
	if b.show(lie.Header); b.askedFor(lie) {
		t.Error("it has asked for content that may be on its way")
	}
	if b.send(leader1, short(lie)); !b.askedFor(lie) {
		t.Error("it has not asked for a round that it cannot make")
	}
	b.forget()
	if b.send(leader1, short(lie)); b.askedFor(lie) {
		t.Error("it has asked again before an answer could come")
	}
}

func TestBusySolverDoesNotHoldUpADispatchThatTheWitnessHasMade(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	b.send(leader1, short(final))
	b.witness.worker.busy = true
	if b.show(final.Header); !b.signed(final) {
		t.Errorf("it has not signed: %v", b.events)
	}
}
