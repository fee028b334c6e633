package region

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// report sums a state's supply lines at the boundary.
func (r *Region) report(s *state, slopeScale float64) *model.Report {
	report := r.flatReport(s, slopeScale)
	slopes := make([]float64, len(r.IdleMW))
	for i := range r.Units {
		if r.Units[i].Movable() {
			slopes[r.Units[i].BusIndex] += s.supplies[i].slope
		}
	}
	report.Slopes = triangulate(weightedShiftFactors(r.Network, slopes, s.monitored))
	if r.shortens(report.Slopes) {
		for _, row := range report.Slopes {
			model.Shorten(row)
		}
	}
	if s.slice != nil { // so far the base is the supply at the anchor; a report's is at no price
		x := model.Offered(nil, s.slice.Prices, s.shadows)
		dense.AddScaled(report.BaseMW, -1, (&model.Report{BaseMW: make([]float64, len(x)), Slopes: report.Slopes}).At(x, nil, nil))
	}
	return report
}

// shortens reports whether some slopes are many, and only lead to bids. A few are not worth any loss of digits.
func (r *Region) shortens(slopes [][]float64) bool {
	const many = 4096
	return r.method.Bids && len(slopes) > 0 && len(slopes)*len(slopes[0]) >= many
}

// flatReport is a report without its slopes, which grow with the square of the boundary buses.
func (r *Region) flatReport(s *state, slopeScale float64) *model.Report {
	return r.base(r.injections(s, func(_ *interior.Unit, s supply) float64 { return s.scheduled(0) }), s.monitored, slopeScale)
}

// base returns the report of a region that makes some injections, whatever the prices. It
// turns those into angles.
func (r *Region) base(injections sparse.Vector, monitored []*monitoredLine, slopeScale float64) *model.Report {
	report := &model.Report{BaseMW: r.Network.Spread(injections, sparse.Vector{}), Ratings: r.ratings, SlopeScale: slopeScale}
	report.Exports = r.statedExports()
	for _, w := range monitored {
		report.BaseMW = append(report.BaseMW, r.Network.FlowMW(w.line, injections))
		report.Monitored = append(report.Monitored, w.limit)
	}
	r.stateLosses(report, injections, monitored)
	for i := range r.Units {
		if r.Units[i].Movable() && r.Units[i].Kind == interior.Generator {
			report.Movable++
		}
		report.Huge = report.Huge || r.Units[i].Kind != interior.Generator && math.Abs(r.Units[i].OffsetMW) > model.HugeMW
	}
	return report
}

// weightedShiftFactors returns a column for each entry of a report. It says what each bus
// that has a slope adds to that entry, if it injects the slope's square root.
func weightedShiftFactors(n *interior.Network, slopes []float64, monitored []*monitoredLine) [][]float64 {
	var buses []int
	var roots []float64
	for bus, slope := range slopes {
		if slope > 0 {
			buses, roots = append(buses, bus), append(roots, math.Sqrt(slope))
		}
	}
	boundary := len(n.Equivalent.Buses)
	columns := make([][]float64, boundary+len(monitored))
	cells := make([]float64, len(columns)*len(buses))
	for j := range columns {
		columns[j] = cells[j*len(buses):][:len(buses)]
	}
	for k, factors := range n.ShiftFactors(buses, linesOf(monitored)) {
		for j, factor := range factors {
			columns[j][k] = roots[k] * factor
		}
	}
	return columns
}

// support finds the most that the region could earn at a state's prices: each
// generator runs flat out where the price is positive, and least where not.
func (r *Region) support(s *state, prices []float64) *model.Support {
	n := r.Network
	support := &model.Support{Prices: model.Offered(nil, s.slice.Prices, s.shadows)}
	for i, shadow := range s.shadows {
		support.PerH -= shadow * n.Lines[s.monitored[i].line].ShiftMW
	}
	for bus, mw := range r.IdleMW {
		support.PerH += prices[bus] * mw
	}
	for i, u := range r.Units {
		best := max(prices[u.BusIndex]*u.MinMW, prices[u.BusIndex]*u.MaxMW)
		support.PerH += best
		support.SparePerH += best - prices[u.BusIndex]*s.supplies[i].mw
	}
	r.supportAwards(support, s, prices)
	return support
}
