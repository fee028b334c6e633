package clearing

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A wrong response would only slow a barrier down.
func TestAMeshGivesTheResponseOfItsOffers(t *testing.T) {
	most := 0
	eachAuction(t, synth.Options{Buses: 3000, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		m := withPairs(a.problem, a.run())
		b := newBarrier(newAuction(m, nil, NewShiftFactors()))
		b.holdPriced(slices.Repeat([]float64{1}, len(m.Rows)))
		b.measure()
		clear(b.placings)
		for _, l := range b.limits {
			l.home = -1 // so that no response has the limits' own give
		}
		for i := range b.parts {
			p, placed := &b.parts[i], (*placing)(m.In[i].Report.Placing())
			if placed == nil {
				continue
			}
			p.offers = p.offers[:placed.placed()]
			b.respond(i)
			want, n := slices.Clone(p.response), p.buses+len(p.limits)
			clear(p.response)
			b.respondInMesh(i, placed)
			for r := range n {
				from, to := r*p.stride+r, r*p.stride+n
				if off := model.DistanceMW(p.response[from:to], want[from:to]); !(off < 1e-9*want[0]) {
					t.Fatalf("row %d of %d is %g off, of %g", r, n, off, want[0])
				}
			}
			most = max(most, len(p.limits))
		}
	})
	if most <= len(dense.Lanes{}) {
		t.Errorf("no region with a mesh had over %d limits", most)
	}
}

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
