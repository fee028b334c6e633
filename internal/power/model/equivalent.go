package model

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// An Equivalent is a region's network as seen from outside: its boundary
// buses, joined by links that behave exactly as its own lines do.
type Equivalent struct {
	Region int
	// Buses are the boundary buses' IDs, ascending: every end of a tie or an HVDC link, in
	// service or not, and one bus of each piece of the region that has no tie.
	// Links, Terms and a slice's prices name a bus by its index here.
	Buses []int
	// Links are ascending, with From < To and weights in MW a radian. Sending
	// links rather than a matrix means that no equivalent, however hostile,
	// can create or swallow power.
	Links []sparse.Edge
	Ties  []grid.Tie // ascending by ID, and without their ratings: see Ratings
	// Gain is about how many MW a line behind the links can carry for each that crosses the region, or 0 if that is at most
	// OrdinaryGain. The links do not show it, and a loop between regions would multiply it: see market.Magnification.
	Gain int
	// Capacitors has the terms of the few series capacitors that make that gain, or is empty if it takes more than MaxCapacitors.
	// The gain is measured with the ties open, and these tell what the capacitors carry in the pool as it is.
	Capacitors [][]Term
}

// MaxCapacitors bounds those that an equivalent describes, since each takes a solve to measure.
const MaxCapacitors = 4

// A region's Gain is 0, or over OrdinaryGain and at most MaxGain. With more it could leave no stand-in.
const OrdinaryGain, MaxGain = 4, mostExcessGain

// One of these begins the encoding of an equivalent that has a gain. Neither is a region's number.
const gainMark, capacitorsMark = 1 << 63, 1<<63 + 1

// Code implements wire.Value.
func (e *Equivalent) Code(c *wire.Coder) {
	e.codeRegion(c)
	wire.Each(c, &e.Buses, MaxBoundaryBuses, wire.Uint[int])
	wire.Each(c, &e.Links, MaxLinks, codeEdge)
	wire.Each(c, &e.Ties, MaxTies, codeTie)
}

func codeEdge(c *wire.Coder, e *sparse.Edge) {
	wire.Uint(c, &e.From)
	wire.Uint(c, &e.To)
	c.Float(&e.Weight)
}

// codeRegion codes the region's number, after its gain if it has one, and before its capacitors.
func (e *Equivalent) codeRegion(c *wire.Coder) {
	first := uint64(e.Region)
	if len(e.Capacitors) > 0 {
		first = capacitorsMark
	} else if e.Gain != 0 {
		first = gainMark
	}
	wire.Uint(c, &first)
	switch {
	case first == gainMark, first == capacitorsMark:
		wire.Uint(c, &e.Gain)
		wire.Uint(c, &e.Region)
		if first == capacitorsMark {
			wire.Each(c, &e.Capacitors, MaxCapacitors, func(c *wire.Coder, terms *[]Term) { wire.Each(c, terms, MaxBoundaryBuses, codeTerm) })
		}
		if e.Gain == 0 || first == capacitorsMark && len(e.Capacitors) == 0 {
			c.Fail("a zero is written out in full")
		}
	case c.Decoding() && first > gainMark:
		c.Fail("an integer is out of range")
	case c.Decoding():
		e.Region = int(first)
	}
}

// Validate checks an equivalent from a sender who may be hostile.
func (e *Equivalent) Validate() error {
	if err := validateBorder(e.Region, e.Buses, e.Ties); err != nil {
		return err
	}
	if len(e.Links) > MaxLinks {
		return fmt.Errorf("an equivalent may have at most %d links", MaxLinks)
	}
	if e.Gain != 0 && (e.Gain <= OrdinaryGain || e.Gain > MaxGain) {
		return errors.New("an equivalent's gain is out of range")
	}
	var last sparse.Edge
	for _, l := range e.Links {
		inOrder := l.From > last.From || l.From == last.From && l.To > last.To
		if !inOrder || l.From >= l.To || l.To >= len(e.Buses) || l.Weight == 0 || !dense.Within(maxStiffMWPerRad, l.Weight) {
			return errors.New("links must join boundary buses, in ascending order, with sane weights")
		}
		last = l
	}
	if e.linkedWithoutTies() > MaxKeptInside {
		return fmt.Errorf("links may join at most %d buses that have no tie", MaxKeptInside)
	}
	return e.validateCapacitors()
}

// validateCapacitors takes an equivalent that is otherwise valid.
func (e *Equivalent) validateCapacitors() error {
	if len(e.Capacitors) == 0 {
		return nil
	}
	piece, _ := e.Pieces()
	invalid := func(terms []Term) bool { return len(terms) == 0 || !validTerms(terms, e, piece) }
	if e.Gain == 0 || len(e.Capacitors) > MaxCapacitors || slices.ContainsFunc(e.Capacitors, invalid) {
		return fmt.Errorf("an equivalent with a gain may describe at most %d capacitors, by ascending terms that cancel within one piece", MaxCapacitors)
	}
	return nil
}

