package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAReplicaCannotFillAnAgentsLineByAskingForOldAmendments(t *testing.T) {
	p := pooltest.New(4, 2000)
	for range 10 {
		p.Rotate(pool.Agent(2))
	}
	b, bytes := startedIn(t, p), 0
	for range 100 {
		b.now = b.now.Add(protocol.Heartbeat)
		if b.send(1, new(protocol.View)); sent[protocol.Amendments](b) != nil {
			bytes += protocol.Size(sent[protocol.Amendments](b))
		}
	}
	if bytes == 0 || protocol.TransferTime(bytes) > 5*time.Second {
		t.Errorf("in ten seconds it was sent %d bytes of them", bytes)
	}
}
