package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/message"
)

// playOnOneProcessor has seven agents share a processor, which needs so long for each message but a status.
// They stand for thousands on a quicker one. A calm interval under bids brings them 70 messages in its 20 s.
func playOnOneProcessor(t *testing.T, each time.Duration) {
	p := newHandPool(t, 7)
	p.reach(1, p.nodes...)
	p.unjudged = true
	var busyUntil time.Duration
	p.hatch(func(pk packet) []packet {
		if _, status := pk.Message.(*message.ReplicaStatus); status || pk.To.IsReplica() {
			return []packet{pk}
		}
		busyUntil = max(busyUntil, p.now) + each
		p.after(busyUntil-p.now, func() { p.transmit(pk) })
		return nil
	})
	for number := uint64(2); number <= 4; number++ {
		p.untilDeadline(number)
		if o := p.outcomeAt(p.replicas[0], number); o == nil || !o.Saved() {
			t.Errorf("interval %d is not saved, and the agents are %v behind", number, busyUntil-p.now)
		}
	}
}

func TestAgentsThatShareAQuickProcessorKeepUp(t *testing.T) {
	t.Parallel()
	needsBids(t)
	playOnOneProcessor(t, 2*time.Millisecond)
}

func TestAgentsThatNeedASeventhOfTheirProcessorKeepUp(t *testing.T) {
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `is not saved, and the agents are \d\S* behind`) {
		return
	}
	playOnOneProcessor(t, 40*time.Millisecond)
}
