package past

import (
	"math"

	"tieline.dev/tieline/internal/wire"
)

const (
	maxID      = 1<<31 - 1
	maxEntries = 1 << 20

	// A figure is a whole number of steps, of at most 15 digits.
	maxSteps       = 1e15
	tenThousandths = 1e4 // $/h
	millionths     = 1e6 // MW and $/MWh
	billionths     = 1e9 // a few shadow prices
)

// An Entry is a figure for one generator, bus or branch.
type Entry struct {
	ID    int
	Value float64
}

func rounded(x, steps float64) float64 { return float64(int64(math.Round(x*steps))) / steps }

func onStep(x, steps float64) bool { return math.Abs(x*steps) < maxSteps && rounded(x, steps) == x }

// roundedPerH leaves a sum as it is if that has too many digits for four decimals.
func roundedPerH(x float64) float64 {
	if math.Abs(x*tenThousandths) < maxSteps {
		return rounded(x, tenThousandths)
	}
	return x
}

// codeEntries codes a list that ascends by ID. Each ID is given less the one before.
func codeEntries(c *wire.Coder, list *[]Entry, codeValue func(*wire.Coder, *float64)) {
	lastID := 0
	wire.Each(c, list, maxEntries, func(c *wire.Coder, e *Entry) {
		gap := e.ID - lastID
		wire.Uint(c, &gap)
		if gap == 0 || gap > maxID-lastID {
			c.Fail("an ID is repeated or out of range")
		}
		lastID += gap
		if c.Decoding() {
			e.ID = lastID
		}
		codeValue(c, &e.Value)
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

func codeMillionths(c *wire.Coder, v *float64) { codeSteps(c, v, millionths, 0) }

// codeShadow codes a shadow price in millionths or, after a mark that no such number can be, in billionths.
func codeShadow(c *wire.Coder, shadow *float64) {
	const fineMark = maxSteps
	first := int64(math.Round(*shadow * millionths))
	if !onStep(*shadow, millionths) && onStep(*shadow, billionths) {
		first = fineMark
	}
	wire.Int(c, &first)
	if first == fineMark {
		codeSteps(c, shadow, billionths, 0)
	} else if c.Decoding() {
		*shadow = float64(first) / millionths
	}
	if onStep(*shadow, millionths) == (first == fineMark) {
		c.Fail("a price has over 15 digits, or needless decimals")
	}
}

// codeRare codes a number. If rare is true, a mark that the number cannot be comes first, and then what codeExtra
// codes. It reports whether there was such a mark.
func codeRare(c *wire.Coder, n *int, mark uint64, rare bool, codeExtra func()) bool {
	first := uint64(*n)
	if rare {
		first = mark
	}
	wire.Uint(c, &first)
	switch {
	case first == mark:
		codeExtra()
		wire.Uint(c, n)
	case first > maxID:
		c.Fail("an integer is out of range")
	case c.Decoding():
		*n = int(first)
	}
	return first == mark
}
