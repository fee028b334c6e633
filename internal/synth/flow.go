package synth

import (
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
)

type powerFlow struct{ c *grid.Case }

func newPowerFlow(c *grid.Case) (*powerFlow, error) { return &powerFlow{c}, nil }
func (f *powerFlow) run(m *moment, mw []float64) []float64 {
	r := f.c.Split(nil)
	for i := range r[0].Buses {
		r[0].Buses[i].LoadMW = m.loadMW[i]
	}
	p := map[int]float64{}
	for i, v := range mw {
		p[i+1] = v
	}
	out := make([]float64, len(f.c.Branches))
	for id, v := range gridtest.Flows(r, p) {
		out[id-1] = v
	}
	return out
}
