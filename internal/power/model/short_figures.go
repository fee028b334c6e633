package model

import (
	"math"
	"math/bits"

	"tieline.dev/tieline/internal/wire"
)

// A figure that has few digits travels in few bytes. These encodings carry every other figure too, and each in one way.

const (
	mostBinaryDigits = 48      // after the point
	mostBinarySteps  = 1 << 48 // of a figure that is sent as a count of steps
)

// InSteps rounds a figure to a whole number of steps, which must be a power of two.
func InSteps(x, step float64) float64 { return float64(math.Round(x/step)*step) + 0 }

// binaryDigits is the fewest after the point that give every figure of a list, if they make small counts of steps.
func binaryDigits(list []float64) (digits int, short bool) {
	const fractionBits, bias = 52, 1023
	largest := 0.0
	for _, x := range list {
		if x == 0 {
			continue
		}
		word := math.Float64bits(x)
		exponent := int(word<<1>>(fractionBits+1)) - bias
		digits = max(digits, fractionBits-exponent-bits.TrailingZeros64(word|1<<fractionBits))
		if digits > mostBinaryDigits {
			return 0, false
		}
		largest = max(largest, math.Abs(x))
	}
	return digits, math.Ldexp(largest, digits) < mostBinarySteps
}

// codeStepped codes one more than a list's binary digits, and then each figure as a count of steps (signed).
// For a list that has no such form, it codes a 0, and then each as codeMostlyZero does.
func codeStepped(c *wire.Coder, list *[]float64, limit int) {
	form := func() int {
		if digits, short := binaryDigits(*list); short {
			return digits + 1
		}
		return 0
	}
	sent := form()
	wire.Uint(c, &sent)
	if sent == 0 {
		wire.Each(c, list, limit, codeMostlyZero)
	} else {
		steps := math.Ldexp(1, min(sent-1, mostBinaryDigits))
		wire.Each(c, list, limit, func(c *wire.Coder, x *float64) {
			count := int64(*x * steps)
			wire.Int(c, &count)
			if c.Decoding() {
				*x = float64(count) / steps
			}
		})
	}
	if c.Decoding() && form() != sent {
		c.Fail("a list is not written in its shortest form")
	}
}

// decimalSteps go by the number of decimals.
var decimalSteps = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

const noDecimal = int64(len(decimalSteps))

// decimalForm is a figure's count of steps times eight, plus its number of decimals. It is noDecimal if those are too many.
func decimalForm(x float64) int64 {
	for decimals, steps := range decimalSteps {
		if onStep(x, steps) {
			return int64(math.Round(x*steps))*(noDecimal+1) + int64(decimals)
		}
	}
	return noDecimal
}

// CodeDecimal codes a figure's decimalForm (signed), and then a float if that is noDecimal. A reading of a few digits takes two or three bytes.
func CodeDecimal(c *wire.Coder, x *float64) {
	form := decimalForm(*x)
	wire.Int(c, &form)
	if decimals := form & noDecimal; decimals == noDecimal {
		c.Float(x)
	} else if c.Decoding() {
		*x = float64((form-decimals)/(noDecimal+1)) / decimalSteps[decimals]
	}
	if c.Decoding() && decimalForm(*x) != form {
		c.Fail("a number is not written in its shortest form")
	}
}
