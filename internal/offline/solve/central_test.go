package solve

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// centrally plays an interval that goes straight to the central solve, and times that by the clock and by the solver's meter.
func centrally(t testing.TB, pool *Pool, regions []*grid.Region) (out Outcome, took, metered time.Duration) {
	out = pool.Interval(t.Context(), regions, Options{lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		s.Overdue, s.TimeLeft = true, 45*time.Second
		start, before := time.Now(), s.Worked()
		u, err := s.Solve(in)
		took, metered = max(took, time.Since(start)), max(metered, s.Worked()-before)
		return u, err
	}})
	return out, took, metered
}

// eachBurden has the largest region of a pool of 9,000 buses do its worst. In pools of 40, 8 and 3 regions,
// that has about 1,500, 4,000 and 9,000 lines.
func eachBurden(b *testing.B, do func(b *testing.B, w *workload.Workload, burden string, data []*grid.Region)) {
	for _, regions := range []int{40, 8, 3} {
		for _, kind := range []string{"plain", "secure"} {
			b.Run(fmt.Sprint(regions, "-", kind), func(b *testing.B) {
				w := generate(b, synth.Options{Seed: 1, Regions: regions, Ramps: true, Secure: kind == "secure"})
				for _, burden := range slices.Sorted(maps.Keys(gridtest.Burdens)) {
					b.Run(burden, func(b *testing.B) {
						data := cloned(w.Regions(1), w.Market)
						gridtest.Burdens[burden](gridtest.Largest(data), data, w.Market.Penalties)
						do(b, w, burden, data)
					})
				}
			})
		}
	}
}

func BenchmarkCentralSolve(b *testing.B) {
	eachBurden(b, func(b *testing.B, _ *workload.Workload, _ string, data []*grid.Region) {
		for b.Loop() {
			out, took, metered := centrally(b, new(Pool), data)
			if out.Refusal != nil {
				b.Error(out.Refusal)
			}
			b.ReportMetric(took.Seconds(), "solve-s")
			b.ReportMetric(metered.Seconds(), "metered-s")
		}
	})
}

func cloned(regions []*grid.Region, m grid.Market) (copies []*grid.Region) {
	for _, r := range regions {
		copies = append(copies, r.Under(m, nil).Clone())
	}
	return copies
}

var centralSeeds = flag.Int("central-seeds", longtest.Choose(60, 600), "how many random markets must each be solved centrally")

// abuse gives a region figures that are far from any real grid's, though each is within the ordinary range.
// Nobody could be left out for those.
func abuse(r *grid.Region, random *rand.Rand) {
	upTo := func(decades float64) float64 { return math.Pow(10, decades-7*random.Float64()) }
	signed := func(x float64) float64 { return float64(1-2*random.IntN(2)) * x }
	share := random.Float64()
	for i := range r.Lines {
		switch l := &r.Lines[i]; {
		case random.Float64() > share || l.MWPerRad < 0:
		case random.IntN(3) == 0:
			l.MWPerRad, l.ShiftMW = math.Pow(10, 19*random.Float64()-1), 0
		case random.IntN(2) == 0:
			l.ShiftMW = signed(upTo(4))
		default:
			l.LimitMW, l.EmergencyMW = upTo(4), upTo(4)
		}
	}
	for i := range r.Gens {
		if g := &r.Gens[i]; random.Float64() < share {
			g.Curve, g.C2, g.C1, g.MinMW, g.MaxMW = nil, 0, signed(upTo(3)), -upTo(5), upTo(5)
		}
	}
}

// An interval may have no dispatch if some limits are hard. Otherwise only a region with an absurd figure may be in the way.
func TestTheCentralSolveEndsInADispatchOrAProof(t *testing.T) {
	t.Parallel()
	ends := parallel.Map(*centralSeeds, func(i int) string {
		seed := uint64(i)
		regions := gridtest.RandomMarket(seed, i%4)
		if i%2 == 0 {
			regions = rated(regions, randomRatings(regions, seed, 0))
		}
		if i%5 == 0 {
			regions = withBreakers(regions, seed)
		}
		for _, r := range regions { // each of the penalty prices is at times left out
			for bit, price := range []*float64{&r.ShortagePrice, &r.SurplusPrice, &r.LinePriceCap, &r.ContingencyPriceCap} {
				if i%7 < 2 && i/7>>bit&1 == 1 {
					*price = 0
				}
			}
		}
		liar := regions[i%len(regions)]
		if i%3 == 0 {
			abuse(liar, rand.New(rand.NewPCG(seed, 0)))
		}
		out, _, _ := centrally(t, new(Pool), regions)
		unfit, _ := errors.AsType[*coordinator.Unfit](out.Refusal)
		switch {
		case out.Refusal == nil:
			if err := checkSecure(regions, out); err != nil && i%2 == 0 && i%3 > 0 { // that check has too few digits for the rest
				t.Errorf("seed %d: %v", seed, err)
			}
			return "saved"
		case errors.As(out.Refusal, new(*model.Infeasible)):
			return "refused"
		case unfit != nil && i%3 == 0 && unfit.Region == liar.ID:
			return "liar left out"
		}
		t.Errorf("seed %d: %v", seed, out.Refusal)
		return "failed"
	})
	counts := map[string]int{}
	for _, end := range ends {
		counts[end]++
	}
	t.Log(counts)
}

