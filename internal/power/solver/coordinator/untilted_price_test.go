package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// The two marginal units differ by 1/10,000 in what they put on a full line, so the load's price moves 5,000 times as far as theirs move apart.
// The replicas move no output, and pass a change of prices off as the tilt of other offers.
func TestReplicasThatAllLieMoveAnUntiltedPriceOnlyByAMagnifiedTilt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const magnification = 5000
	worst := worstUntiltedPrice()
	if t.Logf("they moved the price by $%.4f", worst); worst == 0 || worst > 2*model.TieRise*magnification {
		t.Error("that is too much, or no lie was told")
	}
}

// worstUntiltedPrice is the furthest that they can move the load's price in a dispatch that is sealed.
func worstUntiltedPrice() float64 {
	const truePrice = 15.001
	data := sketch{regions: []int{1, 1, 2}, loadsMW: []float64{0, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 10.001}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 2e-5, 0), sketchedLine(1, 3, 0.1, 100), sketchedLine(2, 3, 0.1, 0)}}.split()
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), nil)
	}
	worst := 0.0
	for _, balance := range []float64{-9e-6, -1.4e-6, 2.4e-6, 9e-6} {
		for shadow := 1e-3; math.Abs(shadow) < 1; shadow *= -1.1 {
			g, err := newTable(true).play(data, nil, takingBack(func(_ *market.Problem, p, d *market.Point) {
				clear(d.TakenMW)
				for j, multiplier := range p.Multipliers {
					if multiplier != 0 {
						d.Multipliers[j] = shadow
					}
				}
				d.Multipliers[0], d.Untilted = balance, true
			}), NewSolver(hard), NewSolver(hard))
			if err == nil {
				worst = max(worst, math.Abs(g.results[2].Outputs.Prices[0].LMP-truePrice))
			}
		}
	}
	return worst
}
