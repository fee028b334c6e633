package replica

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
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
