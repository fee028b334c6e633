package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAReplicaCannotFillAnAgentsLineByAskingForOldAmendments(t *testing.T) {
	p := pooltest.New(4, 2000)
	for range 10 {
		p.Rotate(pool.Agent(2))
	}
	b, bytes := startedIn(t, p), 0
	for range 100 {
		b.now = b.now.Add(limits.Heartbeat)
		if b.send(1, new(message.StatusToAgent)); sent[message.Amendments](b) != nil {
			bytes += message.Size(sent[message.Amendments](b))
		}
	}
	if bytes == 0 || limits.TransferTime(bytes) > 5*time.Second {
		t.Errorf("in ten seconds it was sent %d bytes of them", bytes)
	}
}
