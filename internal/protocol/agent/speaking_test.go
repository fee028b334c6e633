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
	"tieline.dev/tieline/internal/protocol/vault"
)

// following returns a first copy that has been shown its standby's claim, and that claim.
func following(t *testing.T) (*bench, vault.Note) {
	b := startedIn(t, pooltest.New(4, 3, pooltest.WithStandby))
	b.admit()
	claim := b.standbysClaim(7)
	b.send(1, &message.Watch{Claim: claim})
	return b, claim
}

func (b *bench) standbysClaim(run uint64) vault.Note {
	claim := vault.Note{Region: 1, Stamp: vault.Stamp{Run: run}, Term: 1}
	claim.Signature = b.keys[0].Sign(vault.Digest(b.p.Pool.Fingerprint(), claim))
	return claim
}

// pleas makes those that a replica with a claim passes on.
func (b *bench) pleas(claim vault.Note) func(run, interval uint64, by pool.Party) *message.Watch {
	return func(run, interval uint64, by pool.Party) *message.Watch {
		p := &message.Plea{Run: run, Interval: interval}
		p.Signature = b.p.Secret(by).Sign(p.Digest(b.p.Pool.Fingerprint()))
		return &message.Watch{Claim: claim, Plea: p}
	}
}

func (b *bench) claims(from int, m *message.Watch) bool {
	b.send(from, m)
	return b.notes(machine.Claimed)
}

func TestAFollowerClaimsOnlyOnAMajoritysFreshWordAboutTheNewestRun(t *testing.T) {
	b, claim := following(t)
	silent := &message.Watch{Claim: claim, Silent: true}
	for range 2 {
		if b.claims(1, silent) {
			t.Fatal("one replica is believed")
		}
	}
	if b.claims(2, &message.Watch{Claim: b.standbysClaim(6), Silent: true}) {
		t.Fatal("the silence of an earlier run counts")
	}
	b.now = b.now.Add(3 * limits.Retry)
	if b.claims(3, silent) {
		t.Fatal("a replica's old word counts")
	}
	if !b.claims(2, silent) || b.Status().Follows {
		t.Error("it does not claim")
	}
}

func TestAFollowerHeedsOnlyItsSpeakersPleaAndOnlyIfItIsFed(t *testing.T) {
	b, claim := following(t)
	plea := b.pleas(claim)
	for i, m := range []*message.Watch{plea(7, 1, pool.Replica(1)), plea(6, 1, b.self), plea(7, 2, b.self)} {
		if b.claims(1, m) {
			t.Fatalf("false plea %d is heeded", i)
		}
	}
	b.cfg.Fed = func(uint64) bool { return false }
	if b.claims(1, plea(7, 1, b.self)) {
		t.Fatal("it claims though it could not bid either")
	}
	b.cfg.Fed, b.speaking.failedIn = nil, 1
	if b.claims(1, plea(7, 1, b.self)) {
		t.Fatal("it claims though it has already failed in this interval")
	}
	b.speaking.failedIn = 0
	if !b.claims(1, plea(7, 1, b.self)) {
		t.Error("a true plea is not heeded")
	}
}

func TestAHandoverWaitsForTheOpenIntervalsOutcome(t *testing.T) {
	b, claim := following(t)
	b.TakeOver()
	if b.claims(1, &message.Watch{Claim: claim}) {
		t.Fatal("it claims in an open interval")
	}
	if b.send(1, decision(b.p.Save(), 0)); !b.notes(machine.Claimed) {
		t.Error("it does not claim after the outcome")
	}
}

func TestAFollowerVotesOnlyForAnOutlineThatIsWhatItsHeaderSays(t *testing.T) {
	b, _ := following(t)
	run := b.p.Open().Finish()
	final := run.Final()
	other := *pooltest.Copy(&final.Draft.Head)
	other.OpenedMs++
	signs := func(h signed.Header, m *message.Outline) bool {
		b.vouch(&h)
		m.Header = h
		return b.signs(m)
	}
	if signs(final.Header, &message.Outline{}) || signs(final.Header, &message.Outline{Head: &other}) {
		t.Fatal("it votes for a dispatch whose head it has not seen")
	}
	if !signs(final.Header, &message.Outline{Head: &final.Draft.Head}) || sent[message.Share](b).Sealed {
		t.Error("it does not vote for the dispatch, or seals it")
	}
}

