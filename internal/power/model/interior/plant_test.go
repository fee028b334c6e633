package interior

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// wholePlant draws one whose limits are all a few whole MW, so that its best response is in whole MW too.
func wholePlant(random *rand.Rand) ([]Unit, []*Plant) {
	upTo := func(n int) float64 { return float64(random.IntN(n + 1)) }
	g := grid.Gen{ID: 1, InService: true, MinMW: -upTo(1), MaxMW: 2 + upTo(3), RampUp: upTo(1), RampDown: upTo(1)}
	r, m := &grid.Region{Gens: []grid.Gen{g}}, grid.Market{RampMinutes: upTo(2)}
	for product := range 4 {
		m.Products = append(m.Products, grid.Product{Direction: []string{grid.Up, grid.Down}[random.IntN(2)], Minutes: upTo(3)})
		r.Reserves = append(r.Reserves, grid.ReserveOffer{Gen: 1, Product: product + 1, MW: 1 + upTo(1)})
	}
	r = r.Under(m, map[int]float64{1: upTo(2)})
	return WithAwards(r, []Unit{NewUnit(r.Gens[0], UnitKey{Source: Source{Generator, 1}}, 0, 0, 0)})
}

func TestAPlantHasNoRegretJustWhereNothingEarnsMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := range 300 {
		units, plants := wholePlant(random)
		p, margins, mw := plants[0], make([]float64, len(units)), make([]float64, len(units))
		for i := range margins {
			margins[i] = float64(random.IntN(9) - 3)
		}
		var each func(unit int, earned float64, do func(earned float64))
		each = func(i int, earned float64, do func(float64)) {
			if i < len(units) {
				for mw[i] = units[i].MinMW; mw[i] <= units[i].MaxMW; mw[i]++ {
					each(i+1, earned+margins[i]*mw[i], do)
				}
			} else if p.OverMW(mw) == 0 {
				do(earned)
			}
		}
		best := -1e9
		each(0, 0, func(earned float64) { best = max(best, earned) })
		each(0, 0, func(earned float64) {
			regret := p.Regret(mw, 0.5, func(i int, direction float64) float64 { return units[i].Gain(mw[i], direction, margins[i]) - 0.01 })
			if (regret == 0) != (earned == best) {
				t.Fatalf("plant %d earns %v of %v at %v, with a regret of %v", n, earned, best, mw, regret)
			}
		})
	}
}
