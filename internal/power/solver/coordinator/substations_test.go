package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A closing round needs the prices of flat offers to about 20 digits. If breakers between boundary
// buses cost them a few of those, no auction can close, and every region discloses its data.
func TestSubstationsAtTheEndsOfTiesCostNoRegionItsData(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose[int64](1, 4) {
		w, err := synth.Generate(synth.Options{Buses: 1000, Regions: 40, Intervals: 2, Seed: 1 + seed, Market: true})
		if err != nil {
			t.Fatal(err)
		}
		w.Market.Contingencies = grid.Contingencies{}
		bare, detailed := newTestPool(), newTestPool()
		bare.method.Bids, detailed.method.Bids, bare.unjudged, detailed.unjudged = true, true, true, true
		for interval := 1; interval <= 2; interval++ {
			data := w.Regions(interval)
			for i, r := range data {
				data[i] = r.Under(w.Market, nil)
			}
			want, got := bare.solve(t, data), detailed.solve(t, gridtest.WithSubstations(data))
			if slices.ContainsFunc(got.updates, func(u *model.Update) bool { return u.Slices[0].Disclose }) {
				t.Errorf("seed %d: interval %d ends in the central solve", seed, interval)
			}
			for gen, mw := range want.dispatch.MW {
				if !(math.Abs(got.dispatch.MW[gen]-mw) <= 1e-5) {
					t.Fatalf("seed %d: generator %d makes %g MW, and %g without the breakers", seed, gen, got.dispatch.MW[gen], mw)
				}
			}
			for bus, price := range want.dispatch.LMP {
				if !(math.Abs(got.dispatch.LMP[bus]-price) <= 1e-4) {
					t.Fatalf("seed %d: bus %d has a price of %g, and %g without the breakers", seed, bus, got.dispatch.LMP[bus], price)
				}
			}
		}
	}
}

// A priced breaker pulls on its ends by 1e20, which leaves even fine parts too few digits for the lines beside it.
func TestFullBreakersAtTheEndsOfTiesCostNoRegionItsData(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[int64](1, 4) {
		w, err := synth.Generate(synth.Options{Buses: 1000, Regions: 40, Intervals: 1, Seed: 1 + seed, Market: true})
		if err != nil {
			t.Fatal(err)
		}
		w.Market.Contingencies = grid.Contingencies{}
		data, isBreaker := gridtest.WithSubstations(w.Regions(1)), map[int]bool{}
		for i, r := range data {
			for l := range r.Lines {
				if b := &r.Lines[l]; b.MWPerRad == grid.BreakerMWPerRad {
					b.LimitMW, isBreaker[b.ID] = 400, true
				}
			}
			data[i] = r.Under(w.Market, nil)
		}
		p := newTestPool()
		p.method.Bids, p.unjudged = true, true
		iv, priced := p.solve(t, data), 0
		for branch, shadow := range iv.dispatch.Shadow {
			if isBreaker[branch] && shadow != 0 {
				priced++
			}
		}
		if iv.disclosed() || priced == 0 {
			t.Errorf("seed %d: %d breakers have a price, and disclosed is %v", seed, priced, iv.disclosed())
		}
	}
}
