package clearing

import (
	"math"
	"slices"
	"sync/atomic"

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
	for k := 0; k < len(a.plants)*offersPerPlant; k += gapStride {
		if gap := a.plants[k/offersPerPlant].gap(); gap > 0 {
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
// An offer that leaves the list is always watched, or it could spoil the same guess again and again.
func (a *auction) shortlist() (partial bool) {
	var leftOut atomic.Bool
	nthGap := a.sampleGaps()
	near, far := max(nthGap(listedNearest), min(flatRise, nthGap(listedFlat))), nthGap(a.watchedOffers)
	joining, watched := sift(a.all, func(run []*offer) (joining, watched []*offer) {
		for _, o := range run {
			gap := o.gap()
			switch {
			case o.listed && (o.marginal || gap <= 2*near):
			case gap <= near:
				joining = append(joining, o)
			case o.column.watched:
				o.listed = false
			case o.listed || gap < far:
				o.listed, watched = false, append(watched, o)
			case !leftOut.Load():
				leftOut.Store(true)
			}
		}
		return joining, watched
	})
	a.listed = slices.DeleteFunc(a.listed, func(o *offer) bool { return !o.listed })
	a.dropColumns()
	a.enlist(joining)
	a.watchColumns(watched)
	a.watch.margin = near
	a.resetWatch()
	if len(a.plants) > 0 { // which are never watched
		near := nthGap(nearOffers)
		a.enlistPlants(plantsWhere(a.plants, func(p *plant) bool { return !p.listed && p.gap() < near }))
	}
	return leftOut.Load() || len(a.listedPlants) < len(a.plants)
}

// sprint takes steps until the active rows seem to be at their bounds, or their flows are in
// doubt. It reports whether the pattern changed.
func (a *auction) sprint(limit int64) bool {
	s := &sprint{auction: a}
	s.partial = a.shortlist()
	for stalls := 0; stalls < sprintStalls && a.problem.Work < limit && a.sprintSteps > 0; {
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
	size = max(size, length*s.plantsMove(), length*dense.Largest(direction)*multiplierShare)
	if !s.partial {
		size = 0
	}
	if s.drift > 0 && s.drift+size > s.radius {
		moved, known := s.catchUp()
		s.resetWatch()
		if moved {
			return known
		}
		length, blocker, _ = s.plan(direction, longest)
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
	s.shift(direction, length, blocker)
	return true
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
	for _, o := range s.listed[firstOffer:] {
		o.move = o.column.move
	}
	for _, p := range s.listedPlants {
		for i := range p.members {
			o := p.members[i].offer
			o.move = o.column.move
		}
	}
}

func (s *sprint) zerosBySlot() []float64 {
	s.bySlot = slices.Grow(s.bySlot[:0], len(s.active))[:len(s.active)]
	clear(s.bySlot)
	return s.bySlot
}

// leap takes a step that is too long to trust to the shortlist.
func (s *sprint) leap(direction []float64, longest, size float64) (known bool) {
	prices := s.unlistedMoves(s.active, direction)
	length, blocker := s.search(s.all, s.plants, direction, longest)
	dense.AddScaled(s.point.Prices, length, prices)
	s.moveSearched(s.listedPlants, length)
	s.move(s.listed, s.listedPlants, length)
	moved, known := s.moveUnlisted(length)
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
	dense.AddScaled(s.point.Prices, 1, s.unlistedMoves(rows, changes))
	moved, known = s.moveUnlisted(1)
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

// unlistedMoves sets the unlisted offers' moves for a change of some rows' multipliers, and returns the buses'.
func (s *sprint) unlistedMoves(rows []activeRow, changes []float64) []float64 {
	s.problem.Work += s.surveyWork / 2
	byRow := s.spread(rows, changes)
	prices := priceChanges(s.problem, byRow).Coarse
	s.eachPrice(prices, byRow, (*offer).isListed, func(k int, price float64) { s.offers[k].move = price })
	return prices
}

// move moves listed offers' prices, and the active rows' flows with what is taken of them, and of some plants that have moved.
func (s *sprint) move(offers []*offer, plants []*plant, length float64) {
	type change struct {
		flowsMW []float64
		offers  int
	}
	flowsMW := s.zerosBySlot()
	s.countPlants(flowsMW, plants)
	for _, c := range dense.MapRuns(len(offers), columnNs(len(flowsMW)), func(from, to int) change {
		c := change{flowsMW: make([]float64, len(flowsMW))}
		for _, o := range offers[from:to] {
			if o.still(length) {
				o.lift += length * o.move
				continue
			}
			beforeMW := o.takenMW()
			o.lift += length * o.move
			if mw := o.takenMW() - beforeMW; mw != 0 {
				dense.AddScaled(c.flowsMW, mw, o.column.effects)
				c.offers++
			}
		}
		return c
	}) {
		dense.AddScaled(flowsMW, 1, c.flowsMW)
		s.problem.Work += int64(c.offers * len(flowsMW) / 3)
	}
	for i, mw := range s.byRow(flowsMW) {
		s.active[i].flowMW += mw
	}
}

// moveUnlisted is move for the other offers. Those of which more or less is taken join the
// shortlist, and so do those that a few more such moves would reach. If too many are taken,
// the network finds their flows sooner than their columns would.
func (s *sprint) moveUnlisted(length float64) (moved, known bool) {
	taken, near := sift(s.all, func(run []*offer) (taken, near []*offer) {
		for _, o := range run {
			if o.listed {
				continue
			}
			// An unlisted offer is at an end, so it is enough to look at the nearer one.
			move, edge := length*o.move, o.lowMW
			if o.lift*o.slope > edge {
				edge = o.highMW
			}
			beyondMW, moveMW := o.lift*o.slope-edge, move*o.slope
			if math.Abs(beyondMW) <= nearMoves*math.Abs(moveMW) {
				if o.takenAt(o.lift+move) != o.takenMW() {
					taken = append(taken, o)
					continue
				}
				if !o.column.watched {
					near = append(near, o)
				}
			}
			o.lift += move
		}
		return taken, near
	})
	plants := plantsWhere(s.plants, func(p *plant) bool { return !p.listed })
	s.movePlants(plants, length)
	plants = plantsWhere(plants, (*plant).hasMoved)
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
	if len(near) <= listedAtOnce {
		s.watchColumns(near)
	}
	return moved, true
}
