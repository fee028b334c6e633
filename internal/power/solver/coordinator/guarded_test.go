package coordinator

import (
	"bytes"
	"encoding/binary"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// nearlySingular has a capacitor on branch 6, which cancels a loop once one of the twin branches 4 and 5 is lost, if its reactance is
// about -0.171274. That loss then has a factor of thousands on the other twin. Every bus is a region.
func nearlySingular(capacitorPU, limitMW float64) []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for i, loadMW := range []float64{0, 0, 5.776129, 45.515, 8.2, 0} {
		c.Buses, regionOf[1+i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 1 + i, LoadMW: loadMW}}), 1+i
	}
	c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 68.8, C1: 18.6}, {ID: 2, Bus: 5, InService: true, MinMW: 14.6, MaxMW: 217, C1: 61.7}}
	for i, b := range [][4]float64{{2, 1, 0.066421, 63}, {2, 3, 0.053712, 1200}, {4, 2, 0.03, 198}, {2, 5, 0.016779, 31.9}, {5, 2, 0.016779, 31.9},
		{6, 3, capacitorPU, 0}, {5, 6, 0.105687, 1000}, {5, 3, 0.942746, 1000}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: int(b[0]), To: int(b[1]), InService: true, ReactancePU: b[2], EmergencyMW: b[3]})
	}
	c.Branches[1].LimitMW = limitMW
	return underEveryOutage(c.Split(regionOf))
}

func underEveryOutage(data []*grid.Region) []*grid.Region {
	data = priced(data)
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{All: true}, 2000
	}
	return data
}

// The factor magnifies the last digits of the pair's shadow price. The exact checks must not take that for a wrong price.
func TestAPairWithAFactorOfThousandsLeavesNoRegionOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for step := range 60 {
		if iv, err := newTestPool().centrally().play(nearlySingular(-0.1712705+5e-8*float64(step), 4.639)); iv.results == nil {
			t.Errorf("step %d: %v", step, err)
		}
	}
}

// Six decimals would not be enough.
func TestAPairWithAFactorOfThousandsHasAShadowPriceThatGivesTheBusPrices(t *testing.T) {
	finer := false
	for _, b := range newTestPool().solve(t, nearlySingular(-0.1712705, 0)).boundaries {
		listing := b.Listing()
		for _, s := range listing.Sums {
			finer = finer || s.Shadow != model.Rounded(s.Shadow, model.StepsPerUnit)
		}
		if !listing.Equal(resend(t, &listing)) {
			t.Errorf("the encoding changes %+v", listing)
		}
	}
	if !finer {
		t.Error("no shadow price has over six decimals")
	}
}

func TestAShadowPriceHasOneEncodingAndAtMostNineDecimals(t *testing.T) {
	encode := func(shadow float64) []byte {
		return wire.Encode(&model.Listing{Sums: []model.BindingSum{{Branch: 1, Contingency: 2, Shadow: shadow}}})
	}
	// The two differ only in their counts of billionths. The second is a millionth, which has a shorter encoding.
	needless := bytes.Replace(encode(999e-9), binary.AppendVarint(nil, 999), binary.AppendVarint(nil, 1000), 1)
	if wire.Decode(encode(999e-9), new(model.Listing)) != nil || wire.Decode(needless, new(model.Listing)) == nil {
		t.Error("a price of six decimals may be written with nine, or one of nine may not")
	}
	for _, s := range []model.BindingSum{{Branch: 1, Contingency: 2, Shadow: 999e-10}, {Branch: 1, Contingency: 2, Shadow: 1e6 + 999e-9}} {
		if (&model.Listing{Sums: []model.BindingSum{s}}).Validate() == nil {
			t.Errorf("%+v is valid", s)
		}
	}
}

// No outage is needed here. Some of these loops are wholly inside a region, and some also magnify what crosses it.
func TestALineThatMagnifiesTensOfThousandsOfTimesHasAShadowPriceThatGivesTheBusPrices(t *testing.T) {
	for _, seed := range []uint64{101708, 102569, 108375, 109729} {
		newTestPool().solve(t, tunedGrid(seed, 1e-5, false))
	}
}

// The pair's line magnifies an output tens of thousands of times, but its factor does not show that. The first
// grid may be refused, since its island's last watts would break that pair.
func TestAPairWithASmallFactorOnAResonantLineHasAShadowPriceThatGivesTheBusPrices(t *testing.T) {
	if iv, err := newTestPool().play(tunedGrid(102796, 1e-5, true)); iv.results == nil {
		expectLastDecimals(t, err)
	} else if err != nil {
		t.Error(err)
	}
	for _, seed := range []uint64{172, 1650, 1721, 2493} {
		newTestPool().solve(t, tunedGrid(seed, 1e-5, true))
	}
}

func TestAnOutageWithAFactorOfTensOfThousandsIsGuardedAgainst(t *testing.T) {
	data := nearlySingular(-0.1712736, 0)
	if s := newTestPool().solve(t, data).security(data); s.Shadow[[2]int{4, 5}] == 0 && s.Shadow[[2]int{5, 4}] == 0 {
		t.Errorf("no pair has a price for the loss of a twin, and %d outages are unchecked", s.Singular)
	}
}

// Such an outage counts as unchecked, and yet each of these dispatches must be right, with its pairs.
func TestOutagesWithFactorsOfUpToAHundredThousandAreGuardedAgainstOnTunedGrids(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	played := 0
	for seed := range longtest.Choose[uint64](60, 230) {
		if data := tunedGrid(600_001+seed, 2e-6, true); data != nil && CheckResonance(data) == nil {
			newTestPool().solve(t, data)
			played++
		}
	}
	if played < 20 {
		t.Errorf("only %d grids were played", played)
	}
}

// The loss of line 4 has a factor of about 830 on the capacitor, and an output at bus 1 twenty times that. So the
// rounding of the outputs can break that pair by 0.01 MW, and the outage must count as unchecked.
func TestRoundedOutputsBesideAFactorOfHundredsLeaveNoRegionOut(t *testing.T) {
	playBesideCapacitor(t, -1.04994)
}

// Here that factor is from 1,250 to 8,300. The outage is published as unchecked, so guarding against it must not cost the region its place.
func TestRoundedOutputsBesideAnUncheckedOutageLeaveNoRegionOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, capacitorPU := range []float64{-1.04996, -1.049988, -1.049994} {
		playBesideCapacitor(t, capacitorPU)
	}
}

func playBesideCapacitor(t *testing.T, capacitorPU float64) {
	for step := range 20 {
		c := grid.Case{BaseMVA: 100}
		for bus := 1; bus <= 4; bus++ {
			c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 50 + 1/float64(2+bus+step)}})
			c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 150, C1: float64(10 * bus), C2: 0.05})
		}
		for i, b := range [][4]float64{{1, 2, capacitorPU, 400}, {1, 3, 1, 0}, {2, 3, 0.05, 0}, {2, 3, 0.01, 0}, {3, 4, 0.1, 0}} {
			c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: int(b[0]), To: int(b[1]), InService: true, ReactancePU: b[2], EmergencyMW: b[3]})
		}
		data := underEveryOutage(c.Split(map[int]int{1: 1, 2: 1, 3: 1, 4: 2}))
		if iv, err := newTestPool().play(data); iv.results == nil || iv.security(data).Singular == 0 {
			t.Fatalf("step %d: %v", step, err)
		}
	}
}
