package solve

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
)

type collector []*Dispatch

func (*collector) Round(int, int, model.Residuals) {}

func (c *collector) Interval(_ workload.IntervalReport, d *Dispatch) { *c = append(*c, d) }

func TestASyntheticMarketEntersAndLeavesScarcityWithinItsRamps(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := generate(t, synth.Options{Buses: 400, Regions: 8, Intervals: 12, Seed: 1, Market: true}).Write(dir); err != nil {
		t.Fatal(err)
	}
	w, err := workload.Load(dir, workload.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var dispatches collector
	if err := Run(t.Context(), w, t.TempDir(), &dispatches); err != nil || slices.Contains(dispatches, nil) {
		t.Fatalf("an interval was refused, or %v", err)
	}
	var scarce []bool
	var inForceMW map[int]float64
	for _, d := range dispatches {
		mw, sums := d.OutputsMW(), map[string]float64{}
		for _, v := range d.Violations {
			if v.Contingency != 0 {
				v.Kind = "after an outage"
			}
			sums[v.Kind] += v.MW
		}
		gapMW := d.LoadMW - sums["shortage"] + sums["surplus"]
		for _, r := range w.Regions(d.Interval) {
			for _, g := range r.Under(w.Market, inForceMW).Gens {
				if gapMW -= mw[g.ID]; mw[g.ID] < g.MinMW-1e-3 || mw[g.ID] > g.MaxMW+1e-3 || len(g.Curve) != 20 {
					t.Errorf("interval %d has %g MW from %+v", d.Interval, mw[g.ID], g)
				}
			}
		}
		if penalty := 5000*sums["shortage"] + 1000*sums["surplus"] + 7000*sums["overload"] + 2000*sums["after an outage"]; math.Abs(gapMW) > 0.01 || math.Abs(penalty-d.PenaltyPerH) > 0.01 {
			t.Errorf("interval %d is %g MW out of balance, with a penalty of %g for %v", d.Interval, gapMW, d.PenaltyPerH, sums)
		}
		scarce, inForceMW = append(scarce, sums["shortage"] > 0), mw
	}
	if !slices.ContainsFunc(dispatches[0].Constraints, func(c Constraint) bool { return c.Contingency != 0 }) {
		t.Error("no pair binds in the first interval")
	}
	if scarce[0] || !scarce[6] || scarce[11] {
		t.Errorf("load went unserved in these intervals: %v", scarce)
	}
}
