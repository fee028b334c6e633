package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/turn"
)

// A leader's line is full for seconds while it sends out a large dispatch. TestSlowLeaderIsReplaced has one whose link is slow.
func TestALeaderWhoseLineIsOnlyFullKeepsItsTurn(t *testing.T) {
	b := ready(t)
	for range 2 * b.it.timing.Silence / limits.Heartbeat {
		b.now = b.now.Add(limits.Heartbeat)
		prompt, late := b.statusOfPeer(b.status.Turn), b.statusOfPeer(b.status.Turn)
		prompt.YourMs, late.YourMs, late.Working = b.clock.Running.Milliseconds(), 0, true
		b.deliver(peer2, prompt)
		b.send(leader1, late)
	}
	if !b.peers.find(leader1).lags(b.it.timing) {
		t.Fatal("the leader does not lag")
	}
	if b.says(machine.Deposed, "") {
		t.Errorf("got %v", b.events)
	}
}

func TestALeaderHasOnlyTheBenefitOfTheDoubtWhileAnAnswerIsOwed(t *testing.T) {
	b := ready(t)
	want := func(when string, wait turn.Wait) {
		t.Helper()
		if got := b.rotation.wait(false); got != wait {
			t.Errorf("%s, the wait is %v and not %v", when, got, wait)
		}
	}
	want("with nothing owed", turn.ForLeader)
	rd := b.run.Round()
	b.countersigns(rd)
	b.run.Answer(rd)
	b.deliver(leader1, b.run.Certificate)
	for _, rep := range b.run.Reports[1:] {
		b.deliver(pool.Agent(rep.Region), rep)
	}
	b.wait(limits.Heartbeat)
	want("as the last answer comes to be owed", turn.Unexplained)
	b.wait(limits.Heartbeat)
	want("once it is due", turn.Unexplained)
}

// busyLeader has the leader send no status for a while, but only say that it is busy.
func (b *bench) busyLeader(d time.Duration) {
	for end := b.now.Add(d); b.now.Before(end) && !b.says(machine.Deposed, ""); {
		b.now = b.now.Add(limits.Heartbeat)
		b.deliver(leader1, new(message.Busy))
		b.send(peer2, b.statusOfPeer(b.status.Turn))
	}
}

func TestALeaderKeepsItsTurnThroughOneLongStep(t *testing.T) {
	b := ready(t)
	b.busyLeader(3 * b.it.timing.LeaderSilence)
	if b.wait(limits.Retry).says(machine.Deposed, "") {
		t.Errorf("got %v", b.events)
	}
}

func TestALeaderGainsNoMoreBySayingThatItIsBusyThanByAStatus(t *testing.T) {
	working, busy := ready(t), ready(t)
	began := working.now
	for !working.says(machine.Deposed, "") && working.now.Sub(began) < working.it.timing.Deadline {
		status := working.statusOfPeer(working.status.Turn)
		working.now, status.Working = working.now.Add(limits.Heartbeat), true
		working.deliver(leader1, status)
		working.send(peer2, working.statusOfPeer(working.status.Turn))
	}
	busy.busyLeader(working.now.Sub(began))
	if !busy.says(machine.Deposed, "") {
		t.Errorf("it still leads after %v", working.now.Sub(began))
	}
}

func TestALeaderThatFallsSilentInALongStepLosesItsTurn(t *testing.T) {
	b := ready(t)
	b.busyLeader(limits.Retry)
	for range b.it.timing.LeaderSilence/limits.Heartbeat + 1 {
		b.now = b.now.Add(limits.Heartbeat)
		b.send(peer2, b.statusOfPeer(b.status.Turn))
	}
	if !b.says(machine.Deposed, "silent") {
		t.Errorf("got %v", b.events)
	}
}
