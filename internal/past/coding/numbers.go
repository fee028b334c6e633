// Package coding has the encodings in which the past formats signed a region's figures. It is frozen, as package past is.
//
// It fills the types of today's model, but calls none of their Code methods, and names each field that it reads.
// So those types may gain fields, and their encodings may change, with no change here.
package coding

import (
	"bytes"
	"encoding/binary"
	"math"

	"tieline.dev/tieline/internal/wire"
)

// These are the bounds of the past formats. Some are marks too, so they must not follow today's.
const (
	MaxID      = 1<<31 - 1
	MaxEntries = 1 << 20
	MaxTies    = 1 << 15
	MaxBorder  = 1 << 13 // boundary buses

	// A figure is a whole number of steps, of at most 15 digits. A count of MaxSteps is a mark.
	MaxSteps   = 1e15
	millionths = 1e6 // MW and $/MWh
	billionths = 1e9 // a few shadow prices
)

// Rounded is the nearest whole number of steps.
func Rounded(x, steps float64) float64 { return float64(int64(math.Round(x*steps))) / steps }

func onStep(x, steps float64) bool { return math.Abs(x*steps) < MaxSteps && Rounded(x, steps) == x }

// ByID codes a list that ascends by ID. Each ID is given less the one before, and then code has the rest of its entry.
func ByID[T any](c *wire.Coder, list *[]T, id func(*T) *int, code func(*T)) {
	lastID := 0
	wire.Each(c, list, MaxEntries, func(c *wire.Coder, e *T) {
		gap := *id(e) - lastID
		wire.Uint(c, &gap)
		if gap == 0 || gap > MaxID-lastID {
			c.Fail("an ID is repeated or out of range")
		}
		lastID += gap
		if c.Decoding() {
			*id(e) = lastID
		}
		code(e)
	})
}

// codeSteps codes a figure as its number of steps less base, and returns that number.
func codeSteps(c *wire.Coder, v *float64, steps float64, base int64) int64 {
	difference := int64(math.Round(*v*steps)) - base
	wire.Int(c, &difference)
	if c.Decoding() {
		*v = float64(base+difference) / steps
		if !onStep(*v, steps) {
			c.Fail("a number has over 15 digits")
		}
	}
	return base + difference
}

// Millionths codes a figure as its number of those less base, and returns that number.
func Millionths(c *wire.Coder, v *float64, base int64) int64 {
	return codeSteps(c, v, millionths, base)
}

// codeFigure is Millionths for a figure that may be any double. One that is not on a step follows a mark.
func codeFigure(c *wire.Coder, v *float64, base int64) int64 {
	count := int64(MaxSteps)
	if onStep(*v, millionths) {
		count = int64(math.Round(*v * millionths))
	}
	difference := count - base
	wire.Int(c, &difference)
	count = base + difference
	if count == MaxSteps {
		c.Float(v)
	} else if c.Decoding() {
		*v = float64(count) / millionths
	}
	if onStep(*v, millionths) == (count == MaxSteps) {
		c.Fail("a number is not written in its shortest form")
	}
	return count
}

// Shadow codes a shadow price in millionths or, after a mark, in billionths.
func Shadow(c *wire.Coder, shadow *float64) {
	first := int64(math.Round(*shadow * millionths))
	if !onStep(*shadow, millionths) && onStep(*shadow, billionths) {
		first = MaxSteps
	}
	wire.Int(c, &first)
	if first == MaxSteps {
		codeSteps(c, shadow, billionths, 0)
	} else if c.Decoding() {
		*shadow = float64(first) / millionths
	}
	if onStep(*shadow, millionths) == (first == MaxSteps) {
		c.Fail("a price has over 15 digits, or needless decimals")
	}
}

// Rare codes a number. If rare is true, a mark that the number cannot be comes first, and then what codeExtra
// codes. It reports whether there was such a mark.
func Rare(c *wire.Coder, n *int, mark uint64, rare bool, codeExtra func()) bool {
	first := uint64(*n)
	if rare {
		first = mark
	}
	wire.Uint(c, &first)
	switch {
	case first == mark:
		codeExtra()
		wire.Uint(c, n)
	case first > math.MaxInt:
		c.Fail("an integer is out of range")
	case c.Decoding():
		*n = int(first)
	}
	return first == mark
}

// Marked reports whether a field is there that was left out while it was empty. Such a field came just before a list,
// and began with a count that is beyond that list's limit.
func Marked(c *wire.Coder, limit int, filled bool) bool {
	mark := binary.AppendUvarint(nil, uint64(limit+1))
	if !filled && !bytes.HasPrefix(c.Peek(), mark) {
		return false
	}
	c.Fixed(mark)
	return true
}

// codeSparse codes figures that are mostly zero.
func codeSparse(c *wire.Coder, figures ...*float64) {
	for _, v := range figures {
		set := *v != 0
		c.Bool(&set)
		if set {
			c.Float(v)
		}
		if set && *v == 0 {
			c.Fail("a zero is written out in full")
		}
	}
}

func codeNumbers(c *wire.Coder, numbers ...*int) {
	for _, n := range numbers {
		wire.Uint(c, n)
	}
}

func codeList[T any](c *wire.Coder, list *[]T, code func(*T)) {
	wire.Each(c, list, MaxEntries, func(_ *wire.Coder, entry *T) { code(entry) })
}
