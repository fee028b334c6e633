package clearing

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A wrong product would only slow an auction down, so no other test would notice.
func TestAMeshGivesTheProductsOfItsShiftFactors(t *testing.T) {
	lines := 0
	eachAuction(t, synth.Options{Buses: 3000, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		for _, in := range a.problem.In {
			p := (*placing)(in.Report.Placing())
			if p == nil {
				continue
			}
			lines += len(p.Lines)
			x := in.Report.BaseMW // any figures will do
			prices, gotMW, wantMW := p.prices(x), make([]float64, len(x)), make([]float64, len(x))
			p.supply(gotMW, func(k int) float64 { return math.Sin(float64(k)) })
			for k, o := range in.Report.Bids.Offers {
				dense.AddScaled(wantMW, math.Sin(float64(k)), o.ShiftFactors)
				if got, want := prices[p.Buses[k]], dense.Dot(o.ShiftFactors, x); !dense.Within(1e-8, got-want) {
					t.Fatalf("an offer's price is %v, want %v", got, want)
				}
			}
			if mw := model.DistanceMW(gotMW, wantMW); !(mw < 1e-8) {
				t.Fatalf("a supply is %g MW off", mw)
			}
		}
		a.run()
	})
	if lines == 0 {
		t.Error("no region with a mesh monitored a line")
	}
}
