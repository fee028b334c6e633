package solve

import (
	"io"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
)

// A disclosure has a store's offer, but not its energy. The result that follows from it must pass all the same.
func TestStoresGetTheSameEnergiesFromACentralSolve(t *testing.T) {
	t.Parallel()
	w := generate(t, synth.Options{Buses: 100, Regions: 3, Intervals: 3, Seed: 1, Market: true, Reserves: true, Stores: 6})
	var runs [2]collector
	for i, trace := range []*Trace{nil, {Out: io.Discard, Central: true, Witness: true}} {
		if err := RunTraced(t.Context(), w, t.TempDir(), &runs[i], trace); err != nil || slices.Contains(runs[i], nil) {
			t.Fatalf("an interval was refused, or %v", err)
		}
	}
	moved := 0
	for i, g := range runs[0][2].Generators {
		if g.MWh == nil {
			continue
		}
		if central := runs[1][2].Generators[i].MWh; central == nil || math.Abs(*central-*g.MWh) > 1e-3 {
			t.Errorf("generator %d has %v MWh, but not after central solves", g.Gen, *g.MWh)
		}
		if *g.MWh != *runs[0][0].Generators[i].MWh {
			moved++
		}
	}
	if moved == 0 {
		t.Error("no store was used")
	}
}
