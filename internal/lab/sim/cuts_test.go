package sim

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// dearUnitBehindAWeakLine gives region 2 one that no dispatch would run, and that its enrolled stand-in runs at about 21 MW.
func dearUnitBehindAWeakLine(_ uint64, c *grid.Case, regionOf map[int]int) {
	c.Buses, regionOf[16] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16}}), 2
	c.Gens = append(c.Gens, grid.Gen{ID: 11, Bus: 16, InService: true, MaxMW: 200, C1: 900})
	addBranch(c, 16, 6)
	c.Branches[19].LimitMW = 5
}

// cutsIn returns what an interval cuts from region 2, by bus. It demands that nothing else gives way, and that every price is ordinary.
func cutsIn(t *testing.T, r *Result, interval uint64) map[int]float64 {
	t.Helper()
	o, cutMW := r.Intervals[interval].Outcome, map[int]float64{}
	for _, v := range dispatch.Violations(grid.Penalties{}, o.Parts...) {
		if !v.Held || v.Region != 2 {
			t.Errorf("interval %d lists %+v", interval, v)
		}
	}
	for _, p := range o.Parts {
		for _, price := range p.Outputs.Prices {
			if math.Abs(price.LMP) > 300 {
				t.Errorf("bus %d has a price of %g in interval %d", price.Bus, price.LMP, interval)
			}
		}
		for _, v := range p.Curtailed {
			cutMW[v.Bus] = v.MW
		}
	}
	return cutMW
}

func TestAnEnrolledGuessGivesWayBeforeAnyLimit(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, market := range chordedMarkets() {
		t.Run(name, func(t *testing.T) {
			s := chorded(market, dearUnitBehindAWeakLine, in(0, 2, cutUntil(3)))
			s.Intervals = 3
			r := play(t, s, covered(2, 0, 3))
			for interval := range uint64(2) {
				if mw := cutsIn(t, r, interval+1)[16]; math.Abs(mw+15.77) > 0.01 {
					t.Errorf("the unit that is 15.77 MW too much for its line is moved by %g", mw)
				}
			}
		})
	}
}

func TestAnEnrolledGuessGivesWayBeforeAPair(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	twoWeakLines := func(interval uint64, c *grid.Case, regionOf map[int]int) {
		dearUnitBehindAWeakLine(interval, c, regionOf)
		addBranch(c, 16, 6)
		c.Branches[19].LimitMW, c.Branches[19].EmergencyMW = 0, 15
	}
	for _, market := range []grid.Market{{}, grid.DefaultMarket()} {
		market.Contingencies.All = true
		s := chorded(market, twoWeakLines, in(0, 2, Cut(Both)))
		s.Intervals = 2
		if mw := cutsIn(t, play(t, s, covered(2, 0)), 2)[16]; math.Abs(mw+5.77) > 0.01 {
			t.Errorf("the unit that is 5.77 MW too much after an outage is moved by %g", mw)
		}
	}
}

func TestAFalseEnrolledLoadShedsNoMembersLoad(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, market := range []grid.Market{{}, grid.DefaultMarket()} {
		s := chorded(market, func(_ uint64, c *grid.Case, _ map[int]int) { c.Buses[4].LoadMW = 1e5 }, in(0, 2, Cut(Both)))
		s.Intervals = 2
		s.Data = onlyFirst(s.Data, chorded(market, nil).Data)
		if mw := cutsIn(t, play(t, s, covered(2, 0)), 2)[5]; mw < 9e4 {
			t.Errorf("only %g MW of it are cut", mw)
		}
	}
}

// onlyFirst has the first interval's data, which the regions enrol, from one source.
func onlyFirst(first, later func(uint64) []*grid.Region) func(uint64) []*grid.Region {
	return func(interval uint64) []*grid.Region {
		if interval <= 1 {
			return first(interval)
		}
		return later(interval)
	}
}

// Region 2 has ample units, but nobody has told them to run.
func TestNoCutHidesAMembersShortage(t *testing.T) {
	t.Parallel()
	s := chorded(grid.DefaultMarket(), func(_ uint64, c *grid.Case, _ map[int]int) {
		c.Buses[12].LoadMW, c.Branches[16].LimitMW = 2000, 0
	}, in(0, 2, Cut(Both)))
	s.Intervals = 2
	o := play(t, s, covered(2, 0)).Intervals[2].Outcome
	if list := dispatch.Violations(grid.Penalties{}, o.Parts...); len(list) == 0 || slices.ContainsFunc(list, func(v dispatch.Violation) bool { return v.Held }) {
		t.Errorf("the dispatch lists %+v", list)
	}
}

