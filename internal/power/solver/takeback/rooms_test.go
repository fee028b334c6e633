package takeback

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A plant has three full rooms and two movers. Bid 2 is at a bound, and feels the one change of prices that those do not.
// Its price has fallen by 4 too much. The first room has only so much price to give up.
func TestRoomsTakeUpABreachOnlyIfNoneOfTheirPricesMustFallBelowZero(t *testing.T) {
	uses := []market.Uses{
		{{Row: 0, PerMW: 1}, {Row: 1, PerMW: 1}},
		{{Row: 1, PerMW: 1}, {Row: 2, PerMW: 1}},
		{{Row: 0, PerMW: 1}, {Row: 1, PerMW: 1}, {Row: 2, PerMW: 1}},
	}
	for _, c := range []struct {
		firstPrice float64
		want       []float64
		left       int
	}{{5, []float64{-4, 4, -4}, 0}, {3, []float64{0, 0, 0}, 1}} {
		moved := make([]float64, len(uses))
		rooms := Rooms{Rows: []int{2, 0, 1}, PlantOf: func(int) int { return 1 }, UsesOf: func(bid int) market.Uses { return uses[bid] }}
		rooms.Reprice = func(byRow map[int]float64) {
			for j, move := range byRow {
				moved[j] += move
			}
		}
		rooms.Breaches = func() (list []market.Breach) {
			if by := uses[2].Earns(moved) - 4; by < -1e-9 {
				list = append(list, market.Breach{Figure: market.Figure{Kind: market.BidMargin, Index: 2}, By: by})
			}
			if by := c.firstPrice + moved[0]; by < -1e-9 {
				list = append(list, market.Breach{Figure: market.Figure{Kind: market.RowMultiplier, Index: 0}, By: by})
			}
			return list
		}
		left := rooms.Settle([]Mover{{Index: 0}, {Index: 1}})
		dense.AddScaled(moved, -1, c.want)
		if len(left) != c.left || !dense.Within(1e-12, moved...) || c.left > 0 && math.Abs(left[0].By+4) > 1e-12 {
			t.Errorf("with a first price of %g, the moves are off by %v, and leave %v", c.firstPrice, moved, left)
		}
	}
}
