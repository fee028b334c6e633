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
