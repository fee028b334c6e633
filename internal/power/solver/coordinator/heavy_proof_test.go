package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// On this day an interval is infeasible under hard pairs, and the central solve's proof weighs nine pairs on one line and then some more.
// A witness describes those from the disclosures, and must not let go of any.
func TestAWitnessAcceptsAProofThatWeighsManyPairsOfOneLine(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const day, withoutContingencyPriceCap = 4324, 8
	if err := playDrawnDay(day, withoutContingencyPriceCap, map[string]int{}); err != nil {
		t.Errorf("%.200v", err)
	}
}
