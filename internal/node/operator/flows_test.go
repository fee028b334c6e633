package operator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
)

func TestARegionsFlowsAreThoseOfTheWholeGrid(t *testing.T) {
	p := pooltest.Congested()
	p.Regions[3].Buses[2].LoadMW, p.Regions[0].Lines[2].ShiftMW, p.Regions[1].Lines[0].InService = 3000, 15, false
	run := p.Open().Finish()
	final := run.Final()
	o, whole := run.Outcome(final), gridtest.NewDispatch()
	for i, part := range o.Parts {
		p.Regions[i] = p.Data(i)
		for _, g := range part.Outputs.Gens {
			whole.MW[g.Gen] = g.MW
		}
		for _, v := range part.Outputs.Shortages {
			whole.Shortage[v.Bus] = v.MW
		}
	}
	wantMW := whole.Flows(p.Regions)
	for i, data := range p.Regions {
		decided, f := &message.Decision{Latest: o, Part: &o.Parts[i]}, message.FinalsOf(final, p.Pool.Current())(i)
		check := func(branch int, mw *float64) {
			if mw == nil || math.Abs(*mw-wantMW[branch]) > 0.01 {
				t.Errorf("region %d does not give branch %d its %v MW", data.ID, branch, wantMW[branch])
			}
		}
		for _, line := range lineDetails(data.Lines, &State{LineFlowsMW: func() map[int]float64 { return LineFlowsMW(data, decided, f) }}) {
			check(line.ID, line.FlowMW)
		}
		for _, tie := range data.Ties {
			check(tie.ID, tieDetail(tie, bordersOf(f)[data.ID], bordersOf(f)[tie.Neighbour]).FlowMW)
		}
		f = pooltest.Copy(f)
		bordersOf(f)[data.ID].Angles[0] += 0.1
		if LineFlowsMW(data, decided, f) != nil || LineFlowsMW(data, decided, nil) != nil || LineFlowsMW(nil, decided, f) != nil {
			t.Errorf("region %d shows flows that the dispatch does not cover", data.ID)
		}
	}
	if len(whole.Shortage) == 0 {
		t.Error("the test has no shortage")
	}
}
