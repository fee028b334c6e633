package solve

import (
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

// Drills cut off regions of synthetic pools and expect the interval to be saved.
func TestASyntheticPoolCanDoWithoutAnyOneRegion(t *testing.T) {
	t.Parallel()
	w := generate(t, synth.Options{Buses: 800, Regions: 16, Intervals: 5, Seed: 1})
	if refused := holdEachRegion(t, w); refused > 0 {
		t.Errorf("%d intervals were refused", refused)
	}
}

// holdEachRegion solves every interval but the first once for each region, with
// that region as it was an interval before. It counts the refusals.
func holdEachRegion(t *testing.T, w *workload.Workload) (refused int) {
	for n := 2; n <= w.Scenario.Intervals; n++ {
		pool, before, mw := new(Pool), w.Regions(n-1), map[int]float64{}
		saved := pool.Interval(t.Context(), before, Options{})
		mustBeOptimal(t, before, saved)
		for _, g := range NewDispatch(n-1, "", grid.Market{}, saved.Results).Generators {
			mw[g.Gen] = g.MW
		}
		for i := range before {
			regions := w.Regions(n)
			regions[i] = gridtest.Hold(before[i], mw)
			loosen(regions)
			if out := pool.Interval(t.Context(), regions, Options{}); out.Refusal != nil {
				t.Logf("interval %d without region %d: %v", n, regions[i].ID, out.Refusal)
				refused++
			} else {
				mustBeOptimal(t, regions, out)
			}
		}
	}
	return refused
}

// loosen adds a kilowatt to each limit, as a pool does: held outputs are rounded,
// and may pin a line at its limit.
func loosen(regions []*grid.Region) {
	for _, r := range regions {
		for i := range r.Lines {
			r.Lines[i].LimitMW += 1e-3
		}
		for i := range r.Ties {
			r.Ties[i].LimitMW += 1e-3
		}
	}
}
