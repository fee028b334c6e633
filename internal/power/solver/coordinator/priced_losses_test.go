package coordinator

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// magnifyingRing has four regions of two buses each. Lines 1 to 4 are theirs, and 5 to 8 the ties. Tie 7 is a capacitor, and
// region 2's line has a twin. The loss of line 2 then has a factor of 100 all round the ring, which is more than
// counts for an absent region's line. Only the limited branches have an emergency rating, and load grows with the interval.
func magnifyingRing(interval int, limitedMW map[int]float64) []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for bus := 1; bus <= 8; bus++ {
		regionOf[bus] = (bus + 1) / 2
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 50 + float64(interval*bus)}})
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 150, C1: float64(10 * bus), C2: 0.05})
	}
	for i, ends := range [][2]int{{1, 2}, {3, 4}, {5, 6}, {7, 8}, {2, 3}, {4, 5}, {6, 7}, {8, 1}, {3, 4}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.1, EmergencyMW: limitedMW[1+i]})
	}
	c.Branches[1].ReactancePU, c.Branches[6].ReactancePU = 0.01, -0.7*(1-1.0/700)
	data := priced(c.Split(regionOf))
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{Branches: []int{2}}, 2000
	}
	return data
}

// The pair's branch is a neighbour's line, a tie, a line of the absent region, or one of a second absent region.
func TestAPricedPairOutlastsItsOutagesRegionWhateverItsFactor(t *testing.T) {
	for _, c := range []struct {
		line   int
		absent map[int]bool
	}{{1, map[int]bool{2: true}}, {8, map[int]bool{2: true}}, {6, map[int]bool{2: true}}, {9, map[int]bool{2: true}}, {1, map[int]bool{1: true, 2: true}}} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			for interval := 1; interval <= 2; interval++ {
				data := magnifyingRing(interval, map[int]float64{c.line: 400})
				if iv := p.solve(t, data); iv.security(data).Shadow[[2]int{c.line, 2}] == 0 {
					t.Errorf("in interval %d, branch %d has no price for the loss of line 2", interval, c.line)
				}
				p.absent = c.absent
			}
		}
	}
}

// A liar could have a pair priced while its factor is tiny, and wait for a switching that makes it large. No dispatch could list that overload.
func TestAPricedPairOfAnAbsentRegionCannotGrowTooLargeToList(t *testing.T) {
	for _, mw := range []float64{5e4, 9e5, 1e8} {
		p := newTestPool().centrally()
		p.solve(t, magnifyingRing(1, map[int]float64{8: 400}))
		g := p.standIns[2].LineLimit(2)
		g.LowMW, g.HighMW, p.absent = g.LowMW-mw, g.HighMW-mw, map[int]bool{2: true}
		if iv, err := p.play(magnifyingRing(2, map[int]float64{8: 400})); iv.results == nil { // the independent check knows only the true flow
			t.Errorf("with %g MW on line 2: %v", mw, err)
		}
	}
}

// feedTown hangs a town on a region by line 10. The loss of line 2 leaves that alone, but is the only
// contingency, and so holds it to its emergency rating. Region 2 then falls silent.
func feedTown(t *testing.T, region int, change func(data []*grid.Region, interval int)) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		for interval := 1; interval <= 2; interval++ {
			data := magnifyingRing(interval, nil)
			r := data[region-1]
			r.Buses = append(r.Buses, grid.Bus{ID: 9, LoadMW: 50})
			r.Lines = append(r.Lines, grid.Branch{ID: 10, From: r.Buses[0].ID, To: 9, InService: true, MWPerRad: 1000, EmergencyMW: 20})
			change(data, interval)
			if iv := p.solve(t, data); iv.security(data).Shadow[[2]int{10, 2}] == 0 {
				t.Errorf("in interval %d line 10 has no price", interval)
			}
			p.absent = map[int]bool{2: true}
		}
	}
}