func TestAPleaThatWaitsForTheFeedCountsOnlyWhileItIsTheNewestRunsAndIsOfTheOpenInterval(t *testing.T) {
	for name, heeded := range map[string]bool{"old pleas": true, "a later claim": false, "two outcomes": false} {
		b, claim := following(t)
		plea := b.pleas(claim)
		b.cfg.Fed = func(uint64) bool { return false }
		b.send(1, plea(7, 1, b.self))
		switch name {
		case "old pleas": // a liar would push the true one out
			b.send(2, plea(6, 1, b.self), plea(7, 5, b.self))
		case "a later claim":
			b.send(2, &message.Watch{Claim: b.standbysClaim(8)})
		default:
			b.send(1, decision(b.p.Save(), 0))
			b.send(1, decision(b.p.Save(), 0))
		}
		b.cfg.Fed = nil
		if b.claims(3, &message.Watch{Claim: claim}) != heeded {
			t.Errorf("after %s, heeded should be %t", name, heeded)
		}
	}
}

func TestARegionThatHasLeftHeedsNoPlea(t *testing.T) {
	b, claim := following(t)
	plea := b.pleas(claim)(7, 1, b.self)
	if b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Remove(1)}}, plea); b.speaking.plea.Run != 0 {
		t.Error("it keeps the plea")
	}
}

func TestAStandbyThatThePoolDoesNotListClaimsNothing(t *testing.T) {
	b := started(t)
	b.standby, b.stored, b.events = true, map[string][]byte{}, nil
	b.restart()
	if b.admit(); b.vault.writer.Phase() != vault.Idle {
		t.Error("it has claimed the first copy's vault")
	}
	if _, may := b.mayClaim(); may { // a claim that loses leaves it idle too
		t.Error("it would claim")
	}
}

func TestAFollowerShowsNoOutlineThatItsLeaderDidNotSign(t *testing.T) {
	b, _ := following(t)
	forged := b.p.Open().Round().Header
	forged.Signature[0]++
	if b.send(1, &message.Outline{Header: forged}); sent[message.Share](b) != nil {
		t.Error("it passes the header on")
	}
}

func TestAFollowerThatHasSinceClaimedVotesForNoOutline(t *testing.T) {
	b, claim := following(t)
	final := b.p.Open().Finish().Final()
	if b.signs(&message.Outline{Header: final.Header, Head: &final.Draft.Head}) {
		t.Fatal("it votes before a witness has")
	}
	silent := &message.Watch{Claim: claim, Silent: true}
	if b.send(1, silent); !b.claims(2, silent) {
		t.Fatal("it does not claim")
	}
	if b.vouch(&final.Header); b.signs() {
		t.Error("as the speaker, it votes for a dispatch that it has not sealed")
	}
}

func TestAFollowerHeedsNoPleaWhileMostReplicasFindItsOwnClockBehind(t *testing.T) {
	for told, heeded := range map[int]bool{1: true, 2: false} {
		b, claim := following(t)
		for replica := 1; replica <= told; replica++ {
			b.send(replica, &message.StatusToAgent{ClockMs: b.now.Add(time.Minute).UnixMilli()})
		}
		if b.claims(3, b.pleas(claim)(7, 1, b.self)) != heeded {
			t.Errorf("once %d replicas have told it the time, heeded should be %t", told, heeded)
		}
	}
}

func TestAFollowerHeedsAPleaThoughReplicasOnceToldItOfAFarFuture(t *testing.T) {
	for _, second := range []time.Duration{time.Hour, time.Minute} {
		b, claim := following(t)
		b.send(1, &message.StatusToAgent{ClockMs: b.now.Add(time.Hour).UnixMilli()})
		b.send(2, &message.StatusToAgent{ClockMs: b.now.Add(second).UnixMilli()})
		if !b.claims(3, b.pleas(claim)(7, 1, b.self)) {
			t.Errorf("it does not claim once a second replica is %v ahead", second)
		}
	}
}
