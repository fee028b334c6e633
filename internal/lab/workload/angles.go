package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// roundingDeg is by how much an angle may pass its limit unremarked.
const roundingDeg = 1e-3

// An AngleBreach is a branch whose ends are further apart in angle, in one
// interval's dispatch, than the case's ANGMIN or ANGMAX allows.
type AngleBreach struct {
	Interval, Branch   int
	AngleDeg, LimitDeg float64
}

// ExcessDeg is how far the angle is past its limit.
func (b AngleBreach) ExcessDeg() float64 { return math.Abs(b.AngleDeg - b.LimitDeg) }

// AngleBreaches runs a power flow on each dispatch in a result folder. The
// optimisation leaves angle limits out. Where its answer keeps them anyway, that
// is the optimum with them too; where not, the user must be told.
func (w *Workload) AngleBreaches(resultDir string) (breaches []AngleBreach, err error) {
	if !w.Case.HasAngleLimits() {
		return nil, nil
	}
	held, flow := w.Base(), powerFlow{index: map[int]int{}}
	for i, b := range w.Case.Buses {
		flow.index[b.ID] = i
	}
	for n := 1; n <= w.Scenario.Intervals; n++ {
		d, err := readInjections(filepath.Join(resultDir, dispatchesDir, fmt.Sprint(n, ".json")))
		if errors.Is(err, fs.ErrNotExist) { // the interval was refused
			continue
		} else if err != nil {
			return nil, err
		}
		for i, r := range w.Regions(n) {
			if !slices.Contains(d.Absent, r.ID) {
				held[i] = r
			}
		}
		branches := branchesInService(held)
		angles, err := flow.angles(held, branches, d)
		if err != nil {
			return nil, err
		}
		for _, b := range branches {
			row := w.Case.Branch(b.ID)
			deg := angles.Between(flow.index[b.From], flow.index[b.To]) * (180 / math.Pi)
			if limit := min(max(deg, row.AngleMinDeg), row.AngleMaxDeg); row.HasAngleLimit() && math.Abs(deg-limit) > roundingDeg {
				breaches = append(breaches, AngleBreach{n, b.ID, deg, limit})
			}
		}
	}
	return breaches, nil
}

// injections are the parts of a dispatch that flows follow from.
type injections struct {
	Absent     []int
	Generators []struct {
		Gen int
		MW  float64
	}
	Violations []struct {
		Kind string
		Bus  int
		MW   float64
	}
}

func readInjections(path string) (*injections, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d := new(injections)
	if err := json.Unmarshal(data, d); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// branchesInService lists each once. A tie is in service if both its ends say so.
func branchesInService(regions []*grid.Region) (branches []grid.Branch) {
	closedEnds := map[int]int{}
	for _, r := range regions {
		for _, l := range r.Lines {
			if l.InService {
				branches = append(branches, l)
			}
		}
		for _, t := range r.Ties {
			if !t.InService {
				continue
			}
			if closedEnds[t.ID]++; closedEnds[t.ID] == 2 {
				branches = append(branches, t.Branch)
			}
		}
	}
	return branches
}

// A powerFlow keeps its factor for as long as the branches stay the same.
type powerFlow struct {
	index    map[int]int // by bus number
	branches []grid.Branch
	factor   *sparse.Factor
}

func (f *powerFlow) angles(regions []*grid.Region, branches []grid.Branch, d *injections) (x sparse.Vector, err error) {
	x = sparse.NewVector(make([]float64, len(f.index)), true)
	outputMW := map[int]float64{}
	for _, g := range d.Generators {
		outputMW[g.Gen] = g.MW
	}
	for _, v := range d.Violations {
		switch v.Kind {
		case "shortage":
			x.Coarse[f.index[v.Bus]] += v.MW
		case "surplus":
			x.Coarse[f.index[v.Bus]] -= v.MW
		}
	}
	for _, r := range regions {
		for _, b := range r.Buses {
			x.Coarse[f.index[b.ID]] -= b.LoadMW + b.ShuntMW
		}
		for _, g := range r.Gens {
			x.Coarse[f.index[g.Bus]] += outputMW[g.ID]
		}
	}
	edges := make([]sparse.Edge, len(branches))
	for i, b := range branches {
		edges[i] = sparse.Edge{From: f.index[b.From], To: f.index[b.To], Weight: b.MWPerRad}
		x.Move(edges[i].From, edges[i].To, b.ShiftMW, 1)
	}
	if f.factor == nil || !slices.Equal(branches, f.branches) {
		if f.factor, err = sparse.Ground(edges, len(f.index)); err != nil {
			return x, err
		}
		f.branches = branches
	}
	x.Solve(f.factor, sparse.Vector{})
	return x, nil
}
