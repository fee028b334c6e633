package solve

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/secure"
	"tieline.dev/tieline/internal/synth"
	"tieline.dev/tieline/internal/workload"
)

var bids = admm.Method{Bids: true, Window: 0.01}

func published(p grid.Penalties, out Outcome) (gridtest.Dispatch, gridtest.Security) {
	d, answer := NewDispatch(1, "", p, out.Results), gridtest.NewDispatch()
	s := gridtest.Security{Cap: p.ContingencyPriceCap, Shadow: map[[2]int]float64{}, OverMW: map[int]float64{}}
	for _, g := range d.Generators {
		answer.MW[g.Gen] = g.MW
	}
	for _, b := range d.Buses {
		answer.LMP[b.Bus] = b.LMP
	}
	for _, c := range d.Constraints {
		if c.Contingency == 0 {
			answer.Shadow[c.Branch] = c.Shadow
		} else {
			s.Shadow[[2]int{c.Branch, c.Contingency}] += c.Shadow
		}
	}
	for _, v := range d.Violations {
		switch {
		case v.Kind == "shortage":
			answer.Shortage[v.Bus] = v.MW
		case v.Kind == "surplus":
			answer.Surplus[v.Bus] = v.MW
		case v.Contingency == 0:
			answer.Overload[v.Branch] = v.MW
		default:
			s.OverMW[v.Branch] = v.MW
		}
	}
	return answer, s
}

// randomRatings draws new emergency ratings in every interval.
func randomRatings(regions []*grid.Region, seed uint64, interval int) map[int]float64 {
	ratesMW := map[int]float64{}
	rate := func(b grid.Branch) {
		ratesMW[b.ID] = b.LimitMW * (1 + rand.New(rand.NewPCG(seed, uint64(b.ID))).Float64()) *
			(0.95 + 0.1*rand.New(rand.NewPCG(seed+uint64(interval)<<32, uint64(b.ID))).Float64())
	}
	for _, r := range regions {
		for _, l := range r.Lines {
			rate(l)
		}
		for _, t := range r.Ties {
			rate(t.Branch)
		}
	}
	return ratesMW
}

// A wrong dispatch fails the test. A refusal is only counted, since the prototype has no central solve.
func TestAwkwardMarketsAreSecureOrRefused(t *testing.T) {
	rounds, refused := map[int]int{}, 0
	for seed := range uint64(500) {
		pool, guard := new(Pool), NewGuard(nil)
		for interval := range 4 {
			regions := gridtest.RandomMarket(seed, interval)
			guard.RatesMW = randomRatings(regions, seed, interval)
			out := pool.Interval(t.Context(), regions, Options{Method: bids, Guard: guard})
			if errors.Is(out.Refusal, secure.ErrNoLoop) {
				continue
			} else if out.Refusal != nil {
				t.Logf("seed %d, interval %d: %v", seed, interval, out.Refusal)
				refused++
				continue
			}
			answer, s := published(regions[0].Penalties, out)
			s.RatesMW, s.Skipped = guard.RatesMW, guard.Figures.Skipped
			if err := gridtest.CheckSecure(regions, answer, s); err != nil {
				t.Errorf("seed %d, interval %d: WRONG: %v", seed, interval, err)
			}
			rounds[out.Rounds]++
		}
	}
	t.Log("refused", refused, "; intervals by rounds", rounds)
}

// An interface needs nothing but a Sum, and that its regions watch its lines.
func TestAnInterfaceAcrossRegionsBindsAndGivesWay(t *testing.T) {
	w := generate(t, synth.Options{Buses: 1200, Regions: 24, Intervals: 4, Seed: 1})
	free, _ := published(grid.Penalties{}, new(Pool).Interval(t.Context(), w.Regions(1), Options{Method: bids}))
	freeMW := gridtest.Flows(w.Regions(1), free.MW)
	for _, priceCap := range []float64{0, 0.5} {
		pool, sum := &Pool{regions: map[int]*admm.Region{}, solver: admm.NewSolver(grid.Penalties{})}, admm.Sum{Group: 1 << 30, Cap: priceCap}
		for i, r := range w.Regions(1) {
			if pool.regions[r.ID] = admm.NewRegion(); i%6 != 0 || len(r.Lines) == 0 {
				continue
			}
			b := slices.MaxFunc(r.Lines, func(a, b grid.Branch) int { return int(math.Abs(freeMW[a.ID]) - math.Abs(freeMW[b.ID])) })
			if i == 0 {
				b = r.Ties[0].Branch
			}
			weight := math.Copysign(1-float64(i)/40, freeMW[b.ID])
			sum.Parts, sum.HighMW = append(sum.Parts, admm.Part{Region: r.ID, Branch: b.ID, Weight: weight}), sum.HighMW+0.8*weight*freeMW[b.ID]
			pool.regions[r.ID].Screen = func(admm.Inside, []float64, []float64, *admm.Slice) ([]int, float64) { return []int{b.ID}, 0 }
		}
		pool.solver.Sums = []admm.Sum{sum}
		for n := 1; n <= w.Scenario.Intervals; n++ {
			out := pool.Interval(t.Context(), w.Regions(n), Options{Method: bids})
			if out.Refusal != nil || n == 1 && len(out.Results[0].Boundary.Sums) != 1 {
				t.Fatal("refused, or the interface does not bind:", out.Refusal)
			}
			priced, pulls := append(out.Results[0].Boundary.Sums, admm.PricedSum{})[0], map[int]float64{}
			for _, r := range out.Results {
				r.Boundary.Sums = nil // a dispatch has no form for an interface yet
			}
			answer, _ := published(grid.Penalties{}, out)
			flowMW, gapMW := gridtest.Flows(w.Regions(n), answer.MW), -sum.HighMW-priced.OverMW
			for _, p := range sum.Parts {
				pulls[p.Branch], gapMW = p.Weight*priced.Shadow, gapMW+p.Weight*flowMW[p.Branch]
			}
			if err := gridtest.CheckPulled(w.Regions(n), answer, pulls); err != nil || gapMW > 1e-3 || priced.Shadow > 0 && gapMW < -1e-3 ||
				priced.OverMW > 0 && math.Abs(priced.Shadow-priceCap) > 1e-3 {
				t.Errorf("interval %d: %v, %g MW from its limit at $%g", n, err, gapMW, priced.Shadow)
			}
			t.Logf("cap %g: %d parts, %d rounds, $%.3f, %.3f MW over", priceCap, len(sum.Parts), out.Rounds, priced.Shadow, priced.OverMW)
		}
	}
}

