package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file is the part of a search that takes a region's lines, and the events which lose no unit: those with a part in it, or all
// that an agent is shown.
// One solve of the region takes many events side by side, each at its own flows. That is so quick that no factor is
// kept, and so a switching elsewhere leaves nothing to work out again.

// atHome takes the strongest events first.
func (s *search) atHome(events []*event) {
	if len(events) == 0 {
		return
	}
	s.findBoundaryAngles(events)
	batches := slices.Collect(slices.Chunk(events, len(dense.Lanes{})))
	batchNs, order := s.inside.paths.Factor().ProductsNs(1), s.inside.layout().lines
	rows, watchesBreakers := make([]sweptRow, len(order)), false
	// Each visit may raise a floor, which spares the later events. So only as many go at once as there are cores for.
	const atOnce = 16
	for some := range slices.Chunk(batches, atOnce) {
		for row, l := range order {
			rows[row] = sweptRow{s.inside.paths.Edges()[l].Weight, s.roomMW(l)}
			if math.IsInf(s.floorsMW[l], 1) || !s.coupled(l) {
				rows[row].roomMW = math.Inf(1)
			} else if sparse.Stiff(rows[row].mwPerRad) {
				rows[row].roomMW, watchesBreakers = math.Inf(1), true
			}
		}
		s.visitSighted(dense.MapRuns(len(some), batchNs, func(from, to int) (found []sighted) {
			for _, batch := range some[from:to] {
				found = s.sweep(batch, rows, watchesBreakers && batch[0].partOf(s.regionIndex) != nil, found)
			}
			return found
		}))
	}
}

// A sweptRow is a line, as a sweep reads it. Its room is infinite if the sweep does not search it.
type sweptRow struct{ mwPerRad, roomMW float64 }

// portAngles has the region's boundary angles for 1 MW put in at each port of some region. A row is zero until it is needed.
type portAngles struct {
	dense.Matrix
	found []bool
}

// findBoundaryAngles does so for each port at which some events put in anything.
func (x *exposure) findBoundaryAngles(events []*event) {
	s, buses := x.skeleton, len(x.skeleton.regions[x.regionIndex].Buses)
	if x.anglesFrom == nil {
		x.anglesFrom = map[int]*portAngles{}
	}
	var lacking []place
	for _, e := range events {
		for i, inflow := range e.inflows {
			j := e.parts[i].Index
			a := x.anglesFrom[j]
			if a == nil {
				stride := dense.StrideFor(buses)
				a = &portAngles{dense.Matrix{Cells: make([]float64, len(s.ports[j])*stride), Stride: stride}, make([]bool, len(s.ports[j]))}
				x.anglesFrom[j] = a
			}
			for port, mw := range inflow {
				if !a.found[port] && mw != 0 {
					a.found[port], lacking = true, append(lacking, place{j, port})
				}
			}
		}
	}
	dense.InRuns(len(lacking), s.tripNs(x.regionIndex)/4, func(from, to int) {
		for _, at := range lacking[from:to] {
			x.findAnglesFrom(at.regionIndex, at.index, x.anglesFrom[at.regionIndex].Row(at.index, 0, buses))
		}
	})
}

func (x *exposure) findAnglesFrom(regionIndex, port int, angles []float64) {
	s, first := x.skeleton, x.skeleton.start[x.regionIndex]
	if x.x != nil {
		for bus := range angles {
			angles[bus] = x.x.of[first+bus][s.ports[regionIndex][port]]
		}
		return
	}
	there, here := s.trails[regionIndex](), s.trails[x.regionIndex]()
	sparse.Products(angles, there.Sign(slices.Clone(there.Of[port])), here.Of[:len(angles)], there.Shared(here, nil))
}

// sweep adds to a list the pairs of some events, one for each lane, that may be over their floors.
func (s *search) sweep(events []*event, rows []sweptRow, withBreakers bool, found []sighted) []sighted {
	in, t := s.inside, s.inside.layout()
	pushes, held, doubtsMW := s.sendingAll(events)
	var movedMW, unused dense.Lanes
	ones, doubtMW := dense.Lanes(slices.Repeat([]float64{1}, len(movedMW))), dense.Largest(doubtsMW[:])
	var through *throughKnots
	if withBreakers {
		through = in.throughKnots(pushes)
	}
	edges := in.paths.Edges()
	t.tour.SweepPushes(pushes, held, func(row int, from, to *dense.Lanes) {
		r := rows[row]
		if through == nil && r.roomMW > math.MaxFloat64 {
			return
		}
		largestMW := dense.Apart(&movedMW, from, to, &ones, &unused, r.mwPerRad)
		if through != nil && !sparse.Stiff(r.mwPerRad) {
			through.add(edges[t.lines[row]], &movedMW)
		}
		if largestMW+doubtMW <= r.roomMW || r.roomMW > math.MaxFloat64 {
			return
		}
		l := t.lines[row]
		for lane, e := range events {
			if mw := math.Abs(s.flowsMW[l]+movedMW[lane]) + doubtsMW[lane]; !(mw <= s.floorsMW[l]) {
				found = append(found, sighted{l, e, mw})
			}
		}
	})
	if through == nil {
		return found
	}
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
	all := s.anglesOf(events)
	for lane, e := range events {
		angles := all.Row(lane, 0, len(held))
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

// anglesOf has a row for each of some events, with the angles that its inflows give the region's boundary.
func (s *search) anglesOf(events []*event) dense.Matrix {
	const lanes = len(dense.Lanes{})
	buses, ports := len(s.inside.equivalent.Buses), len(s.skeleton.ports[s.regionIndex])
	all := dense.Matrix{Cells: make([]float64, lanes*dense.StrideFor(buses)), Stride: dense.StrideFor(buses)}
	var own dense.Matrix // the inflows at the region's own ports, which one product takes
	for lane, e := range events {
		for i, inflow := range e.inflows {
			j := e.parts[i].Index
			if j == s.regionIndex && own.Cells == nil {
				own = dense.Matrix{Cells: make([]float64, ports*lanes), Stride: lanes}
			}
			byPort := s.anglesFrom[j]
			for port, mw := range inflow {
				if j == s.regionIndex {
					own.Cells[port*lanes+lane] = mw
				} else if mw != 0 {
					dense.AddScaled(all.Row(lane, 0, buses), mw, byPort.Row(port, 0, buses))
				}
			}
		}
	}
	for lane := 0; own.Cells != nil && lane < len(events); lane += dense.TileRows {
		dense.AddProducts(all.From(lane, 0), own.From(0, lane), s.anglesFrom[s.regionIndex].Matrix, ports, dense.Padded(buses))
	}
	return all
}

// throughKnots adds up, for each knot and lane, the sizes of all that an event adds to what enters and leaves it.
// No breaker of a closed knot carries more.
type throughKnots struct {
	*knots
	mw []dense.Lanes
}

// throughKnots begins with some pushes.
func (in *Inside) throughKnots(pushes []sparse.Push) *throughKnots {
	t := &throughKnots{in.knots(), make([]dense.Lanes, len(in.knots().all))}
	for _, push := range pushes {
		t.eachEnd(in.paths.Edges()[push.Edge], func(knot int) { t.mw[knot][push.Solve] += math.Abs(push.Amount) })
	}
	return t
}

// add takes what each event moves a line by.
func (t *throughKnots) add(line sparse.Edge, movedMW *dense.Lanes) {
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
