package contingency

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestOnlyALargeShareWhoseGainsWereNotSharpenedMayBeOffAsOneBranchsFactorMay(t *testing.T) {
	for _, c := range []struct {
		format3           bool
		factor, blur, off float64
		same              bool
	}{
		{false, -2258, 318, 7e-3, true},
		{false, -2258, 318, 8e-3, false},
		{false, -2258, 1001, 1e-7, true},
		{false, -2258, 1001, 2e-7, false},
		{false, 50, 318, 1e-14, false},
		{true, -2258, 318, 1e-12, false},
	} {
		tolerance := shareTolerance(grid.Contingencies{Format3: c.format3}, c.factor, c.blur)
		if got := sameShares([]Share{{Factor: c.factor + c.off}}, []Share{{Factor: c.factor}}, tolerance); got != c.same {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
