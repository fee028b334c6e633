package model

import "tieline.dev/tieline/internal/wire"

// A Supply says what could be in a piece of the network. An island has the least of its pieces' values.
//
// A region cannot see whether a closed tie leads to any source of power. So it states the supply of its own
// piece at each tie, and a closing round gathers those along the island's tree: see island.go.
type Supply uint8

const (
	Fed   Supply = iota // it has a generator that can run, or a negative load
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
