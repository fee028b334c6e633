package coordinator

import (
	"testing"
)

// The hostile region has a piece with no tie. Once that is held it has no offer either, and the central solve prices it at 10²¹.
func TestAHeldIslandOfALiarCannotHaveTheIntervalRefused(t *testing.T) {
	t.Parallel()
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	if end, err := playEdgeDraw(vastDraws+201, true); err != nil {
		t.Errorf("%s: %v", end, err)
	}
}

// The grid has a few lines, and its overloads are under 10⁸ MW. A shadow price of 2 × 10⁹ is rounded beside a price of $31.
func TestTheRoundingOfPricesAtAHighCapFloodsNobody(t *testing.T) {
	t.Parallel()
	data := tunedGrid(302, 1./60_000, true)
	for _, r := range data {
		r.ContingencyPriceCap = 100_000
		for i := range r.Lines {
			if r.Lines[i].MWPerRad < 0 {
				r.Lines[i].ShiftMW = 1000
			}
		}
	}
	if iv := newTestPool().centrally().playUnjudged(t, data); len(iv.leftOut) > 0 {
		t.Errorf("left out: %v", iv.leftOut)
	}
}
