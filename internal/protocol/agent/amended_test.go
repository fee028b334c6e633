package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnAmendmentHasTheOpenIntervalBidAfresh(t *testing.T) {
	b := ready(t)
	amend := func() { b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(3))}}) }
	b.data = b.data.Clone()
	if amend(); b.interval.inputs != b.data {
		t.Error("it bids what it made for the old roster")
	}
	b.data = nil
	if amend(); b.Status().Open != 0 {
		t.Error("it stays, though it has no bid for the new roster")
	}
}
