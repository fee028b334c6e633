package past

import (
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// This file is shapes.go for the reports of formats 3 and 4.

// read is the shape of what a reader takes.
func read[T any](reader func(*wire.Coder, *T)) shape {
	return func(c *wire.Coder) { reader(c, new(T)) }
}

func times(n int, entry shape) shape {
	return func(c *wire.Coder) {
		for range n {
			entry(c)
		}
	}
}

// marked is a field that is left out while it is empty: see coding.Marked.
func marked(limit int, field ...shape) shape {
	skip := all(field...)
	return func(c *wire.Coder) {
		if coding.Marked(c, limit, false) {
			skip(c)
		}
	}
}

// flagged is a byte of flags, and then a field for each that is set, from the lowest.
func flagged(fields ...shape) shape {
	return func(c *wire.Coder) {
		flags := readInteger(c)
		for bit, skip := range fields {
			if flags>>bit&1 == 1 {
				skip(c)
			}
		}
	}
}

func text(c *wire.Coder) { c.Bytes(new([]byte)) }

var (
	nothing    = all()
	sparseList = list(mostlyZero)
	fineParts  = list(tagged(map[uint64]shape{2 * 63: float}))
	tilted     = flagged(float, float)
	terms      = all(byID, mostlyZero, mostlyZero) // the pool's ruling on the outside networks
	ownPairs   = list(pairName, float, float, float)
	count3     = shape(func(c *wire.Coder) { coding.Count(c, new(contingency.Count), new(bool)) })
)

// A report's values.
var (
	bareBid = all(mostlyZero, mostlyZero, float, float, mostlyZero, list(integer, rating))
	bid3    = all(bareBid, tagged(map[uint64]shape{0: sparseList}))
	placing = all(optional(integer, links, list(integer)), list(integer), list(integer))

	branchRatings = all(rating, rating, optional(float, float))
	disclosure3   = all(
		integer, list(integer, mostlyZero, mostlyZero), // buses
		list(integer, integer, boolean, times(6, mostlyZero), list(float, float)), // generators
		list(branch, branchRatings), marked(coding.MaxTies, read(coding.ReadTrade), integer), list(tie, branchRatings),
		interfaces, list(read(coding.ReadLink)),
		list(integer, integer, rating, rating), list(integer, times(5, rating)), list(integer, integer, float), // reserves
	)
	afterMonitored = all(
		read(coding.ReadRatings),
		integer, float, float, boolean, integer, optional(times(4, float)), // the solver's progress
		marked(coding.MaxBorder, terms), list(mostlyZero, mostlyZero), // the ruling, and exports
		optional(floats, float, float, byID),                                           // support
		optional(floats, floats, floats, ownPairs, text, byID, floats, floats, floats), // the note
		optional(disclosure3),
	)
)

func valuesAfterBase3(c *wire.Coder) {
	const abridged, placed = 1, 2
	offer, monitored := bid3, all(lineBounds, byID)
	list(floats)(c) // slopes
	if hasBids := readInteger(c) != 0; hasBids {
		flags := readInteger(c)
		if flags&abridged != 0 {
			all(integer, hash, sparseList)(c)
		}
		if flags&placed != 0 {
			placing(c)
			offer, monitored = all(bareBid, integer), lineBounds
		}
		all(list(offer), list(bid3))(c)
	}
	all(list(integer, integer, integer, rating, rating), list(sparseList, mostlyZero), boolean)(c) // entries and intakes
	all(list(monitored), afterMonitored)(c)
}

// A report's result.
var (
	islands = list(integer, integer, marked(2), integer, optional(boolean, float, mostlyZero, integer))
	tally   = all(times(4, mostlyZero), tilted, mostlyZero)
	losses  = all(rating, list(integer), list(integer, times(4, mostlyZero), tilted, tally, tally), list(integer), floats, fineParts)
	sum     = all(
		sumKind, integer, integer, list(integer, integer, float), rating, rating,
		float, mostlyZero, optional(tilted, mostlyZero, floats), integer, // its price
	)
	takeBack = all(
		floats, floats, fineParts, fineParts, sparseList,
		flagged(nothing, all(floats, fineParts, sparseList)), // its tilted prices
	)
	boundary3 = all(
		floats, floats, fineParts, fineParts, marked(coding.MaxTies, terms, sparseList), // angles, prices and the ruling
		sparseList, byID, read(coding.ReadRatings), floats, mostlyZero, mostlyZero, // limits
		floats, read(coding.Curtailments), islands,
		list(read(coding.ReadLink), times(7, mostlyZero), sparseList, sparseList), read(coding.LinkFlows), // links
		list(integer, integer, times(12, rating)), optional(losses), // reserves and losses
		list(sum), byID, count3, count3, list(integer, integer, float), // contingencies
		flagged(nothing, nothing, sparseList), byID, optional(takeBack, floats), // cuts, interchange and the take-back
	)
	result3 = all(
		read(coding.Outputs), boundary3, marked(1<<17, sparseList, sparseList), list(lineBounds), // with its loss points
		read(coding.ReadAbridged), optional(ownPairs, count3, byID), // its stand-in
		hash, hash, read(coding.Overloads), limits3, read(coding.Losses), integer, integer, hash, // the rest of its part
		list(integer, text, hash), fixed(64), fixed(nonceBytes), // what it knew, its endorsement and its nonce
	)
)

func limits3(c *wire.Coder) { coding.Limits(c, new(model.Listing), new(bool)) }

// afterBase3 is the rest of what an agent signed in a report.
func afterBase3(c *wire.Coder) {
	const hasResult, hasHeaders = 1, 2
	valuesAfterBase3(c)
	flags := readInteger(c)
	if flags&hasHeaders != 0 {
		list(read(func(c *wire.Coder, h *Header) { h.Code(c) }))(c)
	}
	if flags&hasResult != 0 {
		result3(c)
	}
}
