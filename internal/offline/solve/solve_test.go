package solve

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// mustBeOptimal judges an outcome as it would be published.
func mustBeOptimal(t testing.TB, regions []*grid.Region, out Outcome) {
	t.Helper()
	if out.Refusal != nil {
		t.Fatalf("refused after %d rounds: %v", out.Rounds, out.Refusal)
	}
	d, answer := NewDispatch(1, "", grid.Market{}, out.Results), gridtest.NewDispatch()
	for _, g := range d.Generators {
		answer.MW[g.Gen] = g.MW
	}
	for _, b := range d.Buses {
		answer.LMP[b.Bus] = b.LMP
	}
	for _, c := range d.Constraints {
		answer.Shadow[c.Branch] = c.Shadow
	}
	if err := gridtest.CheckOptimal(regions, answer); err != nil {
		t.Fatal(err)
	}
	if off := d.CostPerH - gridtest.Cost(regions, answer.MW); max(off, -off) > 1e-4*float64(len(regions)) {
		t.Fatalf("the stated cost is off by $%g/h", off)
	}
}

func generate(t testing.TB, opts synth.Options) *workload.Workload {
	w, err := synth.Generate(opts)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestAwkwardGridsAreSolved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run("", func(t *testing.T) {
			regions := gridtest.Random(seed, 8+int(seed%70), 1+int(seed%8)).Regions()
			mustBeOptimal(t, regions, new(Pool).Interval(t.Context(), regions, Options{}))
		})
	}
}

func TestWarmIntervalsAreRightAndTakeFewRounds(t *testing.T) {
	t.Parallel()
	w, pool := generate(t, synth.Options{Buses: 1200, Regions: 24, Intervals: 12, Seed: 1}), new(Pool)
	for n := 1; n <= w.Scenario.Intervals; n++ {
		out := pool.Interval(t.Context(), w.Regions(n), Options{})
		mustBeOptimal(t, w.Regions(n), out)
		if out.Rounds > 30 {
			t.Errorf("interval %d took %d rounds", n, out.Rounds)
		}
	}
}

func TestARefusalDoesNotSpoilTheNextInterval(t *testing.T) {
	w, pool := generate(t, synth.Options{Buses: 300, Regions: 6, Intervals: 3, Seed: 1}), new(Pool)
	mustBeOptimal(t, w.Regions(1), pool.Interval(t.Context(), w.Regions(1), Options{}))
	overloaded := w.Regions(2)
	overloaded[0].Buses[0].LoadMW += 1e5
	out := pool.Interval(t.Context(), overloaded, Options{})
	if _, ok := errors.AsType[*model.Infeasible](out.Refusal); !ok || out.Rounds > 40 {
		t.Errorf("got %v after %d rounds", out.Refusal, out.Rounds)
	}
	mustBeOptimal(t, w.Regions(3), pool.Interval(t.Context(), w.Regions(3), Options{}))
}

func TestMinRoundsAreRealAndDoNoHarm(t *testing.T) {
	t.Parallel()
	regions, heard := generate(t, synth.Options{Buses: 300, Regions: 6, Seed: 2}).Base(), 0
	out := new(Pool).Interval(t.Context(), regions, Options{MinRounds: 150, Progress: func(int, model.Residuals) { heard++ }})
	mustBeOptimal(t, regions, out)
	if out.Rounds != 150 || heard != 150 || out.Messages < 2*150*6 {
		t.Errorf("%d rounds, %d heard of, %d messages", out.Rounds, heard, out.Messages)
	}
}

func TestSkewedPricesAreNeverTheResult(t *testing.T) {
	regions := generate(t, synth.Options{Buses: 300, Regions: 6, Seed: 3}).Base()
	out := new(Pool).Interval(t.Context(), regions, Options{Alter: func(_ int, _ []model.Input, u *model.Update) {
		for i := range u.Slices[0].Prices {
			u.Slices[0].Prices[i] += 0.05
		}
	}})
	if out.Refusal == nil {
		t.Error("one region was told other prices throughout, and nobody noticed")
	}
}

func TestTheOutcomeDoesNotDependOnScheduling(t *testing.T) {
	regions := generate(t, synth.Options{Buses: 600, Regions: 40, Seed: 4}).Base()
	if !reflect.DeepEqual(new(Pool).Interval(t.Context(), regions, Options{}), new(Pool).Interval(t.Context(), regions, Options{})) {
		t.Error("two runs differ")
	}
}

func TestACancelledIntervalIsRefused(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	regions := generate(t, synth.Options{Buses: 300, Regions: 6}).Base()
	out := new(Pool).Interval(ctx, regions, Options{Progress: func(int, model.Residuals) { cancel() }})
	if !errors.Is(out.Refusal, context.Canceled) || out.Rounds != 1 {
		t.Errorf("got %v after %d rounds", out.Refusal, out.Rounds)
	}
}
