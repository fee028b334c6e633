package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
)

// Nearly all of an auction's iterations only exchange one marginal offer for another. That needs
// no flows but the active rows', and no prices but those of the offers that are nearly marginal.
// So between two surveys of the whole market the auction sprints: it takes the same steps on a
// shortlist of offers, from their columns alone. A watch lists more as their prices come near: see watch.go.
//
// A sprint is only a guess. It looks at the unwatched offers' prices as often as that has lately
// proved necessary, and the next survey measures every flow through the network.
type sprint struct {
	*auction
	bySlot  []float64 // scratch
	drift   float64   // how far that may have moved prices
	partial bool      // some offers are neither listed nor watched
	changed bool      // the pattern has
}

// sampleGaps returns a function that estimates the gap within which so many offers lie, apart from those that are marginal.
func (a *auction) sampleGaps() func(count int) float64 {
	a.problem.Work += int64(5 * len(a.offers))
	gaps := make([]float64, 0, len(a.offers)/gapStride+1)
	for k := 0; k < len(a.all); k += gapStride {
		if gap := a.all[k].gap(); gap > 0 {
			gaps = append(gaps, gap)
		}
	}
	a.settle()
	for k := 0; k < len(a.plants); k += gapStride {
		if gap := a.plants[k].gap(); gap > 0 {
			gaps = append(gaps, gap)
		}
	}
	return func(count int) float64 { return nthLeast(gaps, count/gapStride) }
}

// nthLeast returns what would be list[n] if the list were sorted, or infinity if it has none. It reorders the list. This is Hoare's method.
func nthLeast(list []float64, n int) float64 {
	if n >= len(list) {
		return math.Inf(1)
	}
	for guesses := 0; guesses < luckyGuesses && len(list) > 8; guesses++ {
		pivot, below := list[len(list)/2], 0
		for k, x := range list {
			list[k], list[below] = list[below], x
			if x < pivot {
				below++
			}
		}
		if n < below {
			list = list[:below]
		} else {
			list, n = list[below:], n-below
		}
	}
	slices.Sort(list)
	return list[n]
}

// shortlist lists the offers that are nearest to their prices, and watches those that are next. It reports whether that leaves any out.
// What leaves the list is always watched, or it could spoil the same guess again and again.
func (a *auction) shortlist() (partial bool) {
	nthGap, watched := a.sampleGaps(), len(a.watch.columns)
	near, far := max(nthGap(listedNearest), min(flatRise, nthGap(listedFlat))), nthGap(a.watchedOffers)
	for k := range a.allColumns {
		if c := &a.allColumns[k]; c.gap() <= near {
			a.wake(c, func(o *offer) bool { return o.gap() <= near })
		}
	}
	var joining []*offer
	for _, o := range a.awake {
		switch gap := o.gap(); {
		case o.listed && (o.marginal || gap <= 2*near):
		case gap <= near:
			joining = append(joining, o)
		case o.listed:
			o.listed = false
			a.watch.add(o.column)
			fallthrough
		default:
			o.rest()
		}
	}
	a.awake, a.listed = slices.DeleteFunc(a.awake, (*offer).isResting), slices.DeleteFunc(a.listed, (*offer).isResting)
	partial = a.shortlistPlants(near, far)
	a.dropColumns()
	a.enlist(joining)
	partial = a.watchWithin(far) || partial
	a.extendWatch(watched, 0)
	a.watch.margin = near
	a.resetWatch()
	return partial
}

// shortlistPlants is shortlist for those. It takes in none whose gap is 0, since thousands may offer an award at a price of $0.
func (a *auction) shortlistPlants(near, far float64) (partial bool) {
	eachPlant(a.plants, func(p *plant) { p.lastGap = p.gap() })
	var joining []*plant
	for _, p := range a.plants {
		switch {
		case !p.listed && (p.hasModes() || p.lastGap > 0 && p.lastGap <= near):
			joining = append(joining, p)
		case p.listed || p.lastGap < far:
			a.watch.addPlant(p)
		default:
			partial = partial || !p.watched
		}
	}
	a.keepPlants(func(p *plant) bool { return len(p.factored) > 0 || p.lastGap <= 2*near })
	a.enlistPlants(joining)
	a.restPlants(a.loosePlants())
	return partial
}

