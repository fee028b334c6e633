package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
)

// stubborn is an agent that converges only when it must, and so forces a central solve.
var stubborn = misreporting("converges only when it must", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
	if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
		rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
	}
})

// burdened is a pool whose largest region, the liar, brings a burden in the second interval. The next region forces a
// central solve, and the liar falls silent in the third interval, which leaves the pool with the stand-in of that dispatch.
func burdened(w *workload.Workload, burden string, mbitS int) (s Scenario, liar int) {
	liar = gridtest.Largest(w.Regions(1)).ID
	s = audited(3, 3, from2(liar%len(w.Regions(1)), stubborn), Fault{At: Moment{Interval: 3}, Whom: Agents(liar - 1), What: gone})
	s.Regions, s.Settings.Market = len(w.Regions(1)), w.Market
	s.Bandwidth = Bandwidth{Agent: mbitS * limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
	if mbitS == 1 { // the burden swells the liar's own messages most, so it buys a faster line
		s.Bandwidth.Agent, s.Bandwidth.Untold = s.Bandwidth.Replica, true
		for i := range s.Regions {
			if i != liar-1 {
				s.Faults = append(s.Faults, from2(i, Throttle(limits.SlowestLinkBytesPerS)))
			}
		}
	}
	s.Data = func(n uint64) []*grid.Region {
		regions := w.Regions(int(n))
		for i, r := range regions {
			regions[i] = r.Clone()
		}
		if n >= 2 {
			gridtest.Burdens[burden](regions[liar-1], regions, w.Market.Penalties)
		} else if burden == "phases" { // its agent will not bid with phase shifters unless it has enrolled one
			regions[liar-1].Lines[0].ShiftMW = 1
		}
		return regions
	}
	return s, liar
}

// mustKeepTheHonest fails unless both intervals of a burdened pool are saved with every honest region in them.
func mustKeepTheHonest(t testing.TB, r *Result, liar int) {
	if r.Failure != nil {
		t.Fatal(r.Failure)
	}
	for n := uint64(2); n <= 3; n++ {
		it := r.Intervals[n]
		if !it.Outcome.Saved() || slices.ContainsFunc(it.Outcome.Head.Absent, func(region int) bool { return region != liar }) {
			t.Errorf("interval %d took %v, saved %v, without %v: %v", n, it.Took(), it.Outcome.Saved(), it.Outcome.Head.Absent, r.Reasons)
		}
	}
}

func TestARegionThatMakesEveryLimitBindCostsNobodyItsPlace(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := must(synth.Generate(synth.Options{Seed: 2, Regions: 7, Buses: 210, Ramps: true, Secure: true}))
	for _, burden := range slices.Sorted(maps.Keys(gridtest.Burdens)) {
		s, liar := burdened(w, burden, 10)
		mustKeepTheHonest(t, Run(traced(s)), liar)
	}
}

// BenchmarkBurden plays each burden on Westmark, whose largest region has 1,525 lines. The referee is not made for
// that: it takes many minutes over a secure dispatch, and its simplex method gives up on a stand-in with 1,400 full lines.
func BenchmarkBurden(b *testing.B) {
	for _, name := range []string{"plain", "secure"} {
		for _, burden := range slices.Sorted(maps.Keys(gridtest.Burdens)) {
			for _, mbitS := range []int{1, 10} {
				b.Run(fmt.Sprintf("%s/%s/%dMbit", name, burden, mbitS), func(b *testing.B) {
					s, liar := burdened(must(synth.Generate(synth.Options{Seed: 1, Ramps: true, Secure: name == "secure"})), burden, mbitS)
					r := Run(traced(s))
					mustKeepTheHonest(b, r, liar)
					b.ReportMetric(r.Intervals[2].Took().Seconds(), "present-s")
					b.ReportMetric(r.Intervals[3].Took().Seconds(), "absent-s")
					b.ReportMetric(float64(len(r.Intervals[2].Outcome.Head.Absent)), "left-out")
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}
