package synth

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A powerFlow finds the flows of many dispatches on one network.
type powerFlow struct {
	branches []grid.Branch
	factor   *sparse.Factor
}

func newPowerFlow(c *grid.Case) (_ *powerFlow, err error) {
	f := new(powerFlow)
	var edges []sparse.Edge
	for _, row := range c.Branches {
		b := row.Branch(c.BaseMVA)
		f.branches = append(f.branches, b)
		edges = append(edges, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: b.MWPerRad})
	}
	f.factor, err = sparse.Ground(edges, len(c.Buses))
	return f, err
}

// run returns each branch's flow, given outputs that balance the moment's loads.
func (f *powerFlow) run(m *moment, outputMW []float64) []float64 {
	x := make([]float64, len(m.loadMW))
	for i, mw := range m.loadMW {
		x[i] = -mw
	}
	for i, g := range m.gens {
		x[g.Bus-1] += outputMW[i]
	}
	for _, b := range f.branches {
		x[b.From-1] -= b.ShiftMW
		x[b.To-1] += b.ShiftMW
	}
	f.factor.Solve(x, nil) // x now holds the angles
	flowMW := make([]float64, len(f.branches))
	for i, b := range f.branches {
		flowMW[i] = b.MWPerRad*(x[b.From-1]-x[b.To-1]) + b.ShiftMW
	}
	return flowMW
}
