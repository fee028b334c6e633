package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// besideAnOutside is a ring in which regions 3 and 4 hold the two gateways of an outside network. That exports
// nothing, and drives 80 MW into the pool at one gateway and out at the other. Like those of format 2, their enrolments lack those loads.
func besideAnOutside(faults ...Fault) Scenario {
	s := ring(3, faults...)
	s.Intervals, s.TiesOpen = 2, true
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(10)(interval)
		equivalent := grid.Branch{ID: grid.FirstEquivalent, From: 3, To: 4, InService: true, MWPerRad: 500}
		for i, loadMW := range map[int]float64{2: 80, 3: -80} {
			r := regions[i]
			r.Buses[0].LoadMW += loadMW
			r.Ties = append(slices.Clone(r.Ties), grid.Tie{Branch: equivalent, Neighbour: 7 - r.ID})
		}
		return regions
	}
	return s
}

func TestThePoolServesNoGatewaysLoadWithoutTheOtherGateways(t *testing.T) {
	longtest.Medium(t)
	s := besideAnOutside(in(0, 4, Cut(Both)))
	if err := waitsFor(4)(s, Run(s)); err != nil {
		t.Error(err)
	}

	// Once a holder has been dispatched, it is held like any other region.
	play(t, besideAnOutside(in(2, 4, Cut(Both))), covered(4, 1))
}

// aroundAnOutside is a ring of ten, and an outside network of five buses with a unit and loads of its own. Region 3 holds one
// gateway, and region 4 two, to one of which region 7 has a tie. That tie's limit binds, and it counts in an interface.
func aroundAnOutside(market grid.Market, faults ...Fault) Scenario {
	s := ring(3, faults...)
	s.Settings.Market, s.Intervals = market, 3
	s.Data = func(interval uint64) []*grid.Region {
		c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
		join := func(from, to int, limitMW float64) {
			c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: 0.1, LimitMW: limitMW, EmergencyMW: 1.5 * limitMW})
		}
		for i := 1; i <= 10; i++ {
			regionOf[i] = i
			c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i, LoadMW: 50 + float64((i+int(interval))%5)}})
			c.Gens = append(c.Gens, grid.Gen{ID: i, Bus: i, InService: true, MaxMW: 150, C1: 20 + float64(i%7), C2: 0.05})
			join(i, i%10+1, 200)
		}
		for i := 11; i <= 15; i++ {
			regionOf[i] = 11
			c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i, LoadMW: float64(i)}})
			join(i, 11+i%5, 0)
		}
		c.Gens = append(c.Gens, grid.Gen{ID: 11, Bus: 11, InService: true, MaxMW: 150})
		join(3, 11, 200)
		join(4, 13, 200)
		join(4, 14, 200)
		join(14, 7, 3)
		for _, f := range market.Interfaces {
			c.Interfaces = append(c.Interfaces, grid.LimitedInterface{Interface: f, MinMW: -20, MaxMW: 20})
		}
		x := must(c.PutOutside(regionOf, []int{11}))
		return x.Case.Split(x.RegionOf)
	}
	return s
}

// unshifted has regions as format 3 cut them, with all the loop flow in the gateways' loads.
func unshifted(s Scenario) Scenario {
	data := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := data(interval)
		for _, r := range regions {
			r.Gens = slices.DeleteFunc(r.Gens, func(g grid.Gen) bool { return g.Equivalent })
			r.Names.Gens = nil
			for i := range r.Buses {
				r.Buses[i].ShuntMW = 0
			}
			for i := range r.Lines {
				r.Lines[i].ShiftMW = 0
			}
			for i := range r.Ties {
				r.Ties[i].ShiftMW = 0
			}
		}
		return regions
	}
	return s
}

// marketsAroundAnOutside have hard limits, penalty prices, and those with N-1 and an interface.
func marketsAroundAnOutside() []grid.Market {
	secure := grid.DefaultMarket()
	secure.Contingencies, secure.Interfaces = grid.Contingencies{All: true}, []grid.Interface{{ID: 1, Branches: []int{4, 6, 19}}}
	return []grid.Market{{}, grid.DefaultMarket(), secure}
}

func TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, market := range marketsAroundAnOutside() {
		play(t, aroundAnOutside(market, in(0, 4, Cut(Both))), covered(4, 0, 0))
		r := play(t, unshifted(aroundAnOutside(market, in(0, 4, Cut(Both)))), covered(4, 0, 0))
		parts := r.Intervals[3].Outcome.Parts
		if loopMW := parts[3].Outputs.LoadMW; loopMW < 10 || math.Abs(parts[2].Outputs.LoadMW+loopMW-51) > 1e-5 {
			t.Errorf("the gateways' loads do not add up: regions 3 and 4 have %g and %g MW", parts[2].Outputs.LoadMW, loopMW)
		}
		if len(parts[3].Outputs.Constraints)+len(parts[3].Listing.Sums) == 0 {
			t.Error("no limit binds on the tie at its gateway")
		}
	}
}

// Region 3 has bid under one ruling by then, and must go on under another.
func TestAPoolGoesOnWhenAHolderIsLostAfterItsFiguresWereRuledOn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	cut := Fault{At: Moment{Interval: 1, Round: 3}, Whom: Agents(3), What: Cut(Both)}
	play(t, unshifted(aroundAnOutside(grid.DefaultMarket(), cut)), covered(4, 0, 0))
}

func TestHoldersOfGatewaysJoinOneAfterAnother(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, market := range marketsAroundAnOutside() {
		s := aroundAnOutside(market, in(0, 3, Cut(Both)), in(0, 4, Cut(Both)))
		s.Settings.PeriodMs, s.Intervals = 60_000, 4
		s.Faults[0].For, s.Faults[1].For = 100*time.Second, 160*time.Second
		play(t, s, covered(3, 0, 3, 4), covered(4, 0, 0, 4))
	}
}

