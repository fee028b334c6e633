package solve

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

type roundCounts []int

func (*roundCounts) Round(int, int, model.Residuals) {}

func (c *roundCounts) Interval(r workload.IntervalReport, _ *Dispatch) { *c = append(*c, r.Rounds) }

func TestAMarketTakesTwoRoundsAndThreeInItsTightHour(t *testing.T) {
	t.Parallel()
	var rounds roundCounts
	w := generate(t, synth.Options{Buses: 1500, Regions: 30, Intervals: 30, Seed: 1, Market: true})
	if err := Run(t.Context(), w, t.TempDir(), &rounds); err != nil {
		t.Fatal(err)
	}
	t.Log(rounds)
	if warm := slices.Sorted(slices.Values(rounds[1:])); rounds[0] > 9 || warm[len(warm)/2] > 2 || slices.Max(warm) > 3 {
		t.Error("too many rounds")
	}
}

func TestALoadThatOutgrowsItsTwinLinesIsShedInTheFirstRound(t *testing.T) {
	t.Parallel()
	var p Pool
	play := func(loadMW float64) Outcome {
		line := func(id int) grid.Branch {
			return grid.Branch{ID: id, From: 1, To: 2, InService: true, MWPerRad: 1000, EmergencyMW: 50}
		}
		r := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: loadMW}, {ID: 2}}, Lines: []grid.Branch{line(1), line(2)},
			Gens: []grid.Gen{{ID: 1, Bus: 2, InService: true, MaxMW: 100, C1: 20, C2: 0.01}}}
		r.Contingencies, r.Penalties = grid.Contingencies{All: true}, grid.Penalties{ShortagePrice: 5000, ContingencyPriceCap: 6000}
		out := p.Interval(t.Context(), []*grid.Region{r}, Options{Method: pool.Settings{}.Optimiser()})
		if out.Refusal != nil {
			t.Fatal(out.Refusal)
		}
		return out
	}
	play(45)
	out := play(55)
	if d, _ := published(grid.Penalties{}, out); out.Rounds != 1 || math.Abs(d.Shortage[1]-5) > 1e-3 {
		t.Errorf("%g MW are shed after %d rounds", d.Shortage[1], out.Rounds)
	}
}
