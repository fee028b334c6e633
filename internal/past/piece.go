package past

import (
	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Border is what is kept of one region's boundary values.
type Border struct {
	Region int
	Ties   []int
	Sums   [][]byte // the priced ones, still encoded
}

// ReadBorders reads those in the piece that an agent of format 2 stored of a dispatch which it had sealed.
// It begins after the dispatch's head, and leaves the rest unread.
func ReadBorders(c *wire.Coder) (borders []Border) {
	all(ofPart((*Part).codeQuantities), ofPart((*Part).codePrices), fixed(64))(c)
	var lastPath []merkle.Hash
	wire.Each(c, &borders, pool.MaxAgents, func(c *wire.Coder, b *Border) {
		all(integer, integer, integer, integer, fixed(6*32))(c) // its leaf
		wire.Uint(c, &b.Region)
		all(list(integer), boundaryValues)(c)
		wire.Each(c, &b.Ties, coding.MaxEntries, func(c *wire.Coder, id *int) {
			wire.Uint(c, id)
			all(integer, integer, boolean, float, mostlyZero, integer)(c)
		})
		boundaryLimits(c)
		wire.Each(c, &b.Sums, coding.MaxEntries, func(c *wire.Coder, sum *[]byte) { *sum = capture(c, pricedSum) })
		all(afterSums, optional(hash, hash), ofPart((*Part).codeExchanges))(c)
		var path []merkle.Hash
		wire.Path(c, &path, lastPath, 64)
		lastPath = path
	})
	return borders
}
