package model

import (
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A Supply says what could be in a piece of the network. An island has the least of its pieces' values.
//
// A region cannot see whether a closed tie leads to any source of power. So it states the supply of its own
// piece at each tie, and a closing round gathers those along the island's tree: see island.go.
type Supply uint8

const (
	Fed   Supply = iota // it has a generator that can run, a negative load, or a link in service
	Unfed               // it has only load
	Idle                // it has nothing
)

// Supplies has one entry for each of a region's ties, or none if they are all Fed.
type Supplies []Supply

// At is the supply of the region's own piece at a tie.
func (list Supplies) At(tie int) Supply {
	if len(list) == 0 {
		return Fed
	}
	return list[tie]
}

// WithLinks returns a region's supplies once its links have fed their pieces.
func (list Supplies) WithLinks(e *Equivalent, links HVDC) Supplies {
	if len(list) == 0 {
		return nil
	}
	piece, first := e.Pieces()
	linked, fed := make([]bool, len(first)), slices.Clone(list)
	for _, at := range links.Terminals(e.Buses) {
		linked[piece[at]] = true
	}
	for i := range fed {
		if at, _ := OwnEnd(e.Buses, &e.Ties[i]); linked[piece[at]] {
			fed[i] = Fed
		}
	}
	return fed
}

// Code implements wire.Value.
func (s *Supply) Code(c *wire.Coder) {
	value := int(*s)
	wire.Uint(c, &value)
	if value > int(Idle) {
		c.Fail("a supply is of no known kind")
	}
	if c.Decoding() {
		*s = Supply(value)
	}
}
