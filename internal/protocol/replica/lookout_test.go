package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

const watchedRun = 7

// watching returns a replica that holds the claim of region 1's first copy, and has links to both copies.
func watching(t *testing.T) *bench {
	b := startedIn(t, pooltest.New(4, 3, pooltest.WithStandby), Founded())
	claim := vault.Note{Region: 1, Stamp: vault.Stamp{Run: watchedRun}}
	claim.Signature = b.p.Secret(pool.Agent(1)).Sign(vault.Digest(b.p.Pool.Fingerprint(), claim))
	b.send(pool.Agent(1), &vault.Offer{Notes: []vault.Note{claim}}, &message.AgentStatus{Progress: b.status.Progress, Run: watchedRun})
	b.send(pool.Standby(1), &message.AgentStatus{Progress: b.status.Progress})
	return b
}

// toldWhile returns the last that the follower is told, while a copy repeats a message. It is zero if that is nothing.
func (b *bench) toldWhile(from pool.Party, m message.Message, lasts time.Duration) (last message.Watch) {
	b.forget()
	for range lasts / limits.Heartbeat {
		b.send(from, m)
		b.wait(limits.Heartbeat)
	}
	for _, e := range b.sent {
		if watch, is := e.Message.(*message.Watch); is && e.To == pool.Standby(1) {
			last = *watch
		}
	}
	return last
}

func TestOnlyTheRunWithTheNewestClaimCanSayThatItIsBusy(t *testing.T) {
	for run, silent := range map[uint64]bool{watchedRun: false, watchedRun - 1: true} {
		b := watching(t)
		b.send(pool.Agent(1), &message.AgentStatus{Progress: b.status.Progress, Run: watchedRun - 1}) // its newer status is held up
		if told := b.toldWhile(pool.Agent(1), &message.Busy{Run: run}, 3*time.Second); told.Silent != silent {
			t.Errorf("run %d: %+v", run, told)
		}
	}
}

func TestAFollowersWordDoesNotHideItsSpeakersSilence(t *testing.T) {
	b := watching(t)
	if !b.toldWhile(pool.Standby(1), &message.AgentStatus{Progress: b.status.Progress}, 3*time.Second).Silent {
		t.Error("the speaker counts as heard")
	}
}

func TestAPleaIsPassedOnOnlyWhileItsSpeakerKeepsMakingIt(t *testing.T) {
	b, speaker := watching(t), pool.Agent(1)
	plea, calm := &message.Plea{Run: watchedRun, Interval: 1}, &message.Busy{Run: watchedRun}
	for _, other := range []*message.Plea{{Run: watchedRun - 1, Interval: 1}, {Run: watchedRun, Interval: 3}} {
		if b.toldWhile(speaker, other, time.Second).Plea != nil {
			t.Errorf("%+v is passed on", other)
		}
	}
	for range 2 {
		b.toldWhile(speaker, calm, time.Second)
		if b.toldWhile(speaker, plea, limits.Retry).Plea != nil {
			t.Fatal("a passing plea is passed on")
		}
	}
	if b.toldWhile(speaker, plea, time.Second).Plea == nil {
		t.Fatal("a lasting plea is not")
	}
	b.toldWhile(speaker, calm, time.Second)
	if b.toldWhile(speaker, calm, time.Second).Plea != nil {
		t.Error("a plea outlasts its cause")
	}
}
