package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
)

// A small region stays in: see TestFalseCarrierAndOneBrokenLinkLeaveNoRegionOut.
func TestLeaderAndOneBrokenLinkLeaveNoSlowLargeRegionOutOnceThePoolHurries(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if openbug.Expect(t, `regions \[1\] are absent from interval 2`) {
		return
	}
	ignores := Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: ostrich}
	play(t, withLargeRegion(3, 2, stalledUntilHurry, from2(0, linkSevered(2)), from2(0, Slow(Outbound, limits.SlowRegion)), ignores), allSaved)
}
