package solve

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// warmPool has played one interval of a pool in which pairs bind, and returns the next one's regions.
func warmPool(t *testing.T) (*Pool, []*grid.Region, grid.Market) {
	d, pool := twinPool(126), new(Pool)
	regions := func(n int) []*grid.Region {
		regions := d.regions(n)
		for i := range regions {
			regions[i] = regions[i].Under(d.market, nil)
		}
		return regions
	}
	if out := pool.Interval(t.Context(), regions(1), Options{Method: bids}); out.Refusal != nil || pricedPairs(out) == 0 {
		t.Fatal("no pair binds, or:", out.Refusal)
	}
	return pool, regions(2), d.market
}

func pricedPairs(out Outcome) int {
	_, s := published(grid.Penalties{}, out)
	return len(s.Shadow)
}

// The region converges in every round, but its notes keep breaking a pair that the round did not have.
// Each such round counts on the clock, so the rounds end in time, if need be by a central solve.
func TestRoundsInWhichOnlyTheReplicasSeeABreachCountOnTheClock(t *testing.T) {
	pool, regions, market := warmPool(t)
	count, counted := 0, 0
	lead := func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		u, err := s.Solve(in)
		if err == nil && !u.Slices[0].Disclose && !slices.ContainsFunc(in, func(x model.Input) bool { return !x.Report.Converged() || !x.Report.Closing }) {
			if counted++; u.Slices[0].Step != in[0].Report.Steps+1 {
				t.Errorf("the answers at step %d broke a pair, and the next update is at step %d", in[0].Report.Steps, u.Slices[0].Step)
			}
		}
		return u, err
	}
	out := pool.Interval(t.Context(), regions, Options{Method: bids, lead: lead, witness: coordinator.SolverUnder(market), misreport: func(i int, r *model.Report) {
		if i == 0 && r.Note != nil && r.Converged() {
			count++
			r.Note.LocalMW[count%len(r.Note.LocalMW)] = 1000 * float64(1-count/len(r.Note.LocalMW)%2*2)
		}
	}})
	if out.Refusal != nil || out.Rounds > 12 || counted == 0 {
		t.Fatalf("%d rounds, %d of them for a breach, refusal %v", out.Rounds, counted, out.Refusal)
	}
	if err := checkSecure(regions, out); err != nil {
		t.Error(err)
	}
}

func TestAWitnessThatSeesNoBreachDoubtsTheStepAndNamesNobody(t *testing.T) {
	pool, regions, market := warmPool(t)
	doubted := 0
	lead := func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		u, err := s.Solve(in)
		if !slices.ContainsFunc(in, func(x model.Input) bool { return !x.Report.Converged() || !x.Report.Closing }) && s.Secure(in) == nil {
			hasty := &model.Update{Slices: slices.Clone(u.Slices), Pairs: u.Pairs}
			for i := range hasty.Slices {
				hasty.Slices[i].Step++
			}
			if verdict := coordinator.SolverUnder(market).Check(in, hasty); verdict != check.Doubtful {
				t.Error("a step that a leader takes for no reason is found to be:", verdict)
			}
			doubted++
		}
		return u, err
	}
	if out := pool.Interval(t.Context(), regions, Options{Method: bids, lead: lead, witness: coordinator.SolverUnder(market), MinRounds: 6}); out.Refusal != nil || doubted == 0 {
		t.Fatal("no round was repeated, or:", out.Refusal)
	}
}

func TestALeaderCannotRunDownTheClockByLeavingOutAPair(t *testing.T) {
	pool, regions, market := warmPool(t)
	lead := func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		return s.SolveWith(in, []contingency.Pair{})
	}
	out := pool.Interval(t.Context(), regions, Options{Method: bids, lead: lead, witness: coordinator.SolverUnder(market),
		Alter: func(_ int, _ []model.Input, u *model.Update) {
			if u.Slices[0].Disclose {
				t.Error("the regions were asked for their data")
			}
		}})
	if out.Refusal == nil {
		t.Errorf("the dispatch was saved after %d rounds", out.Rounds)
	}
}
