package outbox

import (
	"testing"

	"tieline.dev/tieline/internal/protocol"
)

// A queued header may be half of a proof, so no later message may replace it.
func TestNothingThatHoldsAHeaderIsReplaced(t *testing.T) {
	for _, m := range []protocol.Message{
		&protocol.Share{}, &protocol.Update{}, &protocol.Final{}, &protocol.Round{}, &protocol.Proposal{},
		&protocol.Certificate{}, &protocol.Lock{}, &protocol.Proof{Offence: protocol.Equivocation},
	} {
		if RouteOf(m).Topic != 0 {
			t.Errorf("a %s can push out an earlier one", protocol.Name(m))
		}
	}
	if RouteOf(&protocol.Share{Header: protocol.Header{Interval: 1}}).Interval != 0 {
		t.Error("a share is dropped when its interval is settled")
	}
}
