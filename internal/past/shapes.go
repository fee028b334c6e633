package past

import "tieline.dev/tieline/internal/wire"

// A report's signature covers its bytes, so to check it a reader need only find where they end. This file has the
// shape of each thing that a report holds. It keeps none of the figures, and takes time in proportion to their bytes.

// A shape reads past one value.
type shape func(*wire.Coder)

func integer(c *wire.Coder) { readInteger(c) } // signed or not
func float(c *wire.Coder)   { c.Float(new(float64)) }
func boolean(c *wire.Coder) { c.Bool(new(bool)) }

func readInteger(c *wire.Coder) (n uint64) {
	wire.Uint(c, &n)
	return n
}

func fixed(bytes int) shape { return func(c *wire.Coder) { c.Fixed(make([]byte, bytes)) } }

func all(shapes ...shape) shape {
	return func(c *wire.Coder) {
		for _, skip := range shapes {
			skip(c)
		}
	}
}

// list is a count, and then that many entries.
func list(entry ...shape) shape {
	skip := all(entry...)
	return func(c *wire.Coder) {
		for left := readInteger(c); left > 0; left-- {
			if c.Unread() == 0 {
				c.Fail("the data ends early")
				return
			}
			skip(c)
		}
	}
}

// tagged is an integer, and then whatever the cases give for its value.
func tagged(cases map[uint64]shape) shape {
	return func(c *wire.Coder) {
		if skip := cases[readInteger(c)]; skip != nil {
			skip(c)
		}
	}
}

// optional is an integer, and then more unless that is 0.
func optional(more ...shape) shape {
	skip := all(more...)
	return func(c *wire.Coder) {
		if readInteger(c) != 0 {
			skip(c)
		}
	}
}

// ofPart is the shape of some of a part's fields.
func ofPart(code func(*Part, *wire.Coder)) shape { return func(c *wire.Coder) { code(new(Part), c) } }

// Equipment and limits.
var (
	hash       = fixed(32)
	floats     = list(float)
	mostlyZero = optional(float)
	byID       = list(integer, float)
	rating     = tagged(map[uint64]shape{0: float})
	branch     = all(integer, integer, integer, boolean, float, mostlyZero)
	tie        = all(branch, integer)
	interfaces = list(integer, list(integer), optional(float), optional(float))
	ratings    = all(list(rating, rating), interfaces)
	lineBounds = all(integer, float, float)
	pairName   = all(integer, integer, boolean)
	note       = all(floats, floats, list(pairName, float, float, float))
	count      = shape(func(c *wire.Coder) { new(Count).Code(c) })

	// The region's number, or a mark and then a gain, that number, and perhaps the capacitors. And then its buses.
	boundaryBuses = all(
		tagged(map[uint64]shape{1 << 63: all(integer, integer), 1<<63 + 1: all(integer, integer, list(byID))}),
		list(integer),
	)
	links      = list(integer, integer, float)
	equivalent = all(boundaryBuses, links, list(tie), hash) // that hash is of its lines
)

// The values in a report of format 1 or 2.
var (
	bid        = all(mostlyZero, mostlyZero, float, float, tagged(map[uint64]shape{0: list(mostlyZero)}))
	bids       = all(optional(integer, hash, list(mostlyZero)), list(bid), list(bid))
	offer      = all(mostlyZero, mostlyZero, mostlyZero, mostlyZero, mostlyZero, list(float, float))
	disclosure = all(
		integer, list(integer, mostlyZero, mostlyZero), list(integer, integer, boolean, offer), // buses and generators
		list(branch, rating, rating), list(tie, rating, rating), interfaces,
	)
	valuesAfterBase = all(
		list(floats), optional(bids), boolean, // slopes and bids
		list(lineBounds, byID), ratings, // monitored lines
		integer, float, float, boolean, integer, // the solver's progress
		optional(float, float, float, float), // residuals
		list(mostlyZero, mostlyZero),         // exports
		optional(floats, float, float),       // support
		optional(note), optional(disclosure),
	)
)

// A report's result.
var (
	sumKind   = tagged(map[uint64]shape{256: all(float, float)}) // that kind is an interface whose limits cross
	pricedSum = all(sumKind, integer, integer, list(integer, integer, float), rating, rating, float, mostlyZero,
		integer)
	// The angles and prices, and then all up to the priced sums. In a dispatch the ties come between the two.
	boundaryValues = all(floats, floats, floats, floats)
	boundaryLimits = all(
		list(mostlyZero), byID, // shadow prices
		ratings, floats, mostlyZero, mostlyZero, // limits
		floats, list(integer, integer), // curtailments
		list(integer, integer, optional(boolean, float, mostlyZero)), // islands
	)
	afterSums = all(
		byID, count, // meters and contingencies
		tagged(map[uint64]shape{2: byID, 3: byID}), mostlyZero, // interchange and rounding
	)
	boundary = all(boundaryValues, boundaryLimits, list(pricedSum), afterSums)
	standIn  = all(floats, list(lineBounds), ratings, screening, mostlyZero)
	result   = all(
		ofPart((*Part).codeQuantities), ofPart((*Part).codePrices), boundary, list(lineBounds), standIn,
		hash, hash, list(integer, integer), ofPart((*Part).codeListing), integer, integer, // the rest of its part
		fixed(64), fixed(nonceBytes), // its endorsement and its nonce
	)
)

// screening is what a stand-in holds for N-1. Its first number is 0, or 1 more than a flag for each of three lists.
func screening(c *wire.Coder) {
	form := readInteger(c)
	if form == 0 {
		return
	}
	all(note, count, list(integer))(c)
	for bit, skip := range []shape{list(pairName), byID, list(pairName)} {
		if (form-1)>>bit&1 == 1 {
			skip(c)
		}
	}
}

// capture returns the bytes that read consumes.
func capture(c *wire.Coder, read shape) []byte {
	before := c.Peek()
	read(c)
	return before[:len(before)-c.Unread()]
}

func captureRest(c *wire.Coder) []byte { return capture(c, fixed(c.Unread())) }
