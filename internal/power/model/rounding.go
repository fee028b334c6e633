package model

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// Published numbers are whole multiples of a decimal step, so that they
// survive JSON exactly and anyone can redo their encoding with integers.
const (
	StepsPerUnit   = 1e6  // MW and $/MWh
	StepsPerDollar = 1e4  // $/h
	maxSteps       = 1e15 // 15 digits, which a float64 always carries
)

// What a region tolerates in a dispatch that it signs. Each is a small multiple
// of the stopping rule, so that a converged round passes, and no more, because
// a coordinator could use up every region's tolerance in the same direction.
const (
	LastDecimal = 1 / StepsPerUnit
)

// Rounded returns the nearest multiple of 1/steps, and never negative zero.
func Rounded(x, steps float64) float64 { return float64(int64(math.Round(x*steps))) / steps }

func onStep(x, steps float64) bool { return math.Abs(x*steps) < maxSteps && Rounded(x, steps) == x }

// roundedSum is rounded for a figure that may have any size. With penalty prices even an absurd load is
// dispatched, and its payment must be published as it is. Beyond 15 digits a float64 has no decimal to spare.
func roundedSum(x, steps float64) float64 {
	if math.Abs(x*steps) < maxSteps {
		return Rounded(x, steps)
	}
	return x
}

func validSum(x, steps float64) bool { return dense.Within(MaxMoney, x) && roundedSum(x, steps) == x }

// RoundedFigure rounds a bus's price or a pair's overload. A series capacitor can magnify either beyond 15 digits.
func RoundedFigure(x float64) float64 { return roundedSum(x, StepsPerUnit) }

// RoundedPerH rounds a sum in $/h as a dispatch publishes it.
func RoundedPerH(x float64) float64 { return roundedSum(x, StepsPerDollar) }
