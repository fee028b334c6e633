package region

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A report's base and the region's IdleMW leave out its losses, which each slice gives: see model/tangent.go.
// An ADMM report has no effects, so its rounds price the losses between boundary buses, and not those inside.

// stateLosses gives a report that has no entries yet those of its tangents, and its intakes. angles are those of its base.
func (r *Region) stateLosses(report *model.Report, angles sparse.Vector, monitored []*monitoredLine) {
	x := r.Network.Losses()
	if x == nil {
		return
	}
	sumsMW, _ := x.LinesMW(func(l int) float64 { return r.Network.FlowMW(l, angles) })
	for k, t := range x.Tangents().Pieces {
		report.Entries = append(report.Entries, model.Entry{EntryName: model.LossEntry(k), BaseMW: sumsMW[k] - t.WeightMW})
	}
	report.Intakes = x.Intakes(linesOf(monitored))
}

// lessLosses takes those of a slice from the buses' injections.
func (r *Region) lessLosses(injections sparse.Vector, slice *model.Slice) sparse.Vector {
	r.Network.Losses().Take(injections.Coarse, slice.Losses, model.PieceLosses.TakenMW)
	return injections
}

// charged takes from the buses' prices what their MW lose in the region's own lines, at a slice's price of energy.
func (r *Region) charged(prices []float64, slice *model.Slice) []float64 {
	return r.Network.Losses().Charge(prices, slice.Losses, model.PieceLosses.Energy)
}
