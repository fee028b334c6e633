package barrier

import (
	"errors"
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

func sent[T any, P wire.Pointer[T]](t *testing.T, v P) P {
	got := P(new(T))
	if err := wire.Decode(wire.Encode(v), got); err != nil {
		t.Fatal(err)
	}
	return got
}

// play runs one interval, in which the first region's answers are lag rounds late.
func play(t *testing.T, regions []*Region, data []*grid.Region, lag uint64) (gridtest.Dispatch, error) {
	in, used, ids := make([]Input, len(data)), make([]uint64, len(data)), make([]int, len(data))
	reports := make([][]*Report, len(data)) // by region and round
	for i, d := range data {
		e, report, err := regions[i].Open(d)
		if err != nil {
			t.Fatal(err)
		}
		ids[i], in[i], reports[i] = d.ID, Input{Region: d.ID, Equivalent: sent(t, e), Report: sent(t, report)}, []*Report{report}
	}
	solver, progress := NewSolver(), NewProgress(ids)
	for round := uint64(1); round < 200; round++ {
		u, err := solver.Solve(in)
		if err != nil {
			return gridtest.Dispatch{}, err
		}
		for i, r := range regions {
			report, err := r.Step(round, used[i], sent(t, &u.Slices[i]))
			if err != nil {
				t.Fatal(err)
			}
			if reports[i], used[i] = append(reports[i], report), round; i == 0 {
				used[i] -= min(lag, round)
			}
			in[i].Report = sent(t, reports[i][used[i]])
			progress.Heard(ids[i], used[i], in[i].Report)
		}
		if final, ok := progress.Converged(nil); ok {
			return dispatch(t, regions, final), nil
		}
	}
	return gridtest.Dispatch{}, errors.New("out of rounds")
}

func dispatch(t *testing.T, regions []*Region, round uint64) gridtest.Dispatch {
	d := gridtest.NewDispatch()
	for _, r := range regions {
		result, _, ok := r.Result(round)
		if !ok {
			t.Fatal("a region has no result for the round that converged")
		}
		r.Keep(round)
		o := sent(t, result).Outputs
		for _, g := range o.Gens {
			d.MW[g.Gen] = g.MW
		}
		for _, p := range o.Prices {
			d.LMP[p.Bus] = p.LMP
		}
		for _, c := range o.Constraints {
			d.Shadow[c.Branch] = c.Shadow
		}
	}
	return d
}

func newRegions(n int) (regions []*Region) {
	for range n {
		regions = append(regions, NewRegion())
	}
	return regions
}

func TestAwkwardGridsEndAtTheOptimumColdWarmAndLate(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			data, regions := gridtest.Random(seed, 60, 5).Regions(), newRegions(5)
			for _, lag := range []uint64{0, 0, 3} {
				d, err := play(t, regions, data, lag)
				if err == nil {
					err = gridtest.CheckOptimal(data, d)
				}
				if err != nil {
					t.Fatalf("lag %d: %v", lag, err)
				}
			}
		})
	}
}

func TestTooMuchLoadIsProvenInfeasible(t *testing.T) {
	data := gridtest.Random(1, 60, 5).Regions()
	data[0].Buses[0].LoadMW += 1e5
	_, err := play(t, newRegions(5), data, 0)
	if _, ok := errors.AsType[*Infeasible](err); !ok {
		t.Fatalf("got %v, want a proof of infeasibility", err)
	}
}