// sprint takes steps until the active rows seem to be at their bounds, or their flows are in
// doubt. It reports whether the pattern changed.
func (a *auction) sprint(limit int64) bool {
	s := &sprint{auction: a}
	s.partial = a.shortlist()
	for stalls := 0; stalls < sprintStalls && a.mayWork(limit) && a.sprintSteps > 0; {
		rows := len(a.active)
		a.sprintSteps--
		if !s.step() {
			break
		}
		stalls++
		if a.amend(a.listed) || len(a.active) < rows {
			stalls, a.last, s.changed = 0, nil, true
		}
		if dense.Largest(a.breachesMW()) <= check.AdmitMW/10 {
			break
		}
	}
	s.catchUp()
	if a.problem.Fine { // see advance
		a.problem.Reprice(a.point)
	} else {
		a.problem.PinRoots(a.point)
	}
	return s.changed
}

// step takes one step, and reports whether the active rows' flows are still known.
func (s *sprint) step() bool {
	s.problem.Work += int64(len(s.listed)*(len(s.active)/3+60) + 1000)
	direction, longest := s.heading()
	length, blocker, size := s.plan(direction, longest)
	size = max(size, length*dense.Largest(direction)*multiplierShare)
	if !s.partial {
		size = 0
	}
	// No listed offer answers to a coasting step, so their prices say nothing of the others'.
	// A barrier leaves mostly such moves, of limits that are out by watts, and they come mixed with others.
	blind := s.partial && (s.coasting || s.restarted && length*dense.Largest(direction) > blindMove)
	if s.drift > 0 && (blind || s.drift+size > s.radius) {
		moved, known := s.catchUp()
		s.resetWatch()
		if moved {
			return known
		}
		length, blocker, _ = s.plan(direction, longest)
	}
	if blind {
		return s.leap(direction, longest, 0)
	}
	if size > s.radius {
		return s.leap(direction, longest, size)
	}
	s.drift += size
	for i := range s.active {
		r := &s.active[i]
		r.unlisted, r.unwatched = r.unlisted+length*direction[i], r.unwatched+length*direction[i]
	}
	if w := &s.watch; len(w.seen) > 0 {
		w.moved, w.after = w.after, w.moved
		for i, change := range w.seen {
			s.active[i].unwatched -= change
		}
	}
	s.moveSearched(s.listedPlants, length)
	s.move(s.listed, s.listedPlants, length)
	for _, c := range s.columns {
		c.travel += float64(length * c.move)
		s.listOverdue(c)
	}
	s.shift(direction, length, blocker)
	return true
}

// listOverdue lists the resting offers that a listed column has travelled past, by moves too small for the watch.
func (s *sprint) listOverdue(c *column) {
	if c.travel > c.rise || c.travel < c.fall {
		old := len(s.awake)
		s.wake(c, func(o *offer) bool { return o.rises() == (o.wakesAt() < c.travel) })
		s.enlist(s.awake[old:])
	}
}

// listedMoves sets the moves of the listed offers and their columns, from the first of each on, for a change of the active rows' multipliers.
func (s *sprint) listedMoves(direction []float64, firstOffer, firstColumn int) {
	bySlot, columns := s.zerosBySlot(), s.columns[firstColumn:]
	for i := range s.active {
		bySlot[s.active[i].slot] = -direction[i]
	}
	at := func(k int) *column { return columns[min(k, len(columns)-1)] } // the last fills any that are missing
	dense.InRuns((len(columns)+3)/4, 4*columnNs(len(direction)), func(from, to int) {
		for k := 4 * from; k < 4*to; k += 4 {
			a, b, c, d := at(k), at(k+1), at(k+2), at(k+3)
			a.move, b.move, c.move, d.move = dense.Dot4(bySlot, a.effects, b.effects, c.effects, d.effects)
		}
	})
	takeMoves(s.listed[firstOffer:])
}

func (s *sprint) zerosBySlot() []float64 {
	s.bySlot = slices.Grow(s.bySlot[:0], len(s.active))[:len(s.active)]
	clear(s.bySlot)
	return s.bySlot
}

// leap takes a step that is too long to trust to the shortlist.
func (s *sprint) leap(direction []float64, longest, size float64) (known bool) {
	s.problem.Work += s.surveyWork / 2
	prices := s.aimColumns(s.active, direction, (*offer).hasEffects)
	length, blocker, near := s.searchAll(direction, longest)
	dense.AddScaled(s.point.Prices, length, prices)
	s.moveSearched(s.listedPlants, length)
	s.move(s.listed, s.listedPlants, length)
	moved, known := s.moveUnlisted(length, near)
	if !moved {
		s.radius = max(s.radius, min(size, 2*s.radius+size/2))
	}
	s.shift(direction, length, blocker)
	s.resetWatch()
	return known
}

