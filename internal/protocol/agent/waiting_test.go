package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAnAgentOpensNoIntervalUntilItsInputsAreRestored(t *testing.T) {
	b := ready(t)
	b.withdraw("the test")
	b.restore(nil)
	if b.Agent.open(); b.interval != nil {
		t.Error("it bids without its vault")
	}
	b.restore(map[string][]byte{})
	if b.Agent.open(); b.interval == nil {
		t.Error("it does not bid with its vault")
	}
}

// Or a replica could have a large region's study begin again and again.
func TestAnAuditReplyThatIsBeingStudiedIsNotDisplaced(t *testing.T) {
	b := readyWithout(t, 3).close()
	b.signs(b.final())
	q := sent[dispatch.AuditRequest](b)
	first := b.run.AuditReply(b.last, q)
	s := b.interval.auditOf(first.Final).open[0]
	s.reply = first
	if err := b.onAuditReply(2, b.run.AuditReply(b.last, q)); err != nil || s.reply != first {
		t.Errorf("the second copy is taken, with error %v", err)
	}
}
