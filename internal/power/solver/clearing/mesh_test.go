package clearing

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// eachMeshAuction shows the auctions of a bare market, and of the whole one with closed breakers, of which some are monitored.
func eachMeshAuction(t *testing.T, do func(*auction)) {
	meshed, breakers := false, 0
	eachAuction(t, synth.Options{Buses: 6000, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		meshed = meshed || slices.ContainsFunc(a.problem.In, func(in model.Input) bool { return in.Report.Placing() != nil })
		do(a)
	})
	if !meshed {
		t.Error("no region of the bare market had a mesh")
	}
	whole := synth.Options{Buses: 2000, Regions: 40, Intervals: 1, Seed: 1, Market: true, Reserves: true}
	eachAuctionOn(t, whole, 1000, withBreakers, func(a *auction) {
		for _, in := range a.problem.In {
			if p := in.Report.Placing(); p != nil {
				breakers += countFunc(p.Lines, func(line int) bool { return sparse.Stiff(p.Mesh.Edges[line].Weight) })
			}
		}
		do(a)
	})
	if breakers == 0 {
		t.Error("no region with a mesh monitored a breaker")
	}
}

// withBreakers closes a breaker in the place of every fifth line inside a region.
func withBreakers(regions []*grid.Region) []*grid.Region {
	for _, r := range regions {
		r.Lines = slices.Clone(r.Lines)
		for k := 0; k < len(r.Lines); k += 5 {
			r.Lines[k].MWPerRad, r.Lines[k].ShiftMW = 1e18, 0
		}
	}
	return regions
}

// A wrong response would only slow a barrier down.
func TestAMeshGivesTheResponseOfItsOffers(t *testing.T) {
	most, covered := 0, false
	eachMeshAuction(t, func(a *auction) {
		m := withPairs(a.problem, a.run())
		b := newBarrier(newAuction(m, nil, NewShiftFactors()))
		b.holdPriced(slices.Repeat([]float64{1}, len(m.Rows)))
		b.measure()
		clear(b.placings)
		for i := range b.parts {
			p, placed := &b.parts[i], (*placing)(m.In[i].Report.Placing())
			if placed == nil {
				continue
			}
			p.offers = p.offers[:placed.placed()]
			p.blocks = slices.DeleteFunc(p.blocks, func(x *block) bool { return x.output != nil && x.output.index-p.first >= placed.placed() })
			b.respond(i)
			want, n := slices.Clone(p.response), p.buses+len(p.limits)
			clear(p.response)
			b.placings[i] = placed
			b.respondInMesh(i, p.blockSupplies(b.plainSupplies(p, nil)), func(supply) bool { return true })
			b.addGives(i)
			for r := range n {
				from, to := r*p.stride+r, r*p.stride+n
				if off := model.DistanceMW(p.response[from:to], want[from:to]); !(off < 1e-9*want[0]) {
					t.Fatalf("row %d of %d is %g off, of %g", r, n, off, want[0])
				}
			}
			most, covered = max(most, len(p.limits)), covered || len(p.requirements) > 0 && len(p.blocks) > 0
		}
	})
	if most <= len(dense.Lanes{}) || !covered {
		t.Errorf("no region with a mesh had over %d limits, or none had reserves", most)
	}
}

// A wrong product would only slow an auction down, so no other test would notice.
func TestAMeshGivesTheProductsOfItsShiftFactors(t *testing.T) {
	lines := 0
	eachMeshAuction(t, func(a *auction) {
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
