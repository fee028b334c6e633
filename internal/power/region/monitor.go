package region

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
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

// A monitoredLine is never modified, so states share it.
type monitoredLine struct {
	line  int
	limit model.Limit
	ptdf  []float64
}

func (r *Region) newMonitoredLine(l int) *monitoredLine {
	line := r.Network.Lines[l]
	limitMW := cmp.Or(line.LimitMW, model.MaxUnitMW) // a sum may need a line that has no rating
	return &monitoredLine{l, model.Limit{Branch: line.ID, LowMW: -limitMW, HighMW: limitMW, Terms: r.Network.Terms(l)}, r.Network.PTDF(l)}
}

// inspectLines returns the worst breach of a limit at the angles that a slice scheduled
// on a state, and each line's shadow price and loading.
func (r *Region) inspectLines(from *state, slice *model.Slice, angles sparse.Vector) (worstMW float64, shadows, loading []float64) {
	n := r.Network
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

// setMonitored gives a state its lines, and picks theirs from all lines' shadow prices.
func (s *state) setMonitored(monitored []*monitoredLine, shadows []float64) {
	s.monitored = monitored
	for _, w := range monitored {
		s.shadows = append(s.shadows, shadows[w.line])
	}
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
		case r.isPinned(l), shadows[l] != 0, len(monitored) == model.MaxMonitored:
		case len(newest) == model.MaxMonitored && loading[l] < 1:
		case len(newest) > manyMonitored && loading[l] < releaseLoading && !r.released[l]:
			r.released[l] = true
		default:
			monitored = append(monitored, w)
		}
	}
	return monitored
}

// startMonitoring adds the most loaded of the other lines.
func (r *Region) startMonitoring(monitored []*monitoredLine, loading []float64) []*monitoredLine {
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
	room := min(max(newLinesAtLeast, len(r.Network.Buses)/20), model.MaxMonitored-len(monitored))
	for _, l := range loaded[:min(room, len(loaded))] {
		monitored = append(monitored, r.newMonitoredLine(l))
	}
	return monitored
}
