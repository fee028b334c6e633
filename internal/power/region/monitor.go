package region

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region asks the coordinator to monitor a line that is nearly full, so that it
// is known before it is overloaded. A few lines cost next to nothing, but a
// report grows with the square of their number, so a region that has many lets
// go of those that have emptied.
const (
	monitorLoading  = 0.9 // of the line's limit
	newLinesAtLeast = 20  // a round may add this many, or one for every 20 buses
	manyMonitored   = 150
	releaseLoading  = 0.75
)

func newMonitoredLine(n *interior.Network, l int) *monitoredLine {
	line := n.Lines[l]
	limitMW := cmp.Or(line.LimitMW, model.MaxUnitMW) // a sum may need a line that has no rating
	return &monitoredLine{l, model.Limit{Branch: line.ID, LowMW: -limitMW, HighMW: limitMW, Terms: n.Terms(l)}}
}

func linesOf(monitored []*monitoredLine) (lines []int) {
	for _, w := range monitored {
		lines = append(lines, w.line)
	}
	return lines
}

// inspectLines returns the worst breach of a limit at the angles that a slice scheduled
// on a state, and each line's shadow price and loading.
func inspectLines(n *interior.Network, from *state, slice *model.Slice, angles sparse.Vector) (worstMW float64, shadows, loading []float64) {
	shadows, loading = make([]float64, len(n.Lines)), make([]float64, len(n.Lines))
	for i, w := range from.monitored {
		shadows[w.line] = slice.LineShadows[i]
	}
	rounding := 1.0 // absurd flows leave no digits for a watt
	for l, line := range n.Lines {
		flow, priced := n.FlowMW(l, angles), slice.Rating(line.ID)
		mw := check.RatingBreachMW(&slice.Pricing, line.ID, flow, line.LimitMW, slice.RelaxationMW) * model.BreachWeight(flow, priced.Shadow, slice.LineCap)
		worstMW, loading[l] = max(worstMW, mw), math.Abs(flow)/model.BoundMW(line.LimitMW, priced.OverMW)
		rounding = min(max(rounding, math.Abs(flow)/1e5), 100)
	}
	return worstMW / rounding, shadows, loading
}

// keepMonitoring returns the pinned lines, those that have a shadow price, and then those of the
// newest state, which may know more than the one answered. A line is let go only
// once, so that it cannot come and go for ever, unless there is no room.
func (r *Region) keepMonitoring(from *state, shadows, loading []float64) (monitored []*monitoredLine) {
	monitored = r.pinned
	for _, w := range from.monitored[len(r.pinned):] {
		if shadows[w.line] != 0 {
			monitored = append(monitored, w)
		}
	}
	newest := r.states[len(r.states)-1].monitored
	for _, w := range newest {
		switch l := w.line; {
		case isPinned(r.pinned, l), shadows[l] != 0, len(monitored) >= model.MaxMonitored:
		case len(newest) >= model.MaxMonitored && loading[l] < 1:
		case len(newest) > manyMonitored && loading[l] < releaseLoading && !r.released[l]:
			r.released[l] = true
		default:
			monitored = append(monitored, w)
		}
	}
	return monitored
}

// startMonitoring adds the most loaded of the other lines.
func startMonitoring(n *interior.Network, monitored []*monitoredLine, loading []float64) []*monitoredLine {
	known := make([]bool, len(loading))
	for _, w := range monitored {
		known[w.line] = true
	}
	var loaded []int
	for l := range loading {
		if !known[l] && loading[l] > monitorLoading {
			loaded = append(loaded, l)
		}
	}
	slices.SortStableFunc(loaded, func(a, b int) int { return cmp.Compare(loading[b], loading[a]) })
	room := min(max(newLinesAtLeast, len(n.Buses)/20), model.MaxPlacedLines-len(monitored))
	for _, l := range loaded[:min(room, len(loaded))] {
		monitored = append(monitored, newMonitoredLine(n, l))
	}
	return monitored
}

// pin returns the lines that the region monitors in every report of an interval, and before all others.
func (r *Region) pin() (pinned []*monitoredLine) {
	for _, id := range r.ratings.Lines(r.Data.Ties) {
		l, _ := r.Network.Line(id)
		pinned = append(pinned, newMonitoredLine(r.Network, l))
	}
	return slices.Clip(pinned) // each state appends to it
}

func isPinned(pinned []*monitoredLine, line int) bool {
	_, found := slices.BinarySearchFunc(pinned, line, func(w *monitoredLine, line int) int { return w.line - line })
	return found
}

// scheduledFlowsMW returns the flows of the pinned lines, by ID, as a state's slice scheduled them.
func scheduledFlowsMW(pinned []*monitoredLine, s *state) map[int]float64 {
	flowsMW, localMW := make(map[int]float64, len(pinned)), s.promisedMW[len(s.slice.Angles):]
	for i, w := range pinned {
		flowsMW[w.limit.Branch] = localMW[i] + contingency.FlowAt(w.limit.Terms, s.slice.WideAngles())
	}
	return flowsMW
}

// alsoMonitor adds at most so many of some lines.
func alsoMonitor(n *interior.Network, monitored []*monitoredLine, branches []int, most int) []*monitoredLine {
	known := make([]bool, len(n.Lines))
	for _, w := range monitored {
		known[w.line] = true
	}
	most = min(len(monitored)+most, model.MaxPlacedLines)
	for _, id := range branches {
		if l, ok := n.Line(id); ok && !known[l] && len(monitored) < most {
			known[l], monitored = true, append(monitored, newMonitoredLine(n, l))
		}
	}
	return monitored
}

// joinMonitored returns the first list, followed by what only the second has.
func joinMonitored(first, second []*monitoredLine) []*monitoredLine {
	joined, known := slices.Clone(first), map[int]bool{}
	for _, w := range first {
		known[w.line] = true
	}
	for _, w := range second {
		if !known[w.line] && len(joined) < model.MaxPlacedLines {
			joined = append(joined, w)
		}
	}
	return joined
}
