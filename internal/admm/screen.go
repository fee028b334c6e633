package admm

import (
	"slices"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/sparse"
)

// A Screen is shown a region's flows before each report, and names more lines to watch.
// breachMW keeps the region from settling. The slice is nil for an opening report, whose
// flows are a trial: the new loads, at the outputs and boundary angles last saved.
type Screen func(n Inside, flowsMW, boundaryAngles []float64, slice *Slice) (watch []int, breachMW float64)

// Inside is a region's own network. Lines go by their position among those in service.
type Inside struct{ n *interior }

// Equivalent is the same pointer while the network is unchanged.
func (in Inside) Equivalent() *Equivalent { return in.n.equivalent }

// Lines returns the lines in service.
func (in Inside) Lines() []grid.Branch { return in.n.lines }

// Terms returns the flow that each boundary angle drives through a line.
func (in Inside) Terms(l int) []Term { return in.n.terms(l) }

// Along returns each line's flow for 1 MW sent between line k's ends, while the boundary's angles are held.
func (in Inside) Along(k int) []float64 {
	n := in.n
	x := n.vector(make([]float64, len(n.buses)))
	x.Move(n.edges[k].From, n.edges[k].To, 1, -1)
	n.spread(x, sparse.Vector{})
	mw := make([]float64, len(n.lines))
	for l, e := range n.edges {
		mw[l] = e.Weight * x.Between(e.From, e.To)
	}
	return mw
}

func (n *interior) flowsMW(angles sparse.Vector) []float64 {
	mw := make([]float64, len(n.lines))
	for l := range mw {
		mw[l] = n.flowMW(l, angles)
	}
	return mw
}

// FlowsMW returns the flows of a result's published outputs, which must have passed CheckResult.
func (r *Region) FlowsMW(own *Result) []float64 {
	angles, listed := r.interior.vector(r.interior.withdrawals(r.data)), own.Outputs.injectedMW()
	for _, pieces := range bySource(r.units) {
		angles.Coarse[pieces[0].bus] += listed[pieces[0].source]
	}
	r.interior.spread(angles, own.Boundary.angles())
	return r.interior.flowsMW(angles)
}

// screen adds the lines that the screen and the slice ask for.
func (r *Region) screen(watch []*watched, angles sparse.Vector, slice *Slice) ([]*watched, float64) {
	if r.Screen == nil {
		return watch, 0
	}
	boundary := make([]float64, len(r.interior.factor.Kept))
	for i, bus := range r.interior.factor.Kept {
		boundary[i] = angles.Coarse[bus]
	}
	wanted, breachMW := r.Screen(Inside{r.interior}, r.interior.flowsMW(angles), boundary, slice)
	if slice != nil {
		wanted = append(wanted, slice.Watch...)
	}
	r.wanted = wanted
	return r.alsoWatch(watch, wanted), breachMW
}

func (r *Region) alsoWatch(watch []*watched, branches []int) []*watched {
	for _, id := range branches {
		if l, ok := r.interior.line(id); ok && len(watch) < maxWatched && !slices.ContainsFunc(watch, func(w *watched) bool { return w.line == l }) {
			watch = append(watch, r.newWatched(l))
		}
	}
	return watch
}

// Unwatch forgets which lines sums needed in the last interval. It serves to measure what remembering saves.
func (r *Region) Unwatch() {
	if r.kept != nil {
		r.kept.wanted = nil
	}
}

// trial screens an opening state.
func (r *Region) trial(s *state) {
	if r.Screen == nil {
		return
	}
	boundary, wanted := make([]float64, len(r.interior.equivalent.Buses)), []int(nil)
	if r.kept != nil {
		for i, id := range r.interior.equivalent.Buses {
			boundary[i] = r.kept.angles[id]
		}
		wanted = r.kept.wanted
	}
	angles := r.injections(s, func(_ *unit, s supply) float64 { return s.mw })
	r.interior.spread(angles, plain(boundary))
	s.watch, _ = r.screen(r.alsoWatch(s.watch, wanted), angles, nil)
}

// WatchedMW returns the flow that a slice schedules on each line that the report watches.
func (r *Report) WatchedMW(s *Slice) []float64 {
	mw := r.at(offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)[len(s.Prices):]
	for i, l := range r.Watched {
		mw[i] += flowOf(l.Terms, s.angles())
	}
	return mw
}
