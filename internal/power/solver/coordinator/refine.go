package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// refine gives large factors all their digits: see contingency.WholeGrid.
func (w *whole) refine(pairs []contingency.Pair) {
	if !slices.ContainsFunc(pairs, contingency.Pair.NeedsWholeGrid) {
		return
	}
	if w.refined == nil {
		w.refined = w.solver.screener.WholeGrid(w.allLines())
	}
	w.market.Meter.Add(int64(w.refined.Refine(pairs)), 1)
}

func (w *whole) allLines() (lines []grid.Branch) {
	for i, r := range w.regions {
		if r != nil {
			lines = append(lines, r.Region.Network.Lines...)
		} else if held := w.in[i].StandIn; held.Wiring != nil {
			lines = append(lines, held.Wiring.Lines...)
		}
	}
	return lines
}
