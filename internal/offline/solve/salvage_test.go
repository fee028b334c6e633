package solve

import (
	"context"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/model"
)

// The cold steps keep offers secret that early prices would jump over, so a refusal must not cut them short.
func TestAColdStartThatIsCutShortEndsAllTheSameAndBidsNoSooner(t *testing.T) {
	w, err := synth.Generate(synth.Options{Buses: 600, Regions: 10, Intervals: 8, Seed: 2})
	if err != nil {
		t.Fatal(err)
	}
	for cut := 1; cut <= 5; cut++ {
		var p Pool
		blurred, solved := 0, false
		for n := 1; n <= 8 && !solved; n++ {
			ctx, refuse := context.WithCancel(t.Context())
			out := p.Interval(ctx, w.Regions(n), Options{Method: bids, Alter: func(round int, in []model.Input, _ *model.Update) {
				if !model.BidsExactly(in[0].Report) {
					blurred++
				}
				if round == cut {
					refuse()
				}
			}})
			refuse()
			solved = out.Refusal == nil
		}
		if !solved || blurred < model.ColdSteps {
			t.Errorf("with %d rounds an interval: solved is %t, after %d rounds without bids", cut, solved, blurred)
		}
	}
}
