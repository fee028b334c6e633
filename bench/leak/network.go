package main

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A network is what the attacker knows of a region's lines.
type network struct {
	data   *grid.Region
	shares [][]float64 // by generator: how one MW of it divides among the boundary buses
	angles [][]float64 // by generator: the angles that it makes while the boundary's are zero
	bus    map[int]int // indices, by ID
}

func newNetwork(data *grid.Region, e *model.Equivalent) *network {
	n, keep := &network{data: data, bus: map[int]int{}}, make([]bool, len(data.Buses))
	for i, b := range data.Buses {
		n.bus[b.ID], keep[i] = i, slices.Contains(e.Buses, b.ID)
	}
	var edges []sparse.Edge
	for _, l := range data.Lines {
		if l.InService {
			edges = append(edges, sparse.Edge{From: n.bus[l.From], To: n.bus[l.To], Weight: l.MWPerRad})
		}
	}
	factor, _ := sparse.Shrink(edges, keep, sparse.MaxWork) // the region has done the same
	for _, g := range data.Gens {
		x := sparse.NewVector(make([]float64, len(keep)), false)
		x.Coarse[n.bus[g.Bus]] = 1
		n.shares, n.angles = append(n.shares, x.Solve(factor, sparse.Vector{}).Coarse), append(n.angles, x.Coarse)
	}
	return n
}

// footprints returns what one MW of each generator adds to each entry of a report's base.
func (n *network) footprints(watched []model.Limit) (footprints [][]float64) {
	for _, shares := range n.shares {
		footprints = append(footprints, slices.Clone(shares))
	}
	for _, w := range watched {
		l := n.data.Lines[slices.IndexFunc(n.data.Lines, func(l grid.Branch) bool { return l.ID == w.Branch })]
		for gen, angles := range n.angles {
			footprints[gen] = append(footprints[gen], l.MWPerRad*(angles[n.bus[l.From]]-angles[n.bus[l.To]]))
		}
	}
	return footprints
}

// determine solves linear equations, each of which ends with its right-hand side. An
// unknown that they leave open is NaN. This is Gauss-Jordan elimination.
func determine(equations [][]float64) []float64 {
	const negligible = 1e-9
	unknowns, rank := len(equations[0])-1, 0
	pivots := make([][]float64, unknowns)
	for j := range unknowns {
		if rank == len(equations) {
			break
		}
		for i := rank; i < len(equations); i++ {
			if math.Abs(equations[i][j]) > math.Abs(equations[rank][j]) {
				equations[rank], equations[i] = equations[i], equations[rank]
			}
		}
		pivot := equations[rank]
		if math.Abs(pivot[j]) < negligible {
			continue
		}
		for i, e := range equations {
			if i != rank && e[j] != 0 {
				dense.AddScaled(e, -e[j]/pivot[j], pivot)
			}
		}
		pivots[j], rank = pivot, rank+1
	}
	values := slices.Repeat([]float64{math.NaN()}, unknowns)
	for j, e := range pivots {
		alone := e != nil
		for k := 0; alone && k < unknowns; k++ {
			alone = k == j || math.Abs(e[k]) < 1e-6*math.Abs(e[j])
		}
		if alone {
			values[j] = e[unknowns] / e[j]
		}
	}
	return values
}
