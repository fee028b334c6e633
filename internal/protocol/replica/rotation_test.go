package replica

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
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
