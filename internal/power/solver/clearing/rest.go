package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// Most offers stay at one end throughout an auction. So an offer that is not listed rests: its lift is left as it is, and only its
// column follows the price. The column knows how far that may travel before one of its offers must wake. A plant that has no
// way to move rests likewise (guard.go). A pass over the whole market then reads no more than its columns and guards.

// rest is for an offer that is at an end, and whose amount the auction's point has.
func (o *offer) rest() {
	o.resting, o.restedAt = true, o.column.travel
	o.column.bound(o)
}

// rises reports whether an offer that is at an end waits for a higher price.
func (o *offer) rises() bool { return o.slope*o.lift <= o.lowMW }

// wakesAt is the travel of its column at which a resting offer begins to move.
func (o *offer) wakesAt() float64 { return o.restedAt + o.moveToMargin() }

// bound narrows a column's free travel for one of its resting offers.
func (c *column) bound(o *offer) {
	switch at := o.wakesAt(); {
	case o.rises() && at < c.rise:
		c.rise = at
	case !o.rises() && at > c.fall:
		c.fall = at
	}
}

// gap is how far its price must move to wake an offer.
func (c *column) gap() float64 { return min(c.rise-c.travel, c.travel-c.fall) }

// reach is the length of step at which its move wakes an offer.
func (c *column) reach() float64 {
	switch {
	case c.move > 0:
		return (c.rise - c.travel) / c.move
	case c.move < 0:
		return (c.fall - c.travel) / c.move
	}
	return math.Inf(1)
}

// wake brings some of a column's resting offers up to date.
func (a *auction) wake(c *column, wanted func(*offer) bool) {
	c.fall, c.rise = math.Inf(-1), math.Inf(1)
	for o := c.twins; o != nil; o = o.nextTwin {
		a.problem.Work += glanceWork
		switch {
		case !o.resting:
		case wanted(o):
			o.resting, o.lift, o.move = false, o.lift+(c.travel-o.restedAt), c.move
			a.awake = append(a.awake, o)
		default:
			c.bound(o)
		}
	}
}

// wakeAll also starts the columns' travels afresh, so that small ones keep their digits.
func (a *auction) wakeAll() {
	a.wakeAllPlants()
	dense.InRuns(len(a.all), glanceNs, func(from, to int) {
		for _, o := range a.all[from:to] {
			if o.resting {
				o.resting, o.lift = false, o.lift+(o.column.travel-o.restedAt)
			}
		}
	})
	a.awake = append(a.awake[:0], a.all...)
	for k := range a.allColumns {
		c := &a.allColumns[k]
		c.travel, c.fall, c.rise = 0, math.Inf(-1), math.Inf(1)
	}
}

// aimColumns sets the columns' moves for a change of some rows' multipliers, and returns the buses'. skip is as for eachPrice.
func (a *auction) aimColumns(rows []activeRow, changes []float64, skip func(*offer) bool) []float64 {
	q := quoteOf(a.problem, a.spread(rows, changes))
	first := func(k int) *offer { return a.allColumns[k].of }
	a.priceSome(len(a.allColumns), first, q, skip, func(k int, price float64) { a.allColumns[k].move = price })
	return q.prices
}

// travel moves the columns' prices by so many times their moves.
func (a *auction) travel(length float64) {
	for k := range a.allColumns {
		a.allColumns[k].travel += float64(length * a.allColumns[k].move)
	}
}

// takeMoves gives some offers those of their columns.
func takeMoves(offers []*offer) {
	for _, o := range offers {
		o.move = o.column.move
	}
}

// A sleeper is a column or a resting plant, and the length of step that wakes it.
type sleeper struct {
	column *column
	plant  *plant
	reach  float64
}

// sleepers returns those that the columns' moves reach within a length.
func (a *auction) sleepers(length float64) []sleeper {
	columns := dense.MapRuns(len(a.allColumns), glanceNs, func(from, to int) (list []sleeper) {
		for k := from; k < to; k++ {
			if reach := a.allColumns[k].reach(); reach < length {
				list = append(list, sleeper{column: &a.allColumns[k], reach: reach})
			}
		}
		return list
	})
	plants := dense.MapRuns(len(a.plants), guardsNs, func(from, to int) (list []sleeper) {
		for _, p := range a.plants[from:to] {
			if reach := p.guards.reach(); reach < length && !p.listed {
				list = append(list, sleeper{plant: p, reach: reach})
			}
		}
		return list
	})
	return slices.Concat(append(columns, plants...)...)
}

// wakeWithin wakes what a step of some length reaches. It returns the sleepers that are left.
func (a *auction) wakeWithin(list []sleeper, length float64) []sleeper {
	var plants []*plant
	left := list[:0]
	for _, s := range list {
		switch c := s.column; {
		case s.reach > length:
			left = append(left, s)
		case c == nil:
			plants = append(plants, s.plant)
		default:
			a.wake(c, func(o *offer) bool { return o.rises() == (c.move > 0) && (o.wakesAt()-c.travel)/c.move <= length })
			left = append(left, sleeper{column: c, reach: c.reach()})
		}
	}
	a.wakePlants(plants)
	return left
}

// searchAll is search with an eye on every offer. It wakes those that the step would reach, the first few at a time, since
// those mostly end it. It also returns the sleepers that a few more such steps would reach.
func (a *auction) searchAll(direction []float64, longest float64) (length float64, blocker int, near []sleeper) {
	takeMoves(a.awake)
	a.outlooks = a.outlooks[:0]
	length, blocker = a.search(a.awake, a.awakePlants, direction, longest)
	near = a.sleepers(nearMoves * length)
	for batch := firstWoken; ; batch *= 4 {
		var reaches []float64
		for _, s := range near {
			if s.reach < length {
				reaches = append(reaches, s.reach)
			}
		}
		if len(reaches) == 0 {
			return length, blocker, near
		}
		near = a.wakeWithin(near, min(length, nthLeast(reaches, batch)))
		if shorter, by := a.search(a.awake, a.awakePlants, direction, longest); shorter < length {
			length, blocker = shorter, by
		}
		near = slices.DeleteFunc(near, func(s sleeper) bool { return s.reach >= nearMoves*length })
	}
}
