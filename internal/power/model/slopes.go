package model

import (
	"encoding/binary"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A large region's slopes are nearly all of its ADMM reports, and new in every round. Rounds that only find
// prices to bid at need few of their digits. So a row may be short: each of its floats then ends in zeros, which do not travel.

const (
	shortBytes = 4 // which keep six digits
	shortZeros = 64 - 8*shortBytes
)

// Shorten rounds a row of slopes in place.
func Shorten(row []float64) {
	for i, slope := range row {
		row[i] = math.Float64frombits((math.Float64bits(slope) + 1<<(shortZeros-1)) >> shortZeros << shortZeros)
	}
}

func isShort(row []float64) bool {
	return !slices.ContainsFunc(row, func(slope float64) bool { return math.Float64bits(slope)<<(64-shortZeros) != 0 })
}

// codeSlopes codes whether a row is short, and then the row.
func codeSlopes(c *wire.Coder, row *[]float64) {
	short := isShort(*row)
	c.Bool(&short)
	if short {
		wire.Each(c, row, maxColumns, codeShort)
		return
	}
	c.Floats(row)
	if isShort(*row) {
		c.Fail("short slopes are written out in full")
	}
}

func codeShort(c *wire.Coder, slope *float64) {
	var bytes [8]byte
	if *slope != 0 { // zero has no sign
		binary.BigEndian.PutUint64(bytes[:], math.Float64bits(*slope))
	}
	c.Fixed(bytes[:shortBytes])
	if !c.Decoding() {
		return
	}
	*slope = math.Float64frombits(binary.BigEndian.Uint64(bytes[:]))
	if math.IsNaN(*slope) || math.IsInf(*slope, 0) || *slope == 0 && math.Signbit(*slope) {
		c.Fail("a slope is NaN, infinite or negative zero")
	}
}
