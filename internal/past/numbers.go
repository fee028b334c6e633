package past

import (
	"math"

	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/wire"
)

const tenThousandths = 1e4 // $/h

// An Entry is a figure for one generator, bus or branch.
type Entry struct {
	ID    int
	Value float64
}

// roundedPerH leaves a sum as it is if that has too many digits for four decimals.
func roundedPerH(x float64) float64 {
	if math.Abs(x*tenThousandths) < coding.MaxSteps {
		return coding.Rounded(x, tenThousandths)
	}
	return x
}

func codeEntries(c *wire.Coder, list *[]Entry, codeValue func(*wire.Coder, *float64)) {
	coding.ByID(c, list, func(e *Entry) *int { return &e.ID }, func(e *Entry) { codeValue(c, &e.Value) })
}

func codeMillionths(c *wire.Coder, v *float64) { coding.Millionths(c, v, 0) }
