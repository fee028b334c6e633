package contingency

import (
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file is the part of a search that takes a region's lines, and the events that have a part in it. An agent
// takes all that it is shown this way, unless they lose units.
// One solve of the region takes many events side by side, each at its own flows. That is so quick that no factor is
// kept, and so a switching elsewhere leaves nothing to work out again.

// A route is the lines that a sweep passes, which go by rows.
type route struct {
	lines, breakers []int // the second are among the first
	tour            *sparse.Tour
	withUnits       bool
}

// routeFor returns that of some events. Only a lost unit moves a stub.
func (x *exposure) routeFor(withUnits bool) *route {
	in := x.inside
	if !withUnits {
		return &route{in.layout().lines, in.layout().breakers, in.layout().tour, false}
	}
	if x.allLines == nil {
		r := &route{withUnits: true}
		for l := range in.lines {
			r.lines = append(r.lines, l)
			if sparse.Stiff(in.lines[l].MWPerRad) {
				r.breakers = append(r.breakers, l)
			}
		}
		slices.SortStableFunc(r.lines, func(a, b int) int { return in.paths.Rank(a) - in.paths.Rank(b) })
		r.tour, x.allLines = in.paths.Tour(r.lines).Packed(), r
	}
	return x.allLines
}

// searches reports whether a sweep along a route looks for the pairs of one of its lines.
func (s *search) searches(r *route, l int) bool {
	return !math.IsInf(s.floorsMW[l], 1) && (r.withUnits || s.coupled(l))
}

// atHome takes the strongest events first. They all lose units, or else none does.
func (s *search) atHome(events []*event) {
	if len(events) == 0 {
		return
	}
	r := s.routeFor(len(events[0].units) > 0)
	searched := func(l int) bool { return s.searches(r, l) }
	if !slices.ContainsFunc(r.lines, searched) {
		return
	}
	if r.withUnits {
		s.fleetMW(events[0].fleet) // which the sweeps then only read
	}
	s.findBoundaryAngles(events)
	rows, watchesBreakers := make([]sweptRow, len(r.lines)), slices.ContainsFunc(r.breakers, searched)
	for row, l := range r.lines {
		rows[row] = sweptRow{s.inside.paths.Edges()[l].Weight, s.roomMW(l)}
		if !searched(l) || sparse.Stiff(rows[row].mwPerRad) {
			rows[row].roomMW = math.Inf(1)
		}
	}
	// Each visit may raise a floor, which spares the later events. So only a few go at once, until the floors have settled.
	batches := slices.Collect(slices.Chunk(events, len(dense.Lanes{})))
	for atOnce := parallel.MostHands; len(batches) > 0; atOnce = min(2*atOnce, 8*parallel.MostHands) {
		some := batches[:min(atOnce, len(batches))]
		batches = batches[len(some):]
		s.visitSighted(dense.MapRuns(len(some), s.inside.paths.Factor().ProductsNs(1), func(from, to int) (found []sighted) {
			for _, batch := range some[from:to] {
				found = s.sweep(r, batch, rows, watchesBreakers && batch[0].partOf(s.regionIndex) != nil, found)
			}
			return found
		}))
	}
}

// A sweptRow is a line, as a sweep reads it. Its room is that which it had at first, or infinite if the sweep does not search it.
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
func (s *search) sweep(r *route, events []*event, rows []sweptRow, withBreakers bool, found []sighted) []sighted {
	b := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	b.take(s.exposure, events)
	var movedMW, unused dense.Lanes
	ones, doubtMW := dense.Lanes(slices.Repeat([]float64{1}, len(movedMW))), dense.Largest(b.doubtsMW[:])
	var through *throughKnots
	if withBreakers {
		through = s.inside.throughKnots(b.pushes)
	}
	edges := s.inside.paths.Edges()
	r.tour.SweepPushes(b.pushes, b.held, func(at int, from, to *dense.Lanes) {
		row := rows[at]
		if through == nil && row.roomMW > math.MaxFloat64 {
			return
		}
		largestMW := dense.Apart(&movedMW, from, to, &ones, &unused, row.mwPerRad)
		if through != nil && !sparse.Stiff(row.mwPerRad) {
			through.add(edges[r.lines[at]], &movedMW)
		}
		if r.withUnits {
			largestMW += b.mostRisen * math.Abs(s.fleetFlowsMW[r.lines[at]])
		}
		if largestMW+doubtMW <= row.roomMW || row.roomMW > math.MaxFloat64 {
			return
		}
		l := r.lines[at]
		for lane, e := range events {
			if mw := math.Abs(s.afterPickupMW(l, e)+movedMW[lane]) + b.doubtsMW[lane]; !(mw <= s.floorsMW[l]) {
				found = append(found, sighted{l, e, mw})
			}
		}
	})
	for i := 0; through != nil && i < len(r.breakers); i++ {
		l := r.breakers[i]
		for lane := 0; lane < len(events) && s.searches(r, l); lane++ {
			mw := math.Abs(s.afterPickupMW(l, events[lane])) + through.boundMW(edges[l], lane, b.doubtsMW[lane])
			if !(mw <= s.floorsMW[l]) {
				found = append(found, sighted{l, events[lane], mw})
			}
		}
	}
	return found
}

// afterPickupMW is a target's flow once the fleet has risen for an event.
func (s *search) afterPickupMW(at int, e *event) float64 {
	if len(e.units) == 0 {
		return s.flowsMW[at]
	}
	return s.flowsMW[at] + e.risenIn(s.islands[at])*s.fleetFlowsMW[at]
}

// A batch is some events as one region feels them, one to a lane.
type batch struct {
	pushes    []sparse.Push // what they send along its lines, or put in at its leads
	held      []dense.Lanes // the angles that they give its boundary
	doubtsMW  dense.Lanes   // how far rounding, here or in a pair's own factors, may move a flow
	mostRisen float64       // the greatest size of a rise

	inflows, angles, row []float64 // scratch
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) take(x *exposure, events []*event) {
	const ofFlows, ofSent, ofAngles = 1e-5, 1e-10, 1e-14
	in := x.inside
	b.pushes, b.doubtsMW, b.mostRisen = b.pushes[:0], dense.Lanes{}, 0
	b.hold(x, events)
	var largest dense.Lanes
	for bus := range b.held {
		b.held[bus].Raise(&largest)
	}
	for lane, e := range events {
		sentMW, radians := 0.0, largest[lane]
		for i := range e.members {
			k, mw := &e.members[i].branch, e.sentMW[i]
			radians += math.Abs(mw / k.mwPerRad)
			if !sparse.Stiff(k.mwPerRad) { // which is sent with fine parts
				sentMW += math.Abs(mw)
			}
			if l, own := in.line(k.id); own {
				b.pushes = append(b.pushes, sparse.Push{Solve: lane, Edge: l, Amount: mw, OneEnded: i >= len(e.opened)})
			}
		}
		b.doubtsMW[lane] = signedMW + ofFlows*e.sizeMW + ofSent*sentMW + ofAngles*radians*in.knots().heaviestMWPerRad
		b.mostRisen = max(b.mostRisen, dense.Largest(e.risen))
	}
}

// hold works out the boundary's angles. One product takes all the inflows at the region's own ports.
func (b *batch) hold(x *exposure, events []*event) {
	const lanes = len(dense.Lanes{})
	buses, ports := len(x.inside.equivalent.Buses), len(x.skeleton.ports[x.regionIndex])
	b.inflows, b.angles = zeroed(b.inflows, ports*lanes), zeroed(b.angles, (buses+dense.TileRows)*lanes)
	for lane, e := range events {
		b.row = zeroed(b.row, buses)
		for i, inflow := range e.inflows {
			j := e.parts[i].Index
			byPort := x.anglesFrom[j]
			for port, mw := range inflow {
				if j == x.regionIndex {
					b.inflows[port*lanes+lane] = mw
				} else if mw != 0 {
					dense.AddScaled(b.row, mw, byPort.Row(port, 0, buses))
				}
			}
		}
		if len(e.parts) == 1 && e.parts[0].Index == x.regionIndex && !e.splits() {
			continue
		}
		e.addLifts(b.row, x.skeleton.start[x.regionIndex])
		for bus, angle := range b.row {
			b.angles[bus*lanes+lane] = angle
		}
	}
	inflows, angles := dense.Matrix{Cells: b.inflows, Stride: lanes}, dense.Matrix{Cells: b.angles, Stride: lanes}
	atHome := slices.ContainsFunc(events, func(e *event) bool { return e.partOf(x.regionIndex) != nil })
	for bus := 0; atHome && bus < buses; bus += dense.TileRows {
		dense.AddProducts(angles.From(bus, 0), x.anglesFrom[x.regionIndex].From(0, bus), inflows, ports, lanes)
	}
	b.held = b.held[:0]
	for bus := range buses {
		b.held = append(b.held, dense.Lanes(angles.Row(bus, 0, lanes)))
	}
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

// A place is where a branch is among the patches.
type place struct{ regionIndex, index int }
