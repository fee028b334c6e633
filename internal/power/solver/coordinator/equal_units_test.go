package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// farms has a bus in each of regions 1, 2 and 4, and two in region 3. That one's series capacitor has tie 1 carry gain MW for each that
// goes from bus 1 to bus 2, if its twin is out. Regions 1 and 4 have so many equal units each, and no capacitor.
func farms(gain float64, units int, twin bool, limitMW, emergencyMW float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100}
	for id := 1; id <= 5; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
	}
	c.Buses[0].LoadMW, c.Buses[1].LoadMW = 100, 100
	for i, ends := range [][2]int{{1, 2}, {1, 3}, {3, 5}, {5, 2}, {2, 4}, {1, 2}} {
		reactancePU := []float64{0.1, 0.05, -0.1*gain/(gain-1) - 0.1, 0.05, 0.1, 0.1}[i]
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: ends[0], To: ends[1], InService: i < 5 || twin, ReactancePU: reactancePU})
	}
	c.Branches[0].LimitMW, c.Branches[0].EmergencyMW = limitMW, emergencyMW
	for i := range 2 * units {
		c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: []int{1, 4}[i/units], InService: true, MaxMW: 400 / float64(units), C1: []float64{20, 30}[i/units]})
	}
	data := underPenalties(c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 3}))
	for _, r := range data {
		if twin {
			r.Contingencies = grid.Contingencies{Branches: []int{6}}
		}
	}
	return data
}

func TestTheRoundingOfEqualUnitsBreaksNoPairBesideACapacitor(t *testing.T) {
	for _, rateMW := range []float64{200, 203, 207, 211} {
		data := farms(431, 97, true, 0, rateMW)
		if iv := newTestPool().solve(t, data); iv.security(data).Singular > 0 || len(iv.leftOut) > 0 {
			t.Errorf("at %v MW the outage is unchecked, or these are left out: %v", rateMW, iv.leftOut)
		}
	}
}

func TestTheRoundingOfAHeldRegionsEqualUnitsOverloadsNoTie(t *testing.T) {
	p, data := newTestPool(), farms(431, 97, false, 0, 0)
	for i := range data[3].Gens {
		data[3].Gens[i].C1, data[3].Gens[i].C2 = 20-0.1*97*0.51546433, 0.05*97 // so each runs at 0.51546433 MW
	}
	p.solve(t, data)
	limited := farms(431, 97, false, 200, 0)
	limited[3], p.absent = data[3], map[int]bool{4: true}
	p.solve(t, limited)
}

func TestARegionWithEqualUnitsIsNotLeftOutForAnothersCapacitor(t *testing.T) {
	for rateMW := 200.0; rateMW < 210; rateMW++ {
		if iv := newTestPool().solve(t, farms(431, 97, false, rateMW, 0)); len(iv.leftOut) > 0 {
			t.Errorf("at %v MW these are left out: %v", rateMW, iv.leftOut)
		}
	}
}

// nearlyWholeRateMW is the rating for tie 1 of farms, just over 200 MW, at which each of region 4's units runs 9 mW above a whole watt.
func nearlyWholeRateMW(gain float64, units int) float64 {
	eachWatts := math.Floor((100-200/gain)/float64(units)*1e6) + 0.009
	return (100 - eachWatts*float64(units)/1e6) * gain
}

func TestTheRoundingOfEqualUnitsThatAreMilliwattsFromAWholeWattBreaksNoPair(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const gain, units = 431, 4000
	rateMW := nearlyWholeRateMW(gain, units)
	data := farms(gain, units, true, 0, rateMW)
	iv, err := newTestPool().play(data)
	if iv.results == nil || iv.security(data).Singular > 0 {
		t.Fatalf("there is no dispatch, or its outage is unchecked: %v", err)
	}
	sentMW := 100.0 // from bus 1 to bus 2, whose load is otherwise served by region 4
	for _, g := range iv.results[4].Outputs.Gens {
		sentMW -= g.MW
	}
	if mw := gain*sentMW - rateMW - iv.security(data).OverMW[1]; mw > 0.01 {
		t.Errorf("tie 1 would be %.3g MW over after the outage, and that is not listed", mw)
	} else if err != nil {
		t.Error(err)
	}
}

func TestARegionWhoseEqualUnitsAreMilliwattsFromAWholeWattIsNotLeftOutForAnothersCapacitor(t *testing.T) {
	newTestPool().solve(t, farms(431, 2501, false, nearlyWholeRateMW(431, 2501), 0))
}

// Each load has a bus of its own, on one of two feeders. The feeders' buses are numbered by turns, and each of the first one's loads is short by just under half a watt more than a whole number.
func TestARegionIsNotLeftOutForTheRoundingOfAShortageThatItsEqualLoadsShare(t *testing.T) {
	const loads = 701
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}}, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 9000, C1: 20}}}
	c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.01}}
	regionOf := map[int]int{1: 1, 2: 2}
	for i := range 2 * loads {
		line := grid.CaseBranch{ID: 2 + i, From: 3 + i%2 + i/2/10*2, To: 3 + i, InService: true, ReactancePU: 0.01}
		if i < 2 {
			line.From, line.LimitMW = 2, loads*[]float64{0.80000051, 0.80000049}[i]
		}
		c.Buses, c.Branches, regionOf[3+i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 3 + i, LoadMW: 1}}), append(c.Branches, line), 2
	}
	iv := newTestPool().solve(t, underPenalties(c.Split(regionOf)))
	if len(iv.leftOut) > 0 || math.Abs(iv.dispatch.MW[1]-1.6*loads) > 0.01 {
		t.Errorf("the unit runs at %v MW, and these are left out: %v", iv.dispatch.MW[1], iv.leftOut)
	}
}
