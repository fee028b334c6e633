package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// One $20 unit with no telemetry can move 10 MW in an interval, and load rises by just that. In exact figures nothing is ever short.
// But the unit ramps from its last set point, which lacks the watts by which its island's balance gave way.
func TestLoadThatRisesByExactlyARampLimitIsNeitherShortNorRefused(t *testing.T) {
	for _, market := range []grid.Market{{RampMinutes: 5, Penalties: grid.Penalties{ShortagePrice: 5000}}, {RampMinutes: 5}} {
		p := newTestPool()
		for loadMW := 100.0; loadMW <= 150; loadMW += 10 {
			c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}, Area: 1}, {Bus: grid.Bus{ID: 2, LoadMW: loadMW}, Area: 2}}}
			c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20, RampUp: 2, RampDown: 2}}
			c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1}}
			data := c.Split(map[int]int{1: 1, 2: 2})
			for i, r := range data {
				data[i] = r.Under(market, p.published[r.ID].SetPointsMW())
			}
			iv, err := p.play(data)
			if err != nil {
				t.Errorf("%g MW is refused: %v", loadMW, err)
				break
			}
			if lmp := iv.dispatch.LMP[2]; math.Abs(lmp-20) > 0.01 {
				t.Errorf("%g MW has a price of %.2f, and not 20", loadMW, lmp)
				break
			}
		}
	}
}
