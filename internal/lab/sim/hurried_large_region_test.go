package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

func TestAnAgentThatMakesThePoolHurryHasNoSlowLargeRegionLeftOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if *plainFlag {
		t.Skip("ADMM rounds leave no time for so slow a region, even with no liar")
	}
	if openbug.Expect(t, `are absent from interval 2, and not all are dishonest`) {
		return
	}
	slow := from2(0, ponders(2400*time.Millisecond))
	play(t, withLargeRegion(3, 2, slow), allSaved)
	play(t, withLargeRegion(3, 2, slow, from2(1, filibuster)), sparesTheHonest)
}