// Each lie is told about each pair that binds, in a warm interval that then runs to its end.
func TestNoLieAboutAPairIsSealed(t *testing.T) {
	w, err := workload.Load(os.Getenv("TIELINE_SECURE_WORKLOAD"), workload.Options{IgnoreFaults: true})
	if err != nil {
		t.Skip("set TIELINE_SECURE_WORKLOAD to a market workload")
	}
	regions := w.Regions(1)
	for i := range regions {
		regions[i] = regions[i].Under(w.Market, nil)
	}
	pool, guard := new(Pool), NewGuard(emergencyRatings(w))
	play := func() Outcome { return pool.Interval(t.Context(), regions, Options{Method: bids, Guard: guard}) }
	honest, targets := play(), []admm.PricedSum(nil)
	for _, r := range honest.Results {
		for _, s := range r.Boundary.Sums {
			if s.Parts[0].Region == r.Boundary.Region && len(s.Parts) == 2 {
				targets = append(targets, s)
			}
		}
	}
	all := func(change func(*admm.Sum)) func([]admm.Sum, int) []admm.Sum {
		return func(sums []admm.Sum, line int) []admm.Sum {
			for i := range sums {
				if sums[i].Group == line {
					change(&sums[i])
				}
			}
			return sums
		}
	}
	drop := func(sums []admm.Sum, line int) []admm.Sum {
		return slices.DeleteFunc(sums, func(s admm.Sum) bool { return s.Group == line })
	}
	for _, lie := range []struct {
		name     string
		tamper   func([]admm.Sum, int) []admm.Sum
		withhold func(*secure.Brief)
	}{
		{"a line's pairs are dropped", drop, nil},
		{"and outages are withheld", drop, func(b *secure.Brief) { b.Excerpts = nil }},
		{"a rating is 0.02 MW up", all(func(s *admm.Sum) { s.HighMW += 0.02 }), nil},
		{"a rating is 0.02 MW down", all(func(s *admm.Sum) { s.HighMW -= 0.02 }), nil},
		{"a factor is 0.1% up", all(func(s *admm.Sum) { s.Parts[len(s.Parts)-1].Weight *= 1.001 }), nil},
		{"a cap is all but zero", all(func(s *admm.Sum) { s.Cap = 1e-3 }), nil},
		{"a pair is invented", func(sums []admm.Sum, line int) []admm.Sum {
			s := sums[slices.IndexFunc(sums, func(s admm.Sum) bool { return s.Group == line })]
			s.Case, s.Parts = 1<<20, slices.Clone(s.Parts)
			for i := range s.Parts {
				s.Parts[i].Weight *= 1.1
			}
			return append(sums, s)
		}, nil},
	} {
		sealed, unsettled := 0, 0
		for _, target := range targets {
			guard.Tamper, guard.Withhold = func(sums []admm.Sum) []admm.Sum { return lie.tamper(sums, target.Group) }, lie.withhold
			if out := play(); out.Refusal == nil {
				// A twin circuit's pair may hold the same limit, and then the lie has changed nothing.
				got, _ := published(w.Market.Penalties, out)
				want, _ := published(w.Market.Penalties, honest)
				near := func(a, b float64) bool { return math.Abs(a-b) < 1e-3 }
				if sealed++; !maps.EqualFunc(got.MW, want.MW, near) || !maps.EqualFunc(got.LMP, want.LMP, near) {
					t.Errorf("%s on branch %d, and another dispatch is sealed", lie.name, target.Group)
				}
			} else if out.Results == nil {
				unsettled++
			}
		}
		fmt.Printf("%-28s %d told, %d never settled, %d refused at the seal, %d changed nothing\n", lie.name, len(targets), unsettled, len(targets)-sealed-unsettled, sealed)
	}
	if guard.Tamper, guard.Withhold = nil, nil; play().Refusal != nil {
		t.Error("an honest interval is refused")
	}
}
