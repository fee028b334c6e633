package solve

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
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
