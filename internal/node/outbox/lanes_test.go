package outbox

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A queued header may be half of a proof, so no later message may replace it.
func TestNothingThatHoldsAHeaderIsReplaced(t *testing.T) {
	for _, m := range []message.Message{
		&message.Share{}, &signed.Update{}, &message.Final{}, &signed.Round{}, &signed.Proposal{},
		&signed.Certificate{}, &signed.Lock{}, &signed.Proof{Offence: signed.Equivocation},
	} {
		if RouteOf(m).Topic != 0 {
			t.Errorf("a %s can push out an earlier one", message.Name(m))
		}
	}
	if RouteOf(&message.Share{Header: signed.Header{Interval: 1}}).Interval != 0 {
		t.Error("a share is dropped when its interval is committed")
	}
}
