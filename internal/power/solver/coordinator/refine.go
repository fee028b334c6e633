package coordinator

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// refined has the digits that a pair with a large factor needs: see contingency.WholeGrid. It is empty until the central solve meets one.
type refined struct {
	grid         *contingency.WholeGrid
	roundedOffMW map[int]float64 // by held line
}

// refine gives large factors all their digits.
func (w *whole) refine(pairs []contingency.Pair) {
	if !slices.ContainsFunc(pairs, contingency.Pair.NeedsWholeGrid) {
		return
	}
	if w.refined.grid == nil {
		w.refined = w.newRefined()
	}
	w.market.Meter.Add(int64(w.refined.grid.Refine(pairs)), 1)
}

func (w *whole) newRefined() refined {
	var lines []grid.Branch
	roundedOffMW := map[int]float64{}
	for i, r := range w.regions {
		if r != nil {
			lines = append(lines, r.Region.Network.Lines...)
		} else if held := w.in[i].StandIn; held.Wiring != nil {
			lines = append(lines, held.Wiring.Lines...)
			maps.Copy(roundedOffMW, interior.RoundedOffMW(held))
		}
	}
	return refined{w.solver.screener.WholeGrid(lines), roundedOffMW}
}

// restMW is what a part's flow has beyond that of its line limit, if its weight makes that count.
func (r refined) restMW(part model.Part) float64 {
	if math.Abs(part.Weight) <= contingency.MostHeldFactor {
		return 0
	}
	return r.roundedOffMW[part.Branch]
}
