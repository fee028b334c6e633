package solve

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// Bus 1 is on the boundary, but its tie is open. Its only other way is a line beside a capacitor that all but cancels it,
// so each MW that it exports drives 270,000 round the two. The last decimal of its output is then 0.27 MW on their ratings.
// A refusal is right, and most of these intervals end in one from the central solve.
func TestTheLastDecimalOfAnOutputOverloadsNoLoopInsideARegion(t *testing.T) {
	const linePU, capacitorPU, limitMW = 0.1, -0.099999630635382, 70
	for step := range 20 {
		c := grid.Case{BaseMVA: 100,
			Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1, LoadMW: 100}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 100}}, {Bus: grid.Bus{ID: 4}}},
			Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MinMW: 30, MaxMW: 150, C1: float64(step - 30), C2: 0.01},
				{ID: 2, Bus: 2, InService: true, MaxMW: 240, C1: 10}},
			Branches: []grid.CaseBranch{
				{ID: 1, From: 1, To: 2, InService: true, ReactancePU: capacitorPU, LimitMW: limitMW},
				{ID: 2, From: 1, To: 2, InService: true, ReactancePU: linePU, LimitMW: limitMW},
				{ID: 3, From: 2, To: 3, InService: true, ReactancePU: 0.05},
				{ID: 4, From: 1, To: 4, ReactancePU: 0.1}}}
		data := c.Split(map[int]int{1: 2, 2: 2, 3: 1, 4: 3})
		for _, r := range data {
			r.Penalties = grid.DefaultMarket().Penalties
		}
		out := new(Pool).Interval(t.Context(), data, Options{Method: model.Method{Bids: true, Relative: true, Window: 0.04}})
		if out.Refusal != nil {
			continue
		}
		exportMW := out.Results[1].Outputs.Gens[0].MW - 100
		if mw := math.Abs(exportMW * linePU / (linePU + capacitorPU)); mw > limitMW+0.01 {
			t.Errorf("step %d: the published outputs put %.2f MW on a rating of %d", step, mw, limitMW)
		}
	}
}
