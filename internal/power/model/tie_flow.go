package model

import (
	"math"

	"tieline.dev/tieline/internal/wire"
)

// A TieFlow is one tie's share of an exchange. It has six decimals, unless that would take over 15 digits.
type TieFlow struct {
	Branch   int
	ImportMW float64 // into the region that lists it
	Price    float64 // at which that is settled
}

func (t *TieFlow) valid() bool {
	return validFigure(t.ImportMW) && validFigure(t.Price)
}

func codeTieFlows(c *wire.Coder, list *[]TieFlow) {
	lastID := 0
	wire.Each(c, list, MaxTies, func(c *wire.Coder, t *TieFlow) {
		gap := t.Branch - lastID
		wire.Uint(c, &gap)
		if gap == 0 || gap > MaxID-lastID {
			c.Fail("a tie is repeated or out of range")
		}
		lastID += gap
		if c.Decoding() {
			t.Branch = lastID
		}
		codeFigure(c, &t.ImportMW)
		codeFigure(c, &t.Price)
	})
}

// TiesAddUp reports whether an exchange's ties and links give its totals, to within twice what their rounding can explain.
func (x *Exchange) TiesAddUp() bool {
	mw, perH, prices := x.LinksMW, x.LinksPerH, 0.0
	sizeMW, sizePerH := math.Abs(mw), math.Abs(perH)
	for _, t := range x.Ties {
		paid := float64(t.ImportMW * t.Price)
		mw, sizeMW = mw+t.ImportMW, sizeMW+math.Abs(t.ImportMW)
		perH, sizePerH = perH+paid, sizePerH+math.Abs(paid)
		prices += math.Abs(t.Price)
	}
	const relative = 1e-9
	return math.Abs(mw-x.ImportMW) <= LastDecimal*float64(len(x.Ties)+2)+relative*sizeMW &&
		math.Abs(perH-x.PaymentPerH) <= 2/StepsPerDollar+LastDecimal*(sizeMW+prices)+relative*sizePerH
}
