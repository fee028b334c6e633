package synth

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/workload"
)

func mustBuild(t testing.TB, opts Options) *builder {
	t.Helper()
	b, err := build(opts)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func byID(mw []float64) map[int]float64 {
	out := map[int]float64{}
	for i, v := range mw {
		out[i+1] = v
	}
	return out
}

// The check is of the files as read back, and by another power flow than ours.
func TestEveryIntervalIsFeasibleAsWritten(t *testing.T) {
	sizes := []Options{{Buses: 600, Regions: 300, Intervals: 12}, {Buses: 400, Regions: 9, Intervals: 300}}
	for seed := range 30 {
		sizes = append(sizes, Options{Buses: 10 + 3*seed, Regions: 1 + seed%5, Intervals: 60, Seed: int64(seed)})
	}
	for _, opts := range sizes {
		b, dir := mustBuild(t, opts), t.TempDir()
		if err := b.workload.Write(dir); err != nil {
			t.Fatal(err)
		}
		w, err := workload.Load(dir, workload.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if len(w.Case.Buses) != opts.Buses || len(w.Base()) != opts.Regions || w.Scenario.Intervals != opts.Intervals {
			t.Fatalf("%+v: got %d buses in %d regions", opts, len(w.Case.Buses), len(w.Base()))
		}
		for m := range b.moments {
			if err := gridtest.CheckFeasible(w.Regions(m.step+1), byID(m.proRata())); err != nil {
				t.Fatalf("%+v, interval %d: %v", opts, m.step+1, err)
			}
		}
	}
}

func TestOnlyTheSeedChangesTheWorkload(t *testing.T) {
	generate := func(seed int64) *workload.Workload {
		return mustBuild(t, Options{Buses: 1500, Regions: 30, Seed: seed}).workload
	}
	if first := generate(1); !reflect.DeepEqual(first, generate(1)) || reflect.DeepEqual(first.Case, generate(2).Case) {
		t.Error("the workload does not follow its seed")
	}
}

func TestWestmarkIsNotAnEasyGrid(t *testing.T) {
	b := mustBuild(t, Options{Intervals: 2, Seed: 1})
	var sizes []int
	for _, r := range b.workload.Base() {
		sizes = append(sizes, len(r.Buses))
	}
	if slices.Max(sizes) < 10*slices.Min(sizes) || len(b.Branches) < 12*len(b.Buses)/10 {
		t.Errorf("regions of %v buses, and %d branches", sizes, len(b.Branches))
	}
	for m := range b.moments {
		overloaded := map[bool]int{} // by whether the branch is a tie
		for id, mw := range gridtest.Flows(b.workload.Regions(m.step+1), byID(m.meritOrder())) {
			if row := b.Branches[id-1]; max(mw, -mw) > row.LimitMW {
				overloaded[b.region[row.From-1] != b.region[row.To-1]]++
			}
		}
		if overloaded[true] < 20 || overloaded[false] < 20 {
			t.Errorf("the merit order overloads only %d ties and %d lines", overloaded[true], overloaded[false])
		}
	}
}

func TestOneRegionCanBeLarge(t *testing.T) {
	for seed := range int64(4) {
		regions := mustBuild(t, Options{Buses: 3500, Regions: 40, Intervals: 1, LargeRegion: 750, Seed: seed}).workload.Base()
		if got := len(regions[0].Buses); len(regions) != 40 || got < 680 || got > 820 {
			t.Errorf("seed %d: the first of %d regions has %d buses", seed, len(regions), got)
		}
	}
}

func TestSwitchingsChangeOnlyTheOutagesAndSplitNothing(t *testing.T) {
	opts := Options{Buses: 200, Regions: 4, Intervals: 12, Market: true, Seed: 3}
	plain := mustBuild(t, opts)
	opts.Switchings = 5
	b, switched := mustBuild(t, opts), 0
	if !reflect.DeepEqual(b.Case, plain.Case) {
		t.Error("the case has changed")
	}
	for step, in := range b.changes {
		for _, o := range in.Outages {
			b.Branches[o.Branch-1].InService = o.InService
		}
		switched += min(1, len(in.Outages))
		if in.Outages = nil; !reflect.DeepEqual(in, plain.changes[step]) {
			t.Errorf("interval %d has other changes", step+1)
		}
		reached, out := map[int]bool{1: true}, 0
		for range b.Buses {
			out = 0
			for _, row := range b.Branches {
				if !row.InService {
					out++
				} else if reached[row.From] || reached[row.To] {
					reached[row.From], reached[row.To] = true, true
				}
			}
		}
		if len(reached) != opts.Buses || out != min(1, switched) {
			t.Errorf("interval %d: %d branches are out, and %d buses are joined", step+1, out, len(reached))
		}
	}
	if switched != opts.Switchings {
		t.Errorf("%d intervals switch", switched)
	}
}

func TestImpossibleSizesAreRefused(t *testing.T) {
	for _, opts := range []Options{{Buses: 3}, {Buses: 1e9}, {Buses: 30}, {Regions: -1}, {Intervals: -1}, {Intervals: 1e6}, {Replicas: -1},
		{LargeRegion: -1}, {LargeRegion: 9000}, {LargeRegion: 10, Regions: 1}, {Switchings: 1}, {Switchings: 11, Market: true}, {Switchings: -1, Market: true}} {
		if _, err := Generate(opts); err == nil {
			t.Errorf("%+v was accepted", opts)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, opts := range []Options{{Buses: 9000, Regions: 40, Intervals: 12}, {Buses: 9000, Regions: 40, Intervals: 1000},
		{Buses: 80000, Regions: 4000, Intervals: 12}} {
		b.Run(fmt.Sprintf("%d buses, %d intervals", opts.Buses, opts.Intervals), func(b *testing.B) {
			for b.Loop() {
				mustBuild(b, opts)
			}
		})
	}
}
