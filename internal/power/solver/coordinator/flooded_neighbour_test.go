package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// The market's rules know no flood: a pair that is over has the cap for its price.
func TestATunerCannotCostAPlainNeighbourTheOptimum(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `branch \d+ would carry \S+ MW of 1 after an outage`) {
		return
	}
	data := besideATuner()
	data[0].Lines[0].ShiftMW = 2000
	p := newTestPool().centrally()
	p.judge = func(regions []*grid.Region) { data = regions }
	iv := p.playUnjudged(t, data)
	s := iv.security(data)
	s.UnpricedMW = nil
	if err := gridtest.CheckSecure(data, iv.dispatch, s); err != nil {
		t.Error(err)
	}
}
