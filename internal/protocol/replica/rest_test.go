package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestReplicaRestsOnlyWhileNothingButHeartbeatsPasses(t *testing.T) {
	b := ready(t).close()
	if b.wait(time.Second).Rest(b.now) != 0 {
		t.Fatal("it rests in an open interval")
	}
	b.countersigns(b.run.Final())
	b.commit(b.run.Save())
	opening := b.p.Pool.Current().Settings.Opening(2)
	b.now = opening.Add(-time.Minute)
	status := message.AgentStatus{Progress: b.self.progress()}
	rests := func(change func()) bool {
		change()
		b.Receive(b.now, pool.Agent(1), new(status))
		return b.Rest(b.now) > 0
	}
	rests(func() {})
	if !rests(func() { b.wait(time.Second); status.ClockMs++ }) {
		t.Error("a mere heartbeat wakes it")
	}
	if rests(func() { status.Challenge++ }) {
		t.Error("an agent that has restarted must wait for it")
	}
	rests(func() { status.Challenge = 0 })
	if rests(func() { b.wait(time.Second).Read() }) {
		t.Error("a read must wait for it")
	}
	b.now = opening.Add(-3 * time.Second)
	if b.wait(time.Second).Rest(b.now) == 0 {
		t.Error("it does not rest again")
	}
	if b.wait(1500*time.Millisecond).Rest(b.now) != 0 {
		t.Error("it rests just before an opening")
	}
}
