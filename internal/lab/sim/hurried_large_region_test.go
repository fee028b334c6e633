package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
)

func TestAnAgentThatMakesThePoolHurryHasNoSlowLargeRegionLeftOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if *plainFlag {
		t.Skip("ADMM rounds leave no time for so slow a region, even with no liar")
	}
	slow := from2(0, ponders(2400*time.Millisecond))
	play(t, withLargeRegion(3, 2, slow), allSaved)
	play(t, withLargeRegion(3, 2, slow, from2(1, filibuster)), sparesTheHonest)
}
