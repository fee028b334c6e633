package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// Prices of about 10¹⁰ and of both signs have an ordinary mean, at which the losses are bought.
func TestTheRoundingOfAMeanOfLongPricesFloodsNobody(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := withLosses(besideATuner(), func(r *grid.Region) {
		for i := range r.Lines {
			r.Lines[i].Resistance /= float64(len(r.Lines))
		}
	})
	data[0].Lines[0].ShiftMW = 2000
	if b := newTestPool().centrally().playUnjudged(t, data).boundaries[2]; len(b.Pairs()) < 600 {
		t.Errorf("only %d pairs have a price", len(b.Pairs()))
	}
}