// Equal reports whether two equivalents are the same in every figure.
func (e *Equivalent) Equal(other *Equivalent) bool {
	return e.Region == other.Region && slices.Equal(e.Buses, other.Buses) && slices.Equal(e.Links, other.Links) && slices.Equal(e.Ties, other.Ties) &&
		e.Gain == other.Gain && slices.EqualFunc(e.Capacitors, other.Capacitors, slices.Equal)
}

// linkedWithoutTies counts such buses. An honest region has them only where reactances cancel, or an HVDC link ends. Links grow with
// the square of their number, and in a pool with contingencies every agent must take them all in.
func (e *Equivalent) linkedWithoutTies() int {
	linked := map[int]bool{}
	for _, l := range e.Links {
		linked[l.From], linked[l.To] = true, true
	}
	for i := range e.Ties {
		at, _ := OwnEnd(e.Buses, &e.Ties[i])
		delete(linked, at)
	}
	return len(linked)
}

func validateBorder(region int, buses []int, ties []grid.Tie) error {
	if region < 1 || len(buses) > MaxBoundaryBuses || !Ascending(buses, func(id int) int { return id }) {
		return fmt.Errorf("a region needs a number, and at most %d boundary buses in ascending order", MaxBoundaryBuses)
	}
	if len(ties) > MaxTies || !Ascending(ties, func(t grid.Tie) int { return t.ID }) {
		return fmt.Errorf("a region may list at most %d ties, in ascending order", MaxTies)
	}
	for i := range ties {
		t := &ties[i]
		if at, _ := OwnEnd(buses, t); at < 0 || t.Neighbour == region || !validBranch(&t.Branch) {
			return fmt.Errorf("tie %d must join a boundary bus to another region, with a sane reactance, and its ratings apart", t.ID)
		}
	}
	return nil
}

func validBranch(b *grid.Branch) bool {
	return dense.Within(maxStiffMWPerRad, b.MWPerRad, b.ShiftMW) && *b == Unrated(*b) &&
		(!b.InService || math.Abs(b.MWPerRad) >= 1/MaxMWPerRad && dense.Within(MaxMWPerRad, b.ShiftMW))
}

// Unrated returns a branch without its ratings and its losses, as an equivalent has it.
func Unrated(b grid.Branch) grid.Branch {
	b.LimitMW, b.EmergencyMW, b.Resistance, b.PointMW = 0, 0, 0, 0
	return b
}

// UnratedTies returns a copy of some ties without their ratings.
func UnratedTies(ties []grid.Tie) []grid.Tie {
	ties = slices.Clone(ties)
	for i := range ties {
		ties[i].Branch = Unrated(ties[i].Branch)
	}
	return ties
}

// Pieces numbers the parts of an equivalent that its links join, as [sparse.Pieces] does.
func (e *Equivalent) Pieces() (piece, first []int) { return sparse.Pieces(e.Links, len(e.Buses)) }

// Stiff reports whether the region's boundary values need their fine parts.
func (e *Equivalent) Stiff() bool {
	return AnyStiff(e.Links) || slices.ContainsFunc(e.Ties, func(t grid.Tie) bool { return t.InService && sparse.Stiff(t.MWPerRad) })
}

// OwnEnd returns the index among buses of the tie's end there, and whether
// that is its From end. The index is -1 unless exactly one end is there.
func OwnEnd(buses []int, t *grid.Tie) (at int, isFrom bool) {
	from, isFrom := slices.BinarySearch(buses, t.From)
	to, isTo := slices.BinarySearch(buses, t.To)
	switch {
	case isFrom == isTo:
		return -1, false
	case isFrom:
		return from, true
	}
	return to, false
}

// FindTie finds a tie by its ID, in a list that is ascending.
func FindTie(ties []grid.Tie, id int) (int, bool) {
	return sort.Find(len(ties), func(i int) int { return id - ties[i].ID })
}

// ForScreening returns the equivalent as package contingency takes it.
func (e *Equivalent) ForScreening() contingency.Equivalent {
	return contingency.Equivalent{Region: e.Region, Buses: e.Buses, Links: e.Links, Ties: e.Ties}
}

// ForScreening returns some equivalents as package contingency takes them.
func ForScreening(equivalents []*Equivalent) []contingency.Equivalent {
	list := make([]contingency.Equivalent, len(equivalents))
	for i, e := range equivalents {
		list[i] = e.ForScreening()
	}
	return list
}

// NewSkeleton joins valid equivalents, which are ascending by region.
func NewSkeleton(equivalents []*Equivalent) (*contingency.Skeleton, error) {
	return contingency.NewSkeleton(ForScreening(equivalents))
}
