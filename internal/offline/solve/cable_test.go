package solve

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

func playAll(t *testing.T, w *workload.Workload) (dispatches collector) {
	t.Helper()
	if err := Run(t.Context(), w, t.TempDir(), &dispatches); err != nil || slices.Contains(dispatches, nil) {
		t.Fatal("an interval was refused, or:", err)
	}
	return dispatches
}

// withLinks is a workload with other links. It has no ramp limits, so each interval stands by itself.
func withLinks(w *workload.Workload, links []grid.CaseLink) *workload.Workload {
	c := *w.Case
	c.Links = links
	next := workload.New(&c, w.RegionOf)
	next.Schedule, next.Market, next.Scenario = w.Schedule, w.Market, w.Scenario
	next.Market.RampMinutes = 0
	return next
}

func TestACableCostsWhatTheOneWayLinkDoesThatIsOpenInEachInterval(t *testing.T) {
	t.Parallel()
	const loss, intervals = 0.002, 4
	backwards := 0
	for seed := range int64(3) {
		w := generate(t, synth.Options{Buses: 200, Regions: 5, Intervals: intervals, Seed: seed, Market: true, Links: 4})
		cables := slices.Clone(w.Case.Links)
		for i := range cables {
			cables[i].MinMW, cables[i].Loss1, cables[i].C1 = -cables[i].MaxMW, loss, 0
		}
		inForceMW := make([]float64, len(cables))
		for n, d := range playAll(t, withLinks(w, cables)) {
			oneWay := slices.Clone(cables)
			for i := range oneWay {
				l, mw := &oneWay[i], d.Links[i].MW
				if mw*inForceMW[i] < 0 {
					t.Errorf("seed %d: link %d turns from %g MW to %g without coming to rest", seed, l.ID, inForceMW[i], mw)
				}
				if l.MinMW = 0; inForceMW[i] < 0 || inForceMW[i] == 0 && n%2 == 1 {
					l.From, l.To, l.MaxMW = l.To, l.From, l.MaxMW/(1-loss)
				}
				if inForceMW[i] = mw; mw < 0 {
					backwards++
				}
			}
			if want := playAll(t, withLinks(w, oneWay))[n]; math.Abs(d.CostPerH+d.PenaltyPerH-want.CostPerH-want.PenaltyPerH) > 0.01 {
				t.Errorf("seed %d, interval %d: $%f/h with cables, and %f with one-way links", seed, n+1, d.CostPerH, want.CostPerH)
			}
		}
	}
	if backwards < 3 {
		t.Errorf("cables ran backwards only %d times", backwards)
	}
}
