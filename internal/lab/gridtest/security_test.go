package gridtest

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// After the loss of line 1, line 2 carries gain times what bus 1 sends, since capacitor 3 cancels the rest of it.
func TestAMagnifiedPairIsHeldToTheUsualToleranceAndASingularOneHasNoPrice(t *testing.T) {
	const rateMW = 30
	for _, c := range []struct {
		gain, offPrice float64 // the error is in bus 1's price
		right          bool
	}{{2, 0, true}, {2, 0.006, false}, {999, 0, true}, {999, 0.006, false}, {999, -0.006, false}, {1001, 0, false}, {1e5, 0, false}} {
		const cheap, dear = 10, 20.04
		r := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2, LoadMW: 50}},
			Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: cheap + c.offPrice}, {ID: 2, Bus: 2, InService: true, MaxMW: 100, C1: dear}}}
		for i, mwPerRad := range []float64{1000, 1000, 1000/c.gain - 1000} {
			r.Lines = append(r.Lines, grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad})
		}
		d, sentMW := NewDispatch(), rateMW/c.gain
		d.MW, d.LMP = map[int]float64{1: sentMW, 2: 50 - sentMW}, map[int]float64{1: cheap + c.offPrice, 2: dear}
		s := Security{RatesMW: map[int]float64{2: rateMW}, Listed: func(branch int) bool { return branch == 1 },
			Shadow: map[[2]int]float64{{2, 1}: math.Round((dear-cheap)/c.gain*1e6) / 1e6}}
		if err := CheckSecure([]*grid.Region{r}, d, s); c.right != (err == nil) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
