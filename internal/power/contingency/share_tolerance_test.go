package contingency

import (
	"testing"
)

func TestOnlyALargeShareWhoseGainsWereNotSharpenedMayBeOffAsOneBranchsFactorMay(t *testing.T) {
	for _, c := range []struct {
		factor, blur, off float64
		same              bool
	}{
		{-2258, 318, 7e-3, true},
		{-2258, 318, 8e-3, false},
		{-2258, 1001, 1e-7, true},
		{-2258, 1001, 2e-7, false},
		{50, 318, 1e-14, false},
	} {
		tolerance := shareTolerance(c.factor, c.blur)
		if got := sameShares([]Share{{Factor: c.factor + c.off}}, []Share{{Factor: c.factor}}, tolerance); got != c.same {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
