package admm

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/sparse"
)

// A region asks the coordinator to watch a line that is nearly full, so that it
// is known before it is overloaded. That costs the coordinator next to nothing.
const (
	watchLoading    = 0.9 // of the line's limit
	newLinesAtLeast = 20  // a round may add this many, or one for every 20 buses
)

// report sums a state's supply lines at the boundary, and records the state.
func (r *Region) report(s *state, eps float64) *Report {
	angles := r.injections(s, func(_ *unit, s supply) float64 { return s.scheduled(0) })
	report := &Report{BaseMW: r.interior.spread(angles, nil), Eps: eps}
	for _, w := range r.watch {
		report.BaseMW = append(report.BaseMW, r.interior.flowMW(w.line, angles))
		report.Watched = append(report.Watched, w.limit)
	}
	slopes := make([]float64, len(r.idle))
	for i := range r.units {
		if r.units[i].movable() {
			slopes[r.units[i].bus] += s.supplies[i].slope
			report.Movable++
		}
	}
	factor := make(triangle, len(report.BaseMW))
	for bus, slope := range slopes {
		if slope > 0 {
			factor.add(r.footprint(bus, math.Sqrt(slope)))
		}
	}
	for _, row := range factor {
		if row != nil {
			report.Slopes = append(report.Slopes, row)
		}
	}
	if s.slice != nil { // so far the base is the supply at the anchor; a report's is at no price
		x := make([]float64, len(report.BaseMW))
		offered(x[:0], s.slice.Prices, s.slice.LineShadows)
		addScaled(report.BaseMW, -1, (&Report{BaseMW: make([]float64, len(x)), Slopes: report.Slopes}).at(x, nil))
	}
	s.report, r.states = report, append(r.states, s)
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

// at evaluates the model at those prices, reusing the memory of mw.
func (r *Report) at(x, mw []float64) []float64 {
	mw = append(mw[:0], r.BaseMW...)
	for _, v := range r.Slopes {
		skip := len(x) - len(v)
		addScaled(mw[skip:], dot(v, x[skip:]), v)
	}
	return mw
}

// footprint is what an injection at a bus adds to each entry of a report.
func (r *Region) footprint(bus int, mw float64) []float64 {
	boundary := len(r.interior.equivalent.Buses)
	v := make([]float64, boundary+len(r.watch))
	for _, t := range r.interior.sharesOf(bus) {
		v[t.Bus] = mw * t.MWPerRad
	}
	for i, w := range r.watch {
		v[boundary+i] = mw * w.sensitivity[bus]
	}
	return v
}

func (r *Region) startWatching(l int) {
	line := r.interior.lines[l]
	limit := Limit{line.ID, -line.LimitMW, line.LimitMW, r.interior.terms(l)}
	r.watch = append(r.watch, watched{l, limit, r.interior.sensitivity(l)})
}

// inspectLines starts watching the most loaded lines at the scheduled angles,
// and returns the worst breach of a limit.
func (r *Region) inspectLines(angles []float64, slice *Slice) (worstMW float64) {
	n := r.interior
	shadows, isWatched := make([]float64, len(n.lines)), make([]bool, len(n.lines))
	for i, w := range r.watch {
		if isWatched[w.line] = true; i < len(slice.LineShadows) {
			shadows[w.line] = slice.LineShadows[i]
		}
	}
	loading := func(l int) float64 { return math.Abs(n.flowMW(l, angles)) / boundMW(n.lines[l].LimitMW, slice.SlackMW) }
	var loaded []int
	for l, line := range n.lines {
		bound := boundMW(line.LimitMW, slice.SlackMW)
		worstMW = max(worstMW, breachMW(n.flowMW(l, angles), -bound, bound, shadows[l]))
		if !isWatched[l] && loading(l) > watchLoading {
			loaded = append(loaded, l)
		}
	}
	slices.SortStableFunc(loaded, func(a, b int) int { return cmp.Compare(loading(b), loading(a)) })
	room := min(max(newLinesAtLeast, len(n.buses)/20), maxWatched-len(r.watch))
	for _, l := range loaded[:min(room, len(loaded))] {
		r.startWatching(l)
	}
	return worstMW
}

// reach finds the most that the region could earn at a state's prices: each
// generator runs flat out where the price is positive, and least where not.
func (r *Region) reach(s *state, prices []float64) *Reach {
	n := r.interior
	reach := &Reach{Prices: offered(nil, s.slice.Prices, s.slice.LineShadows)}
	for i, shadow := range s.slice.LineShadows {
		reach.PerH -= shadow * n.lines[r.watch[i].line].ShiftMW
	}
	for bus, mw := range r.idle {
		reach.PerH += prices[bus] * mw
	}
	for i, u := range r.units {
		best := max(prices[u.bus]*u.MinMW, prices[u.bus]*u.MaxMW)
		reach.PerH += best
		reach.SparePerH += best - prices[u.bus]*s.supplies[i].mw
	}
	piece, first := sparse.Pieces(n.equivalent.Links, len(n.equivalent.Buses))
	exports := func(outputMW func(*unit, supply) float64) []float64 {
		sums := make([]float64, len(first))
		for i, mw := range n.spread(r.injections(s, outputMW), nil) {
			sums[piece[i]] += mw
		}
		return sums
	}
	reach.LeastMW = exports(func(u *unit, _ supply) float64 { return u.MinMW })
	reach.MostMW = exports(func(u *unit, _ supply) float64 { return u.MaxMW })
	return reach
}
