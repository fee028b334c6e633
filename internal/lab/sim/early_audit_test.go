package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestTheStandInOfARegionThatReturnsInTimeIsShownToNobody(t *testing.T) {
	t.Parallel()
	s := inRing(3, Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: Agents(1), For: 3 * time.Second, What: Pause})
	sentTo := map[pool.Party]bool{}
	s.Tap = func(_, to pool.Party, frame []byte) {
		if message.PeekName(frame) == "AuditReply" {
			sentTo[to] = true
		}
	}
	if r := play(t, s, allSaved); len(r.Reasons) == 0 && len(sentTo) > 0 {
		t.Errorf("no region was left out, yet %d agents were sent a stand-in", len(sentTo))
	}
}
