package solve

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/secure"
)

// warmPool plays the first interval of a pool in which pairs bind, and returns the second's regions.
func warmPool(t *testing.T) (*Pool, *Guard, []*grid.Region) {
	d, pool, guard := twinPool(126), new(Pool), NewGuard(nil)
	regions := func(n int) (regions []*grid.Region) {
		regions, guard.RatesMW = d.regions(n)
		for i := range regions {
			regions[i] = regions[i].Under(d.market, nil)
		}
		return regions
	}
	if out := pool.Interval(t.Context(), regions(1), Options{Method: bids, Guard: guard}); out.Refusal != nil || guard.Figures.Priced == 0 {
		t.Fatal("refused, or no pair binds:", out.Refusal)
	}
	return pool, guard, regions(2)
}

// The agent always says that it has settled. Only its notes keep the rounds going.
func TestAnAgentThatDripsPairsRunsTheClockAndTheIntervalIsStillSecured(t *testing.T) {
	pool, guard, regions := warmPool(t)
	liar, invented := slices.IndexFunc(regions, func(r *grid.Region) bool { return len(r.Lines) > 0 }), 1000
	guard.misnote = func(i int, n *secure.Note) {
		if i == liar {
			invented++
			n.Pairs = append(n.Pairs, secure.Pair{Line: invented, RateMW: 1, BreachMW: 1})
		}
	}
	out := pool.Interval(t.Context(), regions, Options{Method: bids, Guard: guard})
	if out.Refusal != nil || out.Rounds != 12 || guard.Figures.Central == "" || guard.Figures.Priced == 0 {
		t.Fatalf("%d rounds, %d pairs priced, central solve %q, refusal %v", out.Rounds, guard.Figures.Priced, guard.Figures.Central, out.Refusal)
	}
	answer, s := published(regions[0].Penalties, out)
	s.RatesMW, s.Skipped = guard.RatesMW, guard.Figures.Skipped
	if err := gridtest.CheckSecure(regions, answer, s); err != nil {
		t.Error(err)
	}
}

func TestAWitnessThatDiffersOnABreachDoubtsButNamesNobody(t *testing.T) {
	pool, guard, regions := warmPool(t)
	doubted := 0
	guard.clear = func(s *admm.Solver, in []admm.Input) (*admm.Update, error) {
		u, err := s.Solve(in)
		witness := &admm.Solver{Penalties: s.Penalties, Sums: s.Sums, Breached: !s.Breached}
		switch witness.Check(in, u) {
		case admm.Contradicts:
			t.Error("an honest leader would be named")
		case admm.Doubtful:
			doubted++
		}
		return u, err
	}
	if out := pool.Interval(t.Context(), regions, Options{Method: bids, Guard: guard, MinRounds: 6}); out.Refusal != nil || doubted == 0 {
		t.Errorf("%d updates doubted, refusal %v", doubted, out.Refusal)
	}
}

func TestALeaderCannotRunTheClockByLeavingOutAPair(t *testing.T) {
	pool, guard, regions := warmPool(t)
	guard.Witnessed, guard.Tamper = true, func([]admm.Sum) []admm.Sum { return nil }
	if out := pool.Interval(t.Context(), regions, Options{Method: bids, Guard: guard}); out.Refusal == nil || guard.Figures.Central != "" {
		t.Errorf("%d rounds, central solve %q, refusal %v", out.Rounds, guard.Figures.Central, out.Refusal)
	}
}
