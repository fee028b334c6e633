package model

import (
	"bytes"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/wire"
)

// An island whose price is not zero must use all the relaxation of its balance: see relaxation.go. No region
// can see that from the flows at its border. Each allows those a watt or two of rounding, so a
// leader could spread the island's few watts among them, and then choose the price after all.
//
// So a round that may be the last adds up each island's injections along a spanning tree. Its nodes are
// the pieces of the regions' equivalents, and its edges are ties. Every piece checks its own
// addition, and both ends of a tie check that they were told the same. The piece at the root then
// holds the island's whole imbalance, and checks that against its price. The tree also
// shows that each island has exactly one root, and that this is its first bus.

// An IslandTie places a tie in its island. It is zero if the tie is open at either end.
type IslandTie struct {
	// RootRegion and RootBus name the island's first bus, in the order of regions and then of buses.
	RootRegion, RootBus int
	// Depth is 0 unless the tie is an edge of the tree. It then counts the edges from its lower end up to the root.
	Depth     int
	FromBelow bool // the lower end of an edge is the tie's From end
	// SurplusMW is all that is injected below an edge.
	SurplusMW float64
	// BoundMW is that sum with each present region at its bound. It is 0 unless held exchanges give way: see curtail.go.
	BoundMW float64
	// Supply is that of the whole island, and SupplyBelow that of all below an edge.
	Supply, SupplyBelow Supply
	// RatedOnlyAtTo tells the From end, which counts the tie, that N-1 watches it though that end gives no emergency rating.
	RatedOnlyAtTo bool
}

// RatedOnlyAtTo is that of a closed tie whose ends give these ratings.
func RatedOnlyAtTo(from, to Rating) bool {
	return from.EmergencyMW == 0 && to.EmergencyMW > 0
}

// codeRated codes nothing unless the tie is rated so. It then codes a number that no supply is.
func (t *IslandTie) codeRated(c *wire.Coder) {
	mark := []byte{byte(Idle + 1)}
	if c.Decoding() {
		t.RatedOnlyAtTo = bytes.HasPrefix(c.Peek(), mark)
	}
	if t.RatedOnlyAtTo {
		c.Fixed(mark)
	}
}

// IslandTies has one entry for each of a region's ties, in a round that may be the last.
type IslandTies []IslandTie

// Code implements wire.Value. A root is coded less the one before it, since most are the same.
func (list *IslandTies) Code(c *wire.Coder) {
	var last IslandTie
	wire.Each(c, (*[]IslandTie)(list), MaxTies, func(c *wire.Coder, t *IslandTie) {
		region, bus := t.RootRegion-last.RootRegion, t.RootBus-last.RootBus
		wire.Int(c, &region)
		wire.Int(c, &bus)
		if c.Decoding() {
			t.RootRegion, t.RootBus = last.RootRegion+region, last.RootBus+bus
		}
		t.codeRated(c)
		t.Supply.Code(c)
		wire.Uint(c, &t.Depth)
		if t.Depth != 0 {
			c.Bool(&t.FromBelow)
			c.Float(&t.SurplusMW)
			codeMostlyZero(c, &t.BoundMW)
			t.SupplyBelow.Code(c)
		}
		last = *t
	})
}

// Valid reports whether the list is empty, or has a sane entry for each of so many ties.
func (list IslandTies) Valid(ties int) bool {
	return (len(list) == 0 || len(list) == ties) && !slices.ContainsFunc(list, func(t IslandTie) bool {
		return t.Depth < 0 || t.Depth > MaxID || !dense.Within(maxAngle, t.SurplusMW, t.BoundMW) || t.Depth == 0 && (t.FromBelow || t.SurplusMW != 0 || t.BoundMW != 0)
	})
}

// At returns a tie's entry, which is zero if the list is empty.
func (list IslandTies) At(tie int) IslandTie {
	if len(list) == 0 {
		return IslandTie{}
	}
	return list[tie]
}