func TestAPoolGoesOnWhileAnUndispatchedHoldersUnitMayBeLost(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	market := grid.DefaultMarket()
	market.Contingencies.Named = []grid.NamedContingency{{Name: "one", Gens: []int{4}}, {Name: "two", Gens: []int{2, 4}}}
	play(t, aroundAnOutside(market, in(0, 4, Cut(Both))), covered(4, 0, 0))
}

func TestUndispatchedHoldersKeepTheirSharesOfTheSchedule(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	playUnder := func(market grid.Market, openTies ...int) {
		s := aroundAnOutside(market, in(0, 3, Cut(Both)), in(0, 4, Cut(Both)))
		data := s.Data
		s.Intervals, s.Data = 2, func(interval uint64) []*grid.Region {
			regions := data(interval)
			for i, r := range regions {
				for k, tie := range r.Ties {
					r.Ties[k].InService = !slices.Contains(openTies, tie.ID)
				}
				if len(r.Outside) > 0 {
					regions[i] = must(r.With(grid.Inputs{Interchange: []grid.Interchange{{Network: 11, ExportMW: -20}}}))
				}
			}
			return regions
		}
		play(t, s, covered(3, 0), covered(4, 0))
	}
	playUnder(grid.Market{})
	playUnder(grid.DefaultMarket())
	playUnder(grid.DefaultMarket(), 2, 4, 19) // the holders and the outside are an island
}

// withExports gives both holders of aroundAnOutside the export of each of four intervals.
func withExports(s Scenario, exportsMW map[uint64]float64) Scenario {
	data := s.Data
	s.Intervals, s.Data = 4, func(interval uint64) []*grid.Region {
		regions := data(interval)
		for _, i := range []int{2, 3} {
			regions[i] = must(regions[i].With(grid.Inputs{Interchange: []grid.Interchange{{Network: 11, ExportMW: exportsMW[interval]}}}))
		}
		return regions
	}
	return s
}

func TestAnAbsentHoldersGatewaysFollowTheSchedule(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	exportsMW := map[uint64]float64{0: -8, 1: -8, 2: -2, 3: 4, 4: -8}
	for _, market := range marketsAroundAnOutside() {
		for _, last := range []uint64{0, 1} {
			s := aroundAnOutside(market, in(0, 4, Cut(Both)))
			s.Faults[0].At.Interval = 2 * last
			r := play(t, withExports(s, exportsMW), covered(4, last, last, last))
			for n := uint64(2); n <= 4; n++ {
				want := []grid.Interchange{{Network: 11, ExportMW: exportsMW[n]}}
				if n == 4 {
					want = nil
				}
				if got := r.Intervals[n].Outcome.Parts[3].Outputs.Ruled; !slices.Equal(got, want) {
					t.Errorf("in interval %d it is held on %v, want %v", n, got, want)
				}
			}
		}
	}
}

func TestTheNewestScheduleOutlastsItsHolders(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, market := range marketsAroundAnOutside() {
		s := aroundAnOutside(market, in(0, 4, Cut(Both)), in(0, 3, Cut(Both)))
		s.Faults[0].At.Interval, s.Faults[1].At.Interval = 2, 3
		r := play(t, withExports(s, map[uint64]float64{0: -2, 1: -2, 2: 4}), covered(4, 1, 1, 1), covered(3, 2, 2, 2))
		want := []grid.Interchange{{Network: 11, ExportMW: 2}}
		for n := uint64(2); n <= 4; n++ {
			for _, p := range r.Intervals[n].Outcome.Parts[2:4] {
				if !slices.Equal(p.Outputs.Ruled, want) {
					t.Errorf("in interval %d region %d is on %v, want %v", n, p.Region, p.Outputs.Ruled, want)
				}
			}
		}
	}
}

func TestTheNewestScheduleOutlastsAnAmendmentThatLeavesItsHolderUndispatched(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, "is back on its old schedule") {
		return
	}
	s := aroundAnOutside(grid.DefaultMarket(), in(0, 4, Cut(Both)), in(0, 3, Cut(Both)), in(3, 1, retiresALine(3)))
	s.Faults[0].At.Interval, s.Faults[1].At.Interval = 2, 3
	s = withExports(s, map[uint64]float64{0: -2, 1: -2, 2: 4, 3: 4})
	data := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := data(interval)
		if interval >= 3 {
			regions[2].Gens = regions[2].Gens[1:] // so its set points cannot be held
		}
		return regions
	}
	if p := play(t, s, covered(4, 1, 1, 1)).Intervals[4].Outcome.Parts[3]; len(p.Outputs.Ruled) == 0 {
		t.Errorf("region %d is back on its old schedule", p.Region)
	}
}

func TestAHolderWithNoStandInOfFormat4FollowsTheSchedule(t *testing.T) {
	if openbug.Expect(t, "keep the old schedule") {
		return
	}
	s := withExports(aroundAnOutside(grid.DefaultMarket(), in(0, 4, Cut(Both))), map[uint64]float64{2: -8})
	s.TiesOpen, s.Intervals = true, 2
	r := play(t, s, covered(4, 0))
	before, after := r.Intervals[1].Outcome.Parts, r.Intervals[2].Outcome.Parts
	if len(after[2].Outputs.Ruled) == 0 && after[3].Outputs.LoadMW == before[3].Outputs.LoadMW {
		t.Error("region 4's gateways keep the old schedule, and region 3's have the new one")
	}
}
