package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file is the part of a search that takes a region's lines, and the events which lose some of its branches and no unit.
// One solve of the region takes many events side by side, each at its own flows. That is so quick that no factor is
// kept, and so a switching elsewhere leaves nothing to work out again.

// atHome takes the events in which the region has a part, the strongest first.
func (s *search) atHome(events []*event) {
	if len(events) == 0 {
		return
	}
	s.findBoundaryAngles(events)
	batches := slices.Collect(slices.Chunk(events, len(dense.Lanes{})))
	batchNs := s.inside.paths.Factor().ProductsNs(1)
	// Each visit may raise a floor, which spares the later events. So only as many go at once as there are cores for.
	const atOnce = 16
	for some := range slices.Chunk(batches, atOnce) {
		s.visitSighted(dense.MapRuns(len(some), batchNs, func(from, to int) (found []sighted) {
			for _, batch := range some[from:to] {
				found = s.sweep(batch, found)
			}
			return found
		}))
	}
}

// findBoundaryAngles keeps the region's, for 1 MW put in at each bus at which some events put in anything.
func (x *exposure) findBoundaryAngles(events []*event) {
	s := x.skeleton
	if x.anglesFrom == nil {
		x.anglesFrom = map[int][][]float64{}
	}
	for _, e := range events {
		for i := range e.parts {
			j := e.parts[i].Index
			if x.anglesFrom[j] == nil {
				x.anglesFrom[j] = make([][]float64, len(s.ports[j]))
			}
			for _, t := range e.inflows[i] {
				if angles := &x.anglesFrom[j][s.port(j, t.Bus)]; *angles == nil {
					// It goes as a tie, since only those have terms at all of a region's ports.
					*angles = x.boundaryAngles(&branch{regionIndex: j, tie: true, mwPerRad: 1, terms: []Term{{t.Bus, 1}}})
				}
			}
		}
	}
}

// sweep adds to a list the pairs of some events, one for each lane, that may be over their floors.
func (s *search) sweep(events []*event, found []sighted) []sighted {
	in, t := s.inside, s.inside.layout()
	pushes, held, doubtsMW := s.sendingAll(events)
	var movedMW, unused dense.Lanes
	ones, doubtMW := dense.Lanes(slices.Repeat([]float64{1}, len(movedMW))), dense.Largest(doubtsMW[:])
	edges, through := in.paths.Edges(), s.throughKnots(pushes)
	t.tour.SweepPushes(pushes, held, func(row int, from, to *dense.Lanes) {
		l := t.lines[row]
		if sparse.Stiff(edges[l].Weight) || through == nil && math.IsInf(s.floorsMW[l], 1) {
			return
		}
		largestMW := dense.Apart(&movedMW, from, to, &ones, &unused, edges[l].Weight)
		through.add(edges[l], &movedMW)
		if largestMW+doubtMW <= s.roomMW(l) || math.IsInf(s.floorsMW[l], 1) || !s.coupled(l) {
			return
		}
		for lane, e := range events {
			if mw := math.Abs(s.flowsMW[l]+movedMW[lane]) + doubtsMW[lane]; !(mw <= s.floorsMW[l]) {
				found = append(found, sighted{l, e, mw})
			}
		}
	})
	for _, l := range t.breakers {
		for lane := 0; lane < len(events) && !math.IsInf(s.floorsMW[l], 1) && s.coupled(l); lane++ {
			mw := math.Abs(s.flowsMW[l]) + through.boundMW(edges[l], lane, doubtsMW[lane])
			if !(mw <= s.floorsMW[l]) {
				found = append(found, sighted{l, events[lane], mw})
			}
		}
	}
	return found
}

// sendingAll returns what some events send along the region's lines, and the angles that they give its boundary. It
// also returns how far rounding, here or in a pair's own factors, may move a flow.
func (s *search) sendingAll(events []*event) (pushes []sparse.Push, held []dense.Lanes, doubtsMW dense.Lanes) {
	const ofFlows, ofSent, ofAngles = 1e-5, 1e-10, 1e-14
	in := s.inside
	held = make([]dense.Lanes, len(in.equivalent.Buses))
	angles := make([]float64, len(held))
	for lane, e := range events {
		clear(angles)
		for i := range e.parts {
			j := e.parts[i].Index
			byPort := s.anglesFrom[j]
			for _, t := range e.inflows[i] {
				dense.AddScaled(angles, t.MWPerRad, byPort[s.skeleton.port(j, t.Bus)])
			}
		}
		e.addLifts(angles, s.skeleton.start[s.regionIndex])
		for bus, angle := range angles {
			held[bus][lane] = angle
		}
		sentMW, radians := 0.0, dense.Largest(angles)
		for i := range e.opened {
			k, mw := &e.opened[i].branch, e.sentMW[i]
			radians += math.Abs(mw / k.mwPerRad)
			if !sparse.Stiff(k.mwPerRad) { // which is sent with fine parts
				sentMW += math.Abs(mw)
			}
			if l, own := in.line(k.id); own {
				pushes = append(pushes, sparse.Push{Solve: lane, Edge: l, Amount: mw})
			}
		}
		doubtsMW[lane] = signedMW + ofFlows*e.sizeMW + ofSent*sentMW + ofAngles*radians*in.knots().heaviestMWPerRad
	}
	return pushes, held, doubtsMW
}

// throughKnots adds up, for each knot and lane, the sizes of all that an event adds to what enters and leaves it.
// No breaker of a closed knot carries more.
type throughKnots struct {
	*knots
	mw []dense.Lanes
}

// throughKnots begins with some pushes. It is nil unless one of the region's breakers is to be searched.
func (s *search) throughKnots(pushes []sparse.Push) *throughKnots {
	in := s.inside
	if !slices.ContainsFunc(in.layout().breakers, func(l int) bool { return !math.IsInf(s.floorsMW[l], 1) }) {
		return nil
	}
	t := &throughKnots{in.knots(), make([]dense.Lanes, len(in.knots().all))}
	for _, push := range pushes {
		t.eachEnd(in.paths.Edges()[push.Edge], func(knot int) { t.mw[knot][push.Solve] += math.Abs(push.Amount) })
	}
	return t
}

// add takes what each event moves a line by. t may be nil.
func (t *throughKnots) add(line sparse.Edge, movedMW *dense.Lanes) {
	if t == nil {
		return
	}
	t.eachEnd(line, func(knot int) {
		for lane, mw := range movedMW {
			t.mw[knot][lane] += math.Abs(mw)
		}
	})
}

// boundMW is the most that an event moves a breaker by, if each line may be off by so much.
func (t *throughKnots) boundMW(breaker sparse.Edge, lane int, doubtMW float64) float64 {
	knot := t.of[breaker.From]
	if !t.all[knot].closed() {
		return math.Inf(1)
	}
	return t.mw[knot][lane] + float64(1+2*len(t.all[knot].lines))*doubtMW
}
