package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
)

// The witness's screener still has the views of its last check, and would vouch for the pairs by those.
func TestAWitnessDoubtsARoundWhoseInputsItCannotScreen(t *testing.T) {
	data := throughFlow(5, 4, 600)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4}}
	}
	p := newTestPool()
	iv := p.solve(t, data)
	in, u := slices.Clone(iv.inputs[0]), iv.updates[0]
	if got := p.witness.Check(in, u); got != check.Follows {
		t.Fatalf("the honest round is %v", got)
	}
	in[1].Report = new(*in[1].Report)
	in[1].Report.Note = nil
	if got := p.witness.Check(in, u); got != check.Doubtful {
		t.Errorf("without a region's note it is %v", got)
	}
}