func TestAPricedPairOnARadialLineOutlastsTheStandInsVastOutage(t *testing.T) {
	feedTown(t, 1, func([]*grid.Region, int) {})
}

// closeLoop leads from the town through a new bus of region 3 to a bus of region 1, if those two ties are in service.
func closeLoop(data []*grid.Region, bus int, mwPerRad float64, inService bool) {
	data[2].Buses = append(data[2].Buses, grid.Bus{ID: 10})
	for i, bus := range []int{bus, 9} {
		b := grid.Branch{ID: 11 + i, From: bus, To: 10, InService: inService, MWPerRad: mwPerRad}
		data[0].Ties, data[2].Ties = append(data[0].Ties, grid.Tie{Branch: b, Neighbour: 3}), append(data[2].Ties, grid.Tie{Branch: b, Neighbour: 1})
	}
}

// Line 10 is in a loop of its own, which meets the ring only at bus 1.
func TestAPricedPairOnALoopThatAVastOutageLeavesAloneOutlastsItsRegion(t *testing.T) {
	feedTown(t, 1, func(data []*grid.Region, _ int) { closeLoop(data, 1, 1000, true) })
}

func TestAPricedPairOnTheAbsentRegionsOwnFeederOutlastsItsVastOutage(t *testing.T) {
	feedTown(t, 2, func([]*grid.Region, int) {})
}

// The loop closes only once region 2 is absent, and meets the ring at two buses. So the outage then has a factor on line 10.
func TestAPricedPairThatGainsAFactorWhileItsVastOutagesRegionIsAbsentIsKept(t *testing.T) {
	feedTown(t, 1, func(data []*grid.Region, interval int) { closeLoop(data, 2, 1, interval > 1) })
}

// What format 1 signed keeps its bytes, and no count has a second encoding.
func TestTheCountOfSingularOutagesIsWrittenOnlyIfThereAreAny(t *testing.T) {
	marker := []byte{0x80, 0x80, 0x80, 0x80, 8}
	for count, want := range map[contingency.Count][]byte{
		{Checked: 5, Skipped: 2}:              {5, 2},
		{Checked: 5, Skipped: 2, Singular: 1}: slices.Concat(marker, []byte{1, 5, 2}),
	} {
		var decoded contingency.Count
		if got := wire.Encode(&count); !bytes.Equal(got, want) || wire.Decode(got, &decoded) != nil || decoded != count {
			t.Errorf("%+v is written as %x, and read as %+v", count, got, decoded)
		}
	}
	if wire.Decode(slices.Concat(marker, []byte{0, 5, 2}), new(contingency.Count)) == nil {
		t.Error("a count of no singular outages may be written out")
	}
}

// wantPairKeptWithout plays a tunedGrid, and then again with one region absent and a little more load in another.
func wantPairKeptWithout(t *testing.T, absent int, seed uint64, leastShare float64) {
	p, data := newTestPool(), tunedGrid(seed, leastShare, true)
	if iv, err := p.play(data); iv.results == nil {
		t.Fatal(err)
	}
	p.absent, data = map[int]bool{absent: true}, tunedGrid(seed, leastShare, true)
	other := data[absent%len(data)]
	for i := range other.Buses {
		other.Buses[i].LoadMW *= 1.01
	}
	if iv, err := p.play(data); iv.results == nil || len(iv.security(data).Shadow) == 0 || err != nil && strings.Contains(err.Error(), "would carry") {
		t.Error(err)
	}
}

// With 1,000 MW crossing region 1, the loss of its line would throw over ten million MW onto a tie.
func TestAPricedPairOutlastsItsRegionThoughItsOutageMagnifiesTensOfThousandsOfTimes(t *testing.T) {
	wantPairKeptWithout(t, 1, 242, 1e-5)
}

// Here it would throw over a hundred million.
func TestAPricedPairOutlastsItsRegionThoughItsOutageMagnifiesHundredsOfThousandsOfTimes(t *testing.T) {
	wantPairKeptWithout(t, 2, 475, 3e-7)
}
