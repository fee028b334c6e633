package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// CodePacked codes at most so many equivalents in little more than their floats. Every agent is sent all of a pool's,
// so a number is given by its distance from the last, and a tie that two of them have is given once.
// It encodes only valid ones, which are ascending by region. What it decodes may not be valid.
func CodePacked(c *wire.Coder, list *[]Equivalent, most int) {
	done := 0
	wire.Each(c, list, most, func(c *wire.Coder, e *Equivalent) {
		e.codeRegion(c)
		var bus, link, tie ascent
		wire.Each(c, &e.Buses, MaxBoundaryBuses, bus.code)
		width := max(len(e.Buses), 1)
		wire.Each(c, &e.Links, MaxLinks, func(c *wire.Coder, l *sparse.Edge) {
			cell := l.From*width + l.To
			link.code(c, &cell)
			if c.Decoding() {
				l.From, l.To = cell/width, cell%width
			}
			c.Float(&l.Weight)
		})
		wire.Each(c, &e.Ties, MaxTies, func(c *wire.Coder, t *grid.Tie) {
			if !e.codeTwin(c, t, (*list)[:done]) {
				tie.code(c, &t.ID)
				e.codeNewTie(c, t)
			}
		})
		done++
	})
}

// An ascent is the last of some ascending numbers.
type ascent int

func (last *ascent) code(c *wire.Coder, n *int) {
	gap := *n - int(*last)
	wire.Uint(c, &gap)
	*last += ascent(gap)
	if c.Decoding() {
		*n = int(*last)
	}
}

// codeTwin codes where some earlier equivalents have the very same tie, and reports whether they do.
func (e *Equivalent) codeTwin(c *wire.Coder, t *grid.Tie, earlier []Equivalent) bool {
	back, place := 0, 0
	far, listed := slices.BinarySearchFunc(earlier, t.Neighbour, func(e Equivalent, id int) int { return e.Region - id })
	if listed {
		at, found := FindTie(earlier[far].Ties, t.ID)
		if found && earlier[far].Ties[at] == (grid.Tie{Branch: t.Branch, Neighbour: e.Region}) {
			back, place = len(earlier)-far, at
		}
	}
	wire.Uint(c, &back)
	if back == 0 {
		return false
	}
	wire.Uint(c, &place)
	far = len(earlier) - back
	if far < 0 || place >= len(earlier[far].Ties) {
		c.Fail("a tie is the twin of none")
	} else if c.Decoding() {
		*t = grid.Tie{Branch: earlier[far].Ties[place].Branch, Neighbour: earlier[far].Region}
	}
	return true
}

// codeNewTie codes all of a tie but its number.
func (e *Equivalent) codeNewTie(c *wire.Coder, t *grid.Tie) {
	at, isFrom := OwnEnd(e.Buses, t)
	shifts := t.ShiftMW != 0
	c.Flags(&t.InService, &isFrom, &shifts)
	own, far := &t.To, &t.From
	if isFrom {
		own, far = far, own
	}
	wire.Uint(c, &at)
	if at < 0 || at >= len(e.Buses) {
		c.Fail("a tie ends at no boundary bus")
	} else if c.Decoding() {
		*own = e.Buses[at]
	}
	wire.Uint(c, far)
	wire.Uint(c, &t.Neighbour)
	c.Float(&t.MWPerRad)
	if shifts {
		c.Float(&t.ShiftMW)
	}
}
