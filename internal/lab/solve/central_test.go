package solve

import (
	"errors"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/coordinator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// centrally plays an interval that goes straight to the central solve, and times that by the clock and by the solver's meter.
func centrally(t testing.TB, regions []*grid.Region) (out Outcome, took, metered time.Duration) {
	out = new(Pool).Interval(t.Context(), regions, Options{lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		s.Overdue, s.TimeLeft = true, 45*time.Second
		start, before := time.Now(), s.Worked()
		u, err := s.Solve(in)
		took, metered = max(took, time.Since(start)), max(metered, s.Worked()-before)
		return u, err
	}})
	return out, took, metered
}

// BenchmarkCentralSolve has the largest region of a pool of 9,000 buses do its worst.
func BenchmarkCentralSolve(b *testing.B) {
	for _, pool := range []struct {
		name string
		synth.Options
	}{
		{"40", synth.Options{Seed: 1, Ramps: true}}, {"40-secure", synth.Options{Seed: 1, Market: true}},
		{"3", synth.Options{Seed: 1, Regions: 3, Ramps: true}}, {"3-secure", synth.Options{Seed: 1, Regions: 3, Market: true}},
	} {
		b.Run(pool.name, func(b *testing.B) {
			w := generate(b, pool.Options)
			for _, name := range slices.Sorted(maps.Keys(gridtest.Burdens)) {
				b.Run(name, func(b *testing.B) {
					regions := cloned(w.Regions(1), w.Market)
					gridtest.Burdens[name](gridtest.Largest(regions), regions, w.Market.Penalties)
					for b.Loop() {
						out, took, metered := centrally(b, regions)
						if out.Refusal != nil {
							b.Error(took, out.Refusal)
						}
						b.ReportMetric(took.Seconds(), "solve-s")
						b.ReportMetric(metered.Seconds(), "metered-s")
						b.ReportMetric(float64(len(gridtest.Largest(regions).Lines)), "lines")
					}
				})
			}
		})
	}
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
		out, _, _ := centrally(t, regions)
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
			out, took, _ := centrally(b, regions)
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
