package region

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
)

// pin returns the lines that the region monitors in every report of an interval, and before all others.
func (r *Region) pin() (pinned []*monitoredLine) {
	for _, id := range r.ratings.Lines(r.Data.Ties) {
		l, _ := r.Network.Line(id)
		pinned = append(pinned, r.newMonitoredLine(l))
	}
	return slices.Clip(pinned) // each state appends to it
}

func (r *Region) isPinned(line int) bool {
	_, found := slices.BinarySearchFunc(r.pinned, line, func(w *monitoredLine, line int) int { return w.line - line })
	return found
}

// scheduledFlowsMW returns the flows of the pinned lines, by ID, as a state's slice scheduled them.
func (r *Region) scheduledFlowsMW(s *state) map[int]float64 {
	flowsMW, localMW := make(map[int]float64, len(r.pinned)), s.promisedMW[len(s.slice.Angles):]
	for i, w := range r.pinned {
		flowsMW[w.limit.Branch] = localMW[i] + contingency.FlowAt(w.limit.Terms, s.slice.WideAngles())
	}
	return flowsMW
}
