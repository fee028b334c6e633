package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
)

// A witness's own solve is not compared in the overloads, so it takes the audit to see that one is more than its pair's flow.
func TestAWitnessAuditsThePairsOfACentralSchedule(t *testing.T) {
	p := newTestPool().centrally()
	data := magnifyingRing(1, map[int]float64{8: 400})
	for _, r := range data {
		r.ContingencyPriceCap = 0.001
	}
	iv := p.solve(t, data)
	in, u, raised := iv.inputs[len(iv.inputs)-1], iv.updates[len(iv.updates)-1], 0
	for _, slice := range u.Slices {
		for i := range slice.Sums {
			if s := &slice.Sums[i]; s.Kind == model.PairSum && s.OverMW > 0 {
				s.OverMW, raised = s.OverMW+1, raised+1
			}
		}
	}
	witness := NewSolver(data[0].Penalties)
	witness.Contingencies = data[0].Contingencies
	if verdict := witness.Check(in, u); raised == 0 || verdict == check.Follows {
		t.Errorf("with %d overloads raised, the schedule %v", raised, verdict)
	}
}