// BenchmarkCentralWorkload solves every interval of the workload centrally, cut into TIELINE_REGIONS regions if that is set.
func BenchmarkCentralWorkload(b *testing.B) {
	w := benchWorkload(b)
	for b.Loop() {
		slowest, refused := time.Duration(0), 0.0
		for n := 1; n <= w.Scenario.Intervals; n++ {
			regions := cloned(w.Regions(n), w.Market)
			out, took, _ := centrally(b, new(Pool), regions)
			if slowest = max(slowest, took); errors.As(out.Refusal, new(*model.Infeasible)) {
				refused++
			} else if out.Refusal != nil {
				b.Errorf("interval %d: %v", n, out.Refusal)
			}
		}
		b.ReportMetric(slowest.Seconds(), "slowest-s")
		b.ReportMetric(refused, "refused")
	}
}

// BenchmarkCentralStandIn has the largest region absent, once the others' loads have moved. It has left the stand-in
// of a burden. That of the honest dispatch is altered so that every line is 10 kW short of its rating.
func BenchmarkCentralStandIn(b *testing.B) {
	eachBurden(b, func(b *testing.B, w *workload.Workload, burden string, data []*grid.Region) {
		pool, liar := new(Pool), gridtest.Largest(data).ID
		out, _, _ := centrally(b, pool, data)
		result, standIn, ok := pool.regions[liar].Result(uint64(out.Rounds))
		if !ok {
			b.Fatal(out.Refusal)
		}
		for i := 0; burden == "honest" && i < len(standIn.LineLimits); i++ {
			l := &standIn.LineLimits[i]
			heldMW := l.HeldMW()
			ratingMW := math.Abs(contingency.FlowAt(l.Terms, result.Boundary.WideAngles())+heldMW) + 0.01
			l.LowMW, l.HighMW = -ratingMW-heldMW, ratingMW-heldMW
		}
		in := disclosed(b, cloned(w.Regions(6), w.Market), standIn)
		for b.Loop() {
			s := coordinator.SolverUnder(w.Market)
			if _, err := s.Solve(in); err != nil {
				b.Error(err)
			}
			b.ReportMetric(s.Worked().Seconds(), "metered-s")
		}
		b.ReportMetric(float64(len(standIn.LineLimits)), "lines")
	})
}

// disclosed returns the inputs of a central solve with one region absent.
func disclosed(t testing.TB, data []*grid.Region, standIn *model.StandIn) (in []model.Input) {
	for _, d := range data {
		if d.ID == standIn.Equivalent.Region {
			in = append(in, model.Input{Region: d.ID, StandIn: standIn})
			continue
		}
		e, opening, err := region.New().Open(d)
		if err != nil {
			t.Fatal(err)
		}
		report := &model.Report{BaseMW: make([]float64, len(e.Buses)), Ratings: opening.Ratings, Exports: opening.Exports, Disclosure: &model.Disclosure{Region: *d}}
		in = append(in, model.Input{Region: d.ID, Equivalent: e, Report: report})
	}
	return in
}

// With little time left, the region whose ratings bring the pairs is left out, and never one whose lines another overloads.
func TestAFloodOfPairsCostsOnlyTheRegionThatBringsIt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w := generate(t, synth.Options{Seed: 2, Regions: 7, Buses: 700, Ramps: true, Secure: true})
	for burden, leftOut := range map[string]bool{"ratings": true, "offers": false} {
		data := cloned(w.Regions(1), w.Market)
		liar := gridtest.Largest(data)
		gridtest.Burdens[burden](liar, data, w.Market.Penalties)
		out, _, needed := centrally(t, new(Pool), data)
		if out.Refusal != nil {
			t.Fatalf("%s, with time enough: %v", burden, out.Refusal)
		}
		out = new(Pool).Interval(t.Context(), data, Options{lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
			s.Overdue, s.TimeLeft = true, needed*3/2
			return s.Solve(in)
		}})
		unfit, _ := errors.AsType[*coordinator.Unfit](out.Refusal)
		if leftOut && (unfit == nil || unfit.Region != liar.ID) || !leftOut && out.Refusal != nil {
			t.Errorf("%s, with %v left: %v", burden, needed*3/2, out.Refusal)
		}
	}
}
