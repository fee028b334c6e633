package model

import (
	"math"
	"testing"
)

func TestNoStandInIsTakenWhoseSheetSlipsGrossly(t *testing.T) {
	for _, slip := range []float64{mostSlip, 2 * mostSlip, math.NaN()} {
		if err := (Gains{Slip: slip}).CheckStandIn(new(StandIn)); (err == nil) != (slip == mostSlip) {
			t.Errorf("a slip of %v: %v", slip, err)
		}
	}
}
