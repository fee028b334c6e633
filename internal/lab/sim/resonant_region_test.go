package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

// This seed happens to draw a region whose series capacitor all but cancels a loop. Nobody has tuned it.
func TestAnHonestRegionWhoseCapacitorAllButCancelsALoopIsDispatched(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `would leave agent-7 out of interval 1, although both are sound: .* all but cancels a loop`) {
		return
	}
	if err := Run(Limited(Mixed(14033879))).Failure; err != nil {
		t.Error(err)
	}
}
