package synth

import (
	"errors"

	"tieline.dev/tieline/internal/power/grid"
)

// firstSwitching is the step of the first, which leaves one warm interval before it.
const firstSwitching = 2

// switchLines takes branches out at evenly spread intervals. Each is back when the next goes
// out, and none is a bridge, so the grid stays in one piece.
func (b *builder) switchLines(count int) error {
	if count == 0 {
		return nil
	}
	flow, err := newPowerFlow(&b.Case)
	if err != nil {
		return err
	}
	factors, out := make([]float64, len(b.Branches)), []int{}
	for _, k := range b.Perm(len(b.Branches)) {
		if len(out) < count && flow.outageFactors(k, len(b.Buses), factors) {
			out = append(out, b.Branches[k].ID)
		}
	}
	if len(out) < count {
		return errors.New("the grid has too few branches in loops for so many switchings")
	}
	for i, branch := range out {
		in := &b.changes[firstSwitching+i*(len(b.changes)-firstSwitching)/count]
		in.Outages = append(in.Outages, grid.Outage{Branch: branch})
		if i > 0 {
			in.Outages = append(in.Outages, grid.Outage{Branch: out[i-1], InService: true})
		}
	}
	return nil
}
