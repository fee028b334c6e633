package solve

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// othersLossesMW is what region 2 takes of the losses, if region 1 gives its own line this resistance and point.
// Each region sends 500 MW over a line of its own, which truly loses 2% of that.
func othersLossesMW(t *testing.T, resistancePU, pointMW float64) float64 {
	c := grid.Case{BaseMVA: 100}
	for i, loadMW := range []float64{0, 500, 500, 0} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1, LoadMW: loadMW}})
	}
	for i, r := range []float64{resistancePU, 0, 0.004} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: i + 1, To: i + 2, InService: true, ReactancePU: 0.04, ResistancePU: r})
	}
	for i, bus := range []int{1, 4} {
		c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: bus, InService: true, MaxMW: 2000, C1: 20, C2: 0.01})
	}
	m, regions := grid.DefaultMarket(), c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2})
	m.LossPriceCap = 10000
	for i, mw := range []float64{pointMW, -500} {
		regions[i].Lines[0].PointMW = mw
		regions[i] = regions[i].Under(m, nil)
	}
	out := new(Pool).Interval(t.Context(), regions, Options{Method: model.Method{Bids: true}})
	if out.Refusal != nil {
		t.Fatal(out.Refusal)
	}
	return out.Results[1].Outputs.LossMW
}

func TestARegionsFalseLossFiguresMoveNoOtherRegionsLosses(t *testing.T) {
	if openbug.Expect(t, "the other region takes") {
		return
	}
	trueMW := othersLossesMW(t, 0.004, 500)
	for lie, mw := range map[string]float64{
		"a slope of 0.25":     othersLossesMW(t, 2.5, 10),
		"a slope of 0.05":     othersLossesMW(t, 0.5, 10),
		"the true slope":      othersLossesMW(t, 0.2, 10),
		"the true resistance": othersLossesMW(t, 0.004, -500),
	} {
		if mw > trueMW+0.01 || mw < trueMW-0.01 {
			t.Errorf("after a lie with %s the other region takes %.1f MW, and not %.1f", lie, mw, trueMW)
		}
	}
}
