package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// tabulated numbers a case's buses, branches and units from 1. A branch is its two ends, its
// reactance and its rating. A unit is its bus, its most MW, and its linear and quadratic costs.
func tabulated(loadsMW []float64, branches, units [][4]float64) grid.Case {
	c := grid.Case{BaseMVA: 100}
	for i, mw := range loadsMW {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1, LoadMW: mw}})
	}
	for i, b := range branches {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: int(b[0]), To: int(b[1]), InService: true, ReactancePU: b[2], LimitMW: b[3]})
	}
	for i, u := range units {
		c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: int(u[0]), InService: true, MaxMW: u[1], C1: u[2], C2: u[3]})
	}
	return c
}

// firstBusOnALoop has a capacitor in region 1 that magnifies what bus 1 takes up, on line 2. That line has the
// given limits. Bus 11 hangs on the twins 13 and 14, so the loss of one of those moves no other flow.
func firstBusOnALoop(limitMW, emergencyMW float64) []*grid.Region {
	c := tabulated([]float64{39.03, 0.29, 16.98, 44.52, 76.86, 45.81, 52.38, 30.86, 26.99, 34.76}, [][4]float64{
		{1, 2, 0.03338, 0}, {1, 3, 0.15402, 70}, {3, 4, 0.02366, 0}, {3, 5, 0.11123, 0}, {5, 6, 0.07377, 0}, {6, 7, 0.06441, 382},
		{6, 8, 0.60352, 0}, {7, 9, 0.08172, 0}, {8, 10, 0.0231, 0}, {1, 3, -0.108903661004, 0}, {2, 3, 0.33856, 0}, {5, 6, 0.0719, 150.1},
	}, [][4]float64{
		{1, 139.99, 18.1, 0}, {3, 58.82, 11.12, 0.05}, {4, 59.11, 29.98, 0}, {5, 155.27, 59.97, 0.05}, {6, 136.54, 45.71, 0},
		{7, 147.03, 31.25, 0}, {8, 98, 25.14, 0.05}, {9, 100.23, 18.28, 0}, {10, 137.13, 22.88, 0.05},
	})
	c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 11}})
	for id := 13; id <= 14; id++ {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: 10, To: 11, InService: true, ReactancePU: 0.1})
	}
	c.Branches[1].LimitMW, c.Branches[1].EmergencyMW = limitMW, emergencyMW
	return underEveryPrice(c.Split(map[int]int{1: 1, 2: 1, 3: 1, 4: 2, 5: 2, 6: 3, 7: 3, 8: 3, 9: 4, 10: 4, 11: 4}))
}

// underEveryPrice gives every limit a penalty price.
func underEveryPrice(data []*grid.Region) []*grid.Region {
	for _, r := range data {
		r.ShortagePrice, r.SurplusPrice, r.LinePriceCap, r.ContingencyPriceCap = 5000, 1000, 7000, 2000
	}
	return data
}

// wantLine2Within70MW plays a firstBusOnALoop whose line 2 is held to 70 MW by something other than its rating. A refusal would do.
func wantLine2Within70MW(t *testing.T, data []*grid.Region) {
	iv, err := newTestPool().play(data)
	if iv.results == nil {
		return
	}
	if err != nil || len(iv.dispatch.InterfaceOverload) > 0 || iv.security(data).OverMW[2] > 0 || iv.security(data).Singular > 0 {
		t.Fatalf("the dispatch lists an exception, or is wrong by our own slack bus: %v", err)
	}
	if mw := unlistedMW(t, firstBusOnALoop(70, 0), iv, nil); mw > 0.01 {
		t.Errorf("line 2 is %.3g MW over, and that is not listed", mw)
	}
}

func TestAnIslandsLastWattsOverloadNoInterfaceBesideACapacitor(t *testing.T) {
	data := firstBusOnALoop(0, 0)
	for i, r := range data {
		data[i] = r.WithInterfaces([]grid.Interface{{ID: 1, Branches: []int{2}}})
	}
	data[0].Interfaces[0].MinMW, data[0].Interfaces[0].MaxMW = -70, 70
	wantLine2Within70MW(t, data)
}

func TestAnIslandsLastWattsBreakNoPairBesideACapacitor(t *testing.T) {
	data := firstBusOnALoop(0, 70)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{14}}
	}
	wantLine2Within70MW(t, data)
}

// Line 3 is a capacitor in region 1. An ordinary round would end this interval rightly.
func TestARegionWithASensitiveLineIsNotLeftOutForTheCentralSolvesOwnError(t *testing.T) {
	c := tabulated([]float64{19.69, 37.04, 16.48, 48.43, 43.81, 44.32, 67.19, 71.84, 52.47, 19.78, 11.91}, [][4]float64{
		{1, 2, 0.40399, 0}, {2, 3, 0.21216, 0}, {2, 4, -0.699130530537, 266.7}, {4, 5, 0.08224, 339.9}, {4, 6, 0.13124, 0}, {5, 7, 0.71225, 120.6},
		{6, 8, 0.04446, 359.8}, {7, 9, 0.38694, 0}, {8, 10, 0.14164, 0}, {9, 11, 0.11375, 0}, {7, 9, 0.33218, 401.4}, {8, 10, 0.06927, 0},
		{7, 9, 0.07471, 0}, {8, 9, 0.01898, 0}, {8, 10, 0.26947, 0}, {8, 10, 0.65483, 0}, {6, 9, 0.39834, 208.9}, {8, 11, 0.32564, 0},
		{7, 10, 0.09707, 40.1}, {8, 10, 0.26336, 0}, {3, 4, 0.4871, 0}, {6, 8, 0.16595, 0},
	}, [][4]float64{
		{1, 229.08, 37.48, 0}, {3, 170.8, 32.59, 0}, {5, 221.07, 10.23, 0}, {6, 57.15, 40.3, 0.05}, {8, 85.52, 43.38, 0.05},
		{9, 190.72, 53.42, 0.05}, {11, 188.58, 19.97, 0},
	})
	newTestPool().solve(t, underEveryPrice(c.Split(map[int]int{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 1, 7: 2, 8: 2, 9: 2, 10: 2, 11: 2})))
}

// Rounding moves a full line of these grids by more than an ordinary round allows, and by less than a dispatch may be wrong by.
func TestARegionAllowsTheCentralSolveAllTheRoundingThatItHasChecked(t *testing.T) {
	for _, seed := range []uint64{172, 652, 766, 1144, 1288, 2242} {
		data := tunedGrid(seed, 1e-5, false)
		if mw := unlistedMW(t, data, newTestPool().solve(t, data), nil); mw > 0.01 {
			t.Errorf("seed %d: a line is %.3g MW over, and that is not listed", seed, mw)
		}
	}
}
