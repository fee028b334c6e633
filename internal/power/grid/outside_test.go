package grid_test

import (
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// fixedAt returns a copy of the case whose units are fixed at the outputs, if they are in those regions.
func fixedAt(g *gridtest.Grid, regions []int) *grid.Case {
	c := *g.Case
	c.Gens = slices.Clone(c.Gens)
	for i, unit := range c.Gens {
		if slices.Contains(regions, g.RegionOf[unit.Bus]) {
			c.Gens[i].MinMW, c.Gens[i].MaxMW = g.WitnessMW[unit.ID], g.WitnessMW[unit.ID]
		}
	}
	return &c
}

func switchedOut(t *testing.T, regions []*grid.Region, branch int) (after []*grid.Region) {
	for _, r := range regions {
		if r.HasBranch(branch) {
			var err error
			if r, err = r.With(grid.Inputs{Outages: []grid.Outage{{Branch: branch}}}); err != nil {
				t.Fatal(err)
			}
		}
		after = append(after, r)
	}
	return after
}

// worstGapMW compares the flows on the pool's real branches.
func worstGapMW(pool, whole []*grid.Region, outputMW map[int]float64) (worstMW float64) {
	wantMW := gridtest.Flows(whole, outputMW)
	for id, mw := range gridtest.Flows(pool, outputMW) {
		if !grid.IsEquivalent(id) {
			worstMW = max(worstMW, math.Abs(mw-wantMW[id]))
		}
	}
	return worstMW
}

// The grids have islands, series capacitors, phase shifters, and outside regions that touch each other.
func TestAPoolWithAnEquivalentHasTheFlowsOfTheWholeGridBeforeAndAfterAnOutage(t *testing.T) {
	equivalents, outages := 0, 0
	for seed := range uint64(200) {
		g := gridtest.Random(seed, 30, 5)
		whole := g.Regions()
		outside := []int{whole[seed%5].ID, whole[seed/5%5].ID}
		x, err := fixedAt(g, outside).PutOutside(g.RegionOf, outside)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		pool := x.Case.Split(x.RegionOf)
		if gapMW := worstGapMW(pool, whole, g.WitnessMW); !(gapMW < 1e-6) {
			t.Fatalf("seed %d: a flow is %g MW off", seed, gapMW)
		}
		for _, b := range x.Case.Branches {
			if grid.IsEquivalent(b.ID) {
				equivalents++
				continue
			}
			if !inALoop(g.Case, b) {
				continue
			}
			outages++
			if gapMW := worstGapMW(switchedOut(t, pool, b.ID), switchedOut(t, whole, b.ID), g.WitnessMW); !(gapMW < 1e-6) {
				t.Fatalf("seed %d: without branch %d a flow is %g MW off", seed, b.ID, gapMW)
			}
		}
	}
	if equivalents < 500 || outages < 1000 {
		t.Errorf("%d equivalents and %d outages are too few for this test", equivalents, outages)
	}
}

func inALoop(c *grid.Case, lost grid.CaseBranch) bool {
	reached := map[int]bool{lost.From: true}
	for before := 0; before < len(reached); {
		before = len(reached)
		for _, b := range c.Branches {
			if b.InService && b.ID != lost.ID && (reached[b.From] || reached[b.To]) {
				reached[b.From], reached[b.To] = true, true
			}
		}
	}
	return reached[lost.To]
}

func rehearsalWithArea3Outside(t *testing.T) (whole []*grid.Region, x *grid.Reduction) {
	data, err := os.ReadFile("../../../deploy/rehearsal.raw")
	if err != nil {
		t.Fatal(err)
	}
	c, err := casefile.ParseRaw("case.raw", data, casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	areaOf := map[int]int{}
	for _, b := range c.Buses {
		areaOf[b.ID] = b.Area
	}
	if x, err = c.PutOutside(areaOf, []int{3}); err != nil {
		t.Fatal(err)
	}
	return c.Split(areaOf), x
}

func TestEachMemberTakesItsShareOfAnInterchange(t *testing.T) {
	whole, x := rehearsalWithArea3Outside(t)
	pool := x.Case.Split(x.RegionOf)
	for _, exportMW := range []float64{-90, 0, 35, 210} {
		for i, r := range pool {
			pool[i], _ = r.With(grid.Inputs{Interchange: []grid.Interchange{{Network: 3, ExportMW: exportMW}}})
		}
		outputMW := map[int]float64{101001: 410 - exportMW}
		outsideMW, err := x.Outputs(x.Networks[0], exportMW)
		maps.Copy(outputMW, outsideMW)
		if gapMW := worstGapMW(pool, whole, outputMW); err != nil || !(gapMW < 1e-6) {
			t.Errorf("at an export of %g MW a flow is %g MW off: %v", exportMW, gapMW, err)
		}
	}
	for _, bad := range []grid.Interchange{{Network: 2}, {Network: 3, ExportMW: math.NaN()}} {
		if _, err := pool[0].With(grid.Inputs{Interchange: []grid.Interchange{bad}}); err == nil {
			t.Errorf("%+v was accepted", bad)
		}
	}
}

func TestAnEquivalentIsNeverRatedSwitchedOrLost(t *testing.T) {
	_, x := rehearsalWithArea3Outside(t)
	r := x.Case.Split(x.RegionOf)[0]
	for _, in := range []grid.Inputs{
		{Outages: []grid.Outage{{Branch: grid.FirstEquivalent}}},
		{Ratings: []grid.Rating{{Branch: grid.FirstEquivalent, RateA: new(5.0)}}},
		{Ratings: []grid.Rating{{Branch: grid.FirstEquivalent, RateC: new(5.0)}}},
	} {
		if _, err := r.With(in); !errors.Is(err, grid.ErrEquivalent) {
			t.Errorf("%+v gave %v", in, err)
		}
	}
	if (grid.Contingencies{All: true}).Has(grid.FirstEquivalent) {
		t.Error("an equivalent is a contingency")
	}
}

// Four breakers join the outside network's two buses, on a loop of breakers through the pool.
func TestBreakersSideBySideOutsideThePoolAreAsStiffAsAllOfThem(t *testing.T) {
	c := &grid.Case{BaseMVA: 100}
	for id := 1; id <= 4; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
	}
	for i, ends := range [][2]int{{1, 2}, {1, 3}, {4, 2}, {3, 4}, {3, 4}, {3, 4}, {3, 4}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: ends[0], To: ends[1], InService: true})
	}
	x, err := c.PutOutside(map[int]int{1: 1, 2: 2, 3: 5, 4: 5}, []int{5})
	if err != nil {
		t.Fatal(err)
	}
	breakers := 0.0
	for _, b := range x.Case.Branches {
		if grid.IsEquivalent(b.ID) {
			breakers += b.Branch(c.BaseMVA).MWPerRad / grid.BreakerMWPerRad
		}
	}
	if math.Abs(breakers-4) > 1e-6 {
		t.Errorf("the equivalents count as %g breakers, want 4", breakers)
	}
}