// catchUp brings the unlisted offers up to date. It reports whether any should have moved, and
// whether the active rows' flows are still known.
func (s *sprint) catchUp() (moved, known bool) {
	rows := slices.Concat(s.active, s.left)
	changes := make([]float64, len(rows))
	for i := range rows {
		changes[i] = rows[i].unlisted
	}
	if dense.Largest(changes) == 0 {
		return false, true
	}
	s.problem.Work += s.surveyWork / 2
	for _, c := range s.columns { // which have travelled with every step
		c.move = 0
	}
	dense.AddScaled(s.point.Prices, 1, s.aimColumns(rows, changes, (*offer).hasEffects))
	moved, known = s.moveUnlisted(1, s.wakeWithin(s.sleepers(nearMoves), 1))
	if moved {
		s.radius = s.drift * radiusShrink
	} else {
		s.radius = max(s.radius, 2*s.drift)
	}
	for i := range s.active {
		s.active[i].unlisted = 0
	}
	s.left = s.left[:0]
	s.drift = 0
	return moved, known
}

// A change is what some offers' moves add to the active rows' flows, by slot.
type change struct {
	flowsMW []float64
	offers  int
}

func (c *change) add(mw float64, of *column) {
	if mw != 0 {
		dense.AddScaled(c.flowsMW, mw, of.effects)
		c.offers++
	}
}

// move moves listed offers' prices, and the active rows' flows with what is taken of them, and of some plants that have moved.
func (s *sprint) move(offers []*offer, plants []*plant, length float64) {
	flowsMW := s.zerosBySlot()
	byOffers := dense.MapRuns(len(offers), columnNs(len(flowsMW)), func(from, to int) change {
		c := change{flowsMW: make([]float64, len(flowsMW))}
		for _, o := range offers[from:to] {
			beforeMW := o.takenMW()
			o.lift += length * o.move
			c.add(o.takenMW()-beforeMW, o.column)
		}
		return c
	})
	byPlants := dense.MapRuns(len(plants), offerNs+columnNs(len(flowsMW)), func(from, to int) change {
		c := change{flowsMW: make([]float64, min(to-from, 1)*len(flowsMW))}
		for _, p := range plants[from:to] {
			for i := 0; i < len(p.members) && !p.resting; i++ {
				v := &p.members[i]
				c.add(v.mw-v.countedMW, v.column)
				v.countedMW = v.mw
			}
		}
		return c
	})
	for _, c := range append(byOffers, byPlants...) {
		dense.AddScaled(flowsMW, 1, c.flowsMW)
		s.problem.Work += int64(c.offers * len(flowsMW) / 3)
	}
	for i, mw := range s.byRow(flowsMW) {
		s.active[i].flowMW += mw
	}
}

// moveUnlisted is move for the other offers and plants, once all that the move reaches are awake. Those of which more or less is
// taken join the shortlist, and the rest are watched, as are some that are near. If too many are taken,
// the network finds their flows sooner than their columns would.
func (s *sprint) moveUnlisted(length float64, near []sleeper) (moved, known bool) {
	s.travel(length)
	var taken []*offer
	for _, o := range s.awake {
		switch {
		case o.listed:
		case o.takenAt(o.lift+length*o.move) != o.takenMW() || o.inside():
			taken = append(taken, o)
		default:
			o.lift += length * o.move
			o.rest()
			near = append(near, sleeper{column: o.column})
		}
	}
	s.awake = slices.DeleteFunc(s.awake, (*offer).isResting)
	eachPlant(s.loosePlants(), (*plant).takeMoves)
	s.movePlants(s.loosePlants(), length)
	still := slices.DeleteFunc(s.loosePlants(), (*plant).hasMoved)
	s.restPlants(still)
	for _, p := range still {
		near = append(near, sleeper{plant: p})
	}
	plants := s.loosePlants()
	moved = len(taken)+len(plants) > 0
	if moved {
		s.last, s.changed = nil, true
	}
	if len(taken)+len(plants) > listedAtOnce {
		for _, o := range taken {
			o.lift += length * o.move
		}
		return true, false
	}
	s.enlist(taken)
	s.enlistPlants(plants)
	s.move(taken, plants, length)
	s.watchSleepers(near)
	return moved, true
}
