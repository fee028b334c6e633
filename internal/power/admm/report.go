package admm

import (
	"math"

	"tieline.dev/tieline/internal/power/sparse"
)

// report sums a state's supply lines at the boundary.
func (r *Region) report(s *state, eps float64) *Report {
	angles := r.injections(s, func(_ *unit, s supply) float64 { return s.scheduled(0) })
	report := r.base(angles, s.watch, eps)
	slopes := make([]float64, len(r.idle))
	for i := range r.units {
		if r.units[i].movable() {
			slopes[r.units[i].bus] += s.supplies[i].slope
		}
	}
	report.Slopes = triangulate(r.footprints(slopes, s.watch))
	if s.slice != nil { // so far the base is the supply at the anchor; a report's is at no price
		x := offered(nil, s.slice.Prices, s.shadows)
		addScaled(report.BaseMW, -1, (&Report{BaseMW: make([]float64, len(x)), Slopes: report.Slopes}).at(x, nil, nil))
	}
	return report
}

// base returns the report of a region that makes some injections, whatever the prices. It
// turns those into angles.
func (r *Region) base(injections sparse.Vector, watch []*watched, eps float64) *Report {
	report := &Report{BaseMW: r.interior.spread(injections, sparse.Vector{}), Ratings: r.ratings, Eps: eps}
	report.Exports = r.statedExports()
	for _, w := range watch {
		report.BaseMW = append(report.BaseMW, r.interior.flowMW(w.line, injections))
		report.Watched = append(report.Watched, w.limit)
	}
	for i := range r.units {
		if r.units[i].movable() && r.units[i].kind == generator {
			report.Movable++
		}
		report.Huge = report.Huge || r.units[i].kind != generator && math.Abs(r.units[i].offsetMW) > hugeMW
	}
	return report
}

// offered appends to x the prices that a region's model is a function of.
func offered(x, prices, lineShadows []float64) []float64 {
	x = append(x, prices...)
	for _, shadow := range lineShadows {
		x = append(x, -shadow)
	}
	return x
}

// at evaluates the model at those prices, with so much taken of each bid. It reuses the
// memory of mw.
func (r *Report) at(x, takenMW, mw []float64) []float64 {
	mw = append(mw[:0], r.BaseMW...)
	for k, taken := range takenMW {
		if taken != 0 {
			addScaled(mw, taken, r.Bids.at(k).Footprint)
		}
	}
	for _, v := range r.Slopes {
		skip := len(x) - len(v)
		addScaled(mw[skip:], dot(v, x[skip:]), v)
	}
	return mw
}

// footprints returns a column for each entry of a report. It says what each bus
// that has a slope adds to that entry, if it injects the slope's square root.
func (r *Region) footprints(slopes []float64, watch []*watched) [][]float64 {
	var buses []int
	var roots []float64
	for bus, slope := range slopes {
		if slope > 0 {
			buses, roots = append(buses, bus), append(roots, math.Sqrt(slope))
		}
	}
	boundary := len(r.interior.equivalent.Buses)
	columns := make([][]float64, boundary+len(watch))
	cells := make([]float64, len(columns)*len(buses))
	for j := range columns {
		columns[j] = cells[j*len(buses):][:len(buses)]
	}
	for k, bus := range buses {
		for _, t := range r.interior.sharesOf(bus) {
			columns[t.Bus][k] = roots[k] * t.MWPerRad
		}
	}
	for i, w := range watch {
		for k, bus := range buses {
			columns[boundary+i][k] = roots[k] * w.sensitivity[bus]
		}
	}
	return columns
}

// reach finds the most that the region could earn at a state's prices: each
// generator runs flat out where the price is positive, and least where not.
func (r *Region) reach(s *state, prices []float64) *Reach {
	n := r.interior
	reach := &Reach{Prices: offered(nil, s.slice.Prices, s.shadows)}
	for i, shadow := range s.shadows {
		reach.PerH -= shadow * n.lines[s.watch[i].line].ShiftMW
	}
	for bus, mw := range r.idle {
		reach.PerH += prices[bus] * mw
	}
	for i, u := range r.units {
		best := max(prices[u.bus]*u.MinMW, prices[u.bus]*u.MaxMW)
		reach.PerH += best
		reach.SparePerH += best - prices[u.bus]*s.supplies[i].mw
	}
	return reach
}