func TestAnAbsentRegionWhoseOnlyNeighbourLeavesStopsNoPoolWithHardLimits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := chorded(grid.Market{}, func(_ uint64, c *grid.Case, regionOf map[int]int) {
		c.Buses, regionOf[16] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16, LoadMW: 30}}), 6
		c.Gens = append(c.Gens, grid.Gen{ID: 11, Bus: 16, InService: true, MaxMW: 200, C1: 900})
		addBranch(c, 16, 14)
	}, in(2, 6, Cut(Both)), in(3, 5, Leave))
	s.Regions = 6
	o := play(t, s, covered(6, 1, 1, 1)).Intervals[4].Outcome
	if cut := o.Parts[len(o.Parts)-1].Curtailed; len(cut) != 1 || math.Abs(cut[0].MW-30) > 0.001 {
		t.Errorf("its import of 30 MW is listed as %v", cut)
	}
}

// withASpur has a load of 60 MW in region 2, behind so many lines of 50 MW.
func withASpur(lines func(interval uint64) int) func(uint64, *grid.Case, map[int]int) {
	return func(interval uint64, c *grid.Case, regionOf map[int]int) {
		c.Buses, regionOf[16] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16, LoadMW: 60}}), 2
		if interval > 4 { // the region is back, and must bid what can be served
			c.Buses[len(c.Buses)-1].LoadMW = 40
		}
		for range lines(interval) {
			addBranch(c, 16, 5)
			c.Branches[len(c.Branches)-1].LimitMW = 50
		}
	}
}

func wantTheSpurCut(t *testing.T, s Scenario) {
	part := play(t, s, covered(2, 1, 1, 1)).Intervals[4].Outcome.Parts[1]
	// Its export may not grow, so a unit gives way too.
	if cut := part.Curtailed; len(cut) != 2 || cut[1].Bus != 16 || math.Abs(cut[1].MW-10) > 0.01 || len(part.Outputs.Shortages) > 0 {
		t.Errorf("the 10 MW that cannot be served are listed as %v and %v", cut, part.Outputs.Shortages)
	}
}

func TestAHeldShortageStopsNoPoolWhoseLimitsTurnHard(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	wantTheSpurCut(t, chorded(grid.DefaultMarket(), withASpur(func(uint64) int { return 1 }), in(2, 2, Cut(Both)), in(3, 1, NewMarket(grid.Market{}))))
}

func TestAHeldSurplusStopsNoPoolWhoseLimitsTurnHard(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	exporting := func(interval uint64, c *grid.Case, regionOf map[int]int) {
		withASpur(func(uint64) int { return 1 })(interval, c, regionOf)
		c.Buses[15].LoadMW *= -1
	}
	market := grid.DefaultMarket()
	market.LinePriceCap = 2 * market.SurplusPrice
	r := play(t, chorded(market, exporting, in(2, 2, Cut(Both)), in(3, 1, NewMarket(grid.Market{}))), covered(2, 1, 1, 1))
	if was, is := r.Intervals[2].Outcome.Parts[1], r.Intervals[4].Outcome.Parts[1]; len(was.Outputs.Surpluses) != 1 || len(is.Outputs.Surpluses) > 0 || len(is.Curtailed) == 0 {
		t.Errorf("the surpluses %v become %v, and the cuts %v", was.Outputs.Surpluses, is.Outputs.Surpluses, is.Curtailed)
	}
}

func TestAnAbsentRegionThatRetiresALineStopsNoPoolWithHardLimits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	lines := func(interval uint64) int {
		if interval >= 3 {
			return 1
		}
		return 2
	}
	wantTheSpurCut(t, chorded(grid.Market{}, withASpur(lines), in(2, 2, Cut(Both)), in(3, 1, retiresALine(2))))
}

// retiresALine enrols a region as it is in interval 3.
func retiresALine(region int) Harm {
	return Harm{"retires a line", func(w *world, _ *node) func() {
		w.amend(&pool.Amendment{Reason: "one line less", Enrol: []*pool.Member{w.enrolment(w.agents[region-1], 3)}})
		return func() {}
	}}
}

// behindTwoRegions has region 7 import 60 MW through region 6, and through two lines of 50 MW in region 5. One is gone from some interval on.
func behindTwoRegions(retired uint64, amends Harm) Scenario {
	s := chorded(grid.Market{}, func(interval uint64, c *grid.Case, regionOf map[int]int) {
		for i, loadMW := range []float64{0, 0, 60} {
			c.Buses, regionOf[16+i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16 + i, LoadMW: loadMW}}), 5+i
		}
		c.Gens = append(c.Gens, grid.Gen{ID: 11, Bus: 17, InService: true, MaxMW: 2, C1: 200}, grid.Gen{ID: 12, Bus: 18, InService: true, MaxMW: 200, C1: 900})
		for _, ends := range [][2]int{{17, 18}, {16, 17}, {14, 16}, {14, 16}} {
			addBranch(c, ends[0], ends[1])
		}
		c.Branches[21].LimitMW, c.Branches[22].LimitMW = 50, 50
		if interval >= retired {
			c.Branches = c.Branches[:22]
		}
	}, in(2, 7, Cut(Both)), in(3, 5, amends))
	s.Regions = 7
	return s
}

func TestAnAmendmentFarFromAnAbsentRegionStopsNoPoolWithHardLimits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for wantMW, s := range map[float64]Scenario{8: behindTwoRegions(3, retiresALine(5)), 58: behindTwoRegions(math.MaxUint64, Leave)} {
		t.Run(s.Faults[1].What.name, func(t *testing.T) {
			o := play(t, s, covered(7, 1, 1, 1)).Intervals[4].Outcome
			if cut := o.Parts[len(o.Parts)-1].Curtailed; len(cut) != 1 || math.Abs(cut[0].MW-wantMW) > 0.01 {
				t.Errorf("the %g MW that cannot reach it are listed as %v", wantMW, cut)
			}
		})
	}
}

// shortAfterAnAmendment has region 2 absent with its spur, some region retire a line, and then more load in region 4 than the pool can serve.
func shortAfterAnAmendment(market grid.Market, retires int) Scenario {
	return chorded(market, func(interval uint64, c *grid.Case, regionOf map[int]int) {
		withASpur(func(uint64) int { return 1 })(interval, c, regionOf)
		c.Gens = slices.DeleteFunc(c.Gens, func(g grid.Gen) bool { return regionOf[g.Bus] == 2 })
		for i := range c.Branches[:19] {
			c.Branches[i].LimitMW = 0
		}
		if retires != 2 {
			c.Branches[19].LimitMW = 0
		}
		if interval < 3 {
			ends := map[int][2]int{2: {16, 5}, 4: {10, 11}}[retires]
			addBranch(c, ends[0], ends[1])
		}
		if interval == 4 {
			c.Buses[10].LoadMW = 5000
		}
	}, in(2, 2, Cut(Both)), in(3, 1, retiresALine(retires)))
}

func TestAMembersShortageCutsNoSignedLoad(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	noSurplus, noOverload := grid.DefaultMarket(), grid.DefaultMarket()
	noSurplus.SurplusPrice, noOverload.LinePriceCap = 0, 0
	for name, c := range map[string]struct {
		Scenario
		cutMW float64
	}{
		"with a hard limit that plays no part": {shortAfterAnAmendment(noSurplus, 4), 0},
		"beyond what a hard limit needs":       {shortAfterAnAmendment(noOverload, 2), 10},
	} {
		t.Run(name, func(t *testing.T) {
			parts := play(t, c.Scenario, covered(2, 1, 1, 1)).Intervals[4].Outcome.Parts
			cutMW := 0.0
			for _, v := range parts[1].Curtailed {
				cutMW += math.Abs(v.MW)
			}
			if math.Abs(cutMW-c.cutMW) > 0.01 || len(parts[3].Outputs.Shortages) == 0 {
				t.Errorf("the absent region is cut by %v, and the one with the load is short of %v", parts[1].Curtailed, parts[3].Outputs.Shortages)
			}
		})
	}
}
