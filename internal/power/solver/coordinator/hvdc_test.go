package coordinator

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// withLinksAsLoads restates a region for the independent check, which knows no links, and counts its links in the balance.
func withLinksAsLoads(data *grid.Region, b *model.Boundary, balance *check.Balance) *grid.Region {
	if len(b.HVDC) == 0 {
		return data
	}
	data = data.Clone()
	data.Links = nil
	for _, f := range b.HVDC {
		if !f.InService {
			continue
		}
		l := f.Published()
		if f.FromRegion == b.Region {
			balance.AddLink(&f.LinkOutline, l)
		}
		for side, mw := range f.InjectionsMW(l.MW) {
			if f.Regions()[side] == b.Region {
				data.Buses[slices.IndexFunc(data.Buses, func(bus grid.Bus) bool { return bus.ID == l.Buses[side] })].ShuntMW -= mw + l.ReliefMW[side]
			}
		}
	}
	return data
}

// linkedIslands are three regions of one bus each. The first has power at $10 and the others at $40. A link leads from
// the first to the second, which has a tie to the third. Each of those two has a load of 60 MW.
func linkedIslands(adjust func(from, to *grid.Link)) []*grid.Region {
	var data []*grid.Region
	for i, price := range []float64{10, 40, 41} {
		id := i + 1
		data = append(data, &grid.Region{ID: id, Buses: []grid.Bus{{ID: id, LoadMW: 60 * float64(min(i, 1))}},
			Gens: []grid.Gen{{ID: id, Bus: id, InService: true, MaxMW: 200, C1: price}}})
	}
	tie := grid.Branch{ID: 1, From: 2, To: 3, InService: true, MWPerRad: 1000}
	data[1].Ties, data[2].Ties = []grid.Tie{{Branch: tie, Neighbour: 3}}, []grid.Tie{{Branch: tie, Neighbour: 2}}
	link := grid.CaseLink{ID: 7, From: 1, To: 2, InService: true, MaxMW: 100}.Between(1, 2)
	data[0].Links, data[1].Links = []grid.Link{link}, []grid.Link{link}
	if adjust != nil {
		adjust(&data[0].Links[0], &data[1].Links[0])
	}
	return data
}

func eachWay(t *testing.T, play func(t *testing.T, p *testPool)) {
	t.Run("rounds", func(t *testing.T) { play(t, newTestPool()) })
	t.Run("central", func(t *testing.T) { play(t, newTestPool().centrally()) })
}

func linkOf(iv *interval) model.LinkMW { return iv.boundaries[2].HVDC[0].Published() }

func TestALinkCarriesWhatBothItsEndsAllowAndItsPricesAsk(t *testing.T) {
	for name, c := range map[string]struct {
		adjust    func(from, to *grid.Link)
		mw, price float64 // at the To bus
	}{
		"full":              {nil, 100, 40},
		"an exact fit":      {func(from, to *grid.Link) { from.MaxMW, to.MaxMW = 120, 120 }, 120, 10},
		"the lower limit":   {func(_, to *grid.Link) { to.MaxMW = 30 }, 30, 40},
		"limits that cross": {func(from, to *grid.Link) { from.MinMW, to.MaxMW = 80, 30 }, 30, 40},
		"out at one end":    {func(from, _ *grid.Link) { from.InService = false }, 0, 40},
		"a ramp":            {func(from, _ *grid.Link) { from.Reach = grid.Reach{Bounded: true, LowMW: -10, HighMW: 10} }, 10, 40},
		"a limit over a ramp": {func(from, to *grid.Link) {
			from.Reach, to.MinMW = grid.Reach{Bounded: true, LowMW: -10, HighMW: 10}, 50
		}, 50, 40},
		"losses and a cost": {func(from, to *grid.Link) {
			from.MaxMW, from.Loss0MW, from.Loss1, from.C1 = 200, 4, 0.2, 2
			*to = *from
		}, 155, 15},
		"a step in its cost": {func(from, to *grid.Link) {
			from.Curve = grid.Curve{{MW: 70, Price: 1}, {MW: 70, Price: 35}}
			*to = *from
		}, 70, 40},
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, p *testPool) {
				iv := p.solve(t, priced(linkedIslands(c.adjust)))
				wantNear(t, "the link", linkOf(iv).MW, c.mw, 1e-9)
				wantNear(t, "the price", iv.dispatch.LMP[2], c.price, 1e-5)
			})
		})
	}
}

func TestEqualLinksShareAndAFreeOneRests(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		data := linkedIslands(nil)
		twin, idle := grid.CaseLink{ID: 8, From: 1, To: 2, InService: true, MaxMW: 300}, grid.CaseLink{ID: 9, From: 2, To: 3, InService: true, MinMW: -50, MaxMW: 50}
		data[0].Links = append(data[0].Links, twin.Between(1, 2))
		data[1].Links = append(data[1].Links, twin.Between(1, 2), idle.Between(2, 3))
		data[2].Links = []grid.Link{idle.Between(2, 3)}
		for i, l := range p.solve(t, data).boundaries[2].HVDC.Published() {
			wantNear(t, fmt.Sprint("link ", l.Link), l.MW, []float64{30, 90, 0}[i], 1e-4)
		}
	})
}

func TestOneEndCannotStopAPricedPoolByForcingItsLink(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		l := linkOf(p.solve(t, priced(linkedIslands(func(from, to *grid.Link) { from.MinMW, from.MaxMW, to.MaxMW = 500, 500, 500 }))))
		wantNear(t, "the shortage at its From bus", l.ReliefMW[0], 300, 1e-6)
		wantNear(t, "the surplus at its To bus", -l.ReliefMW[1], 380, 1e-6)
	})
}

func TestALinkWithAnAbsentEndIsHeldAsFarAsTheOtherAllows(t *testing.T) {
	for maxMW, wantCurtailedMW := range map[float64]float64{150: 0, 40: -60} {
		eachWay(t, func(t *testing.T, p *testPool) {
			p.solve(t, priced(linkedIslands(nil)))
			p.absent = map[int]bool{1: true}
			iv := p.solve(t, priced(linkedIslands(func(_, to *grid.Link) { to.MaxMW, to.InForceMW = maxMW, 100 })))
			wantNear(t, "the link", linkOf(iv).MW, min(100, maxMW), 0)
			wantNear(t, "the curtailment", curtailedMW(iv, 1), wantCurtailedMW, 1e-5)
		})
	}
}

func TestALinkWithAnAbsentEndComesBackAfterADip(t *testing.T) {
	first, both := map[int]bool{1: true}, map[int]bool{1: true, 2: true}
	eachWay(t, func(t *testing.T, p *testPool) {
		inForceMW := map[int]float64{}
		for n, c := range []struct {
			absent      map[int]bool
			maxMW, ramp float64 // the To end's, which has the link out at 0 MW
			wantMW      float64
		}{
			{nil, 100, 0, 100}, {first, 40, 0, 40}, {first, 100, 0, 100}, {both, 100, 0, 100},
			{nil, 100, 0, 100}, {first, 0, 0, 0}, {first, 100, 12, 60}, {first, 150, 12, 100},
		} {
			data := priced(linkedIslands(func(_, to *grid.Link) { to.MaxMW, to.Ramp, to.InService = c.maxMW, c.ramp, c.maxMW > 0 }))
			for i, r := range data {
				data[i] = r.Under(grid.Market{RampMinutes: 5, Penalties: r.Penalties}, inForceMW)
				data[i].Date(uint64(n))
			}
			p.absent = c.absent
			l := linkOf(p.solve(t, data))
			wantNear(t, fmt.Sprint("the link in interval ", n), l.MW, c.wantMW, 0)
			inForceMW[grid.LinkStart(l.Link)] = l.MW
		}
	})
}

// The link carries just its own losses, so all that it delivers is rounding.
func TestALinkThatDeliversNothingHasNoSurplus(t *testing.T) {
	stated := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100, Loss0MW: 1}.Between(1, 2)
	held := &model.LinkMW{MW: 1 + 0x1p-52}
	stated.InForceMW = held.MW
	f := model.JoinLink([2]model.LinkEnd{{Stated: &stated, Held: held}, {Stated: &stated}}, grid.DefaultMarket().Penalties)
	wantNear(t, "the surplus", f.Published().ReliefMW[1], 0, 0)
}

func TestALinkBetweenTwoAbsentEndsStaysWhereTheLaterLeftIt(t *testing.T) {
	earlier := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100}.Between(1, 2)
	later := earlier
	later.Interval++
	f := model.JoinLink([2]model.LinkEnd{{Stated: &earlier, Held: &model.LinkMW{MW: 30}}, {Stated: &later, Held: &model.LinkMW{MW: 70}}}, hard)
	wantNear(t, "its least", f.MinMW, 70, 0)
	wantNear(t, "its most", f.MaxMW, 70, 0)
}

func TestAHeldImportGivesWayOnlyOnceALinkHasDoneItsBest(t *testing.T) {
	// Region 3 is held at an import of 60 MW. Region 2 loses its generator and its load.
	for _, c := range []struct{ linkMW, genMW, wantMW float64 }{{100, 200, 0}, {45, 200, 15}, {100, 20, 40}} {
		eachWay(t, func(t *testing.T, p *testPool) {
			p.solve(t, priced(linkedIslands(nil)))
			p.absent = map[int]bool{3: true}
			data := priced(linkedIslands(func(from, _ *grid.Link) { from.MaxMW = c.linkMW }))
			data[0].Gens[0].MaxMW, data[1].Gens[0].MaxMW, data[1].Buses[0].LoadMW = c.genMW, 0, 0
			iv := p.solve(t, data)
			wantNear(t, "the curtailment", curtailedMW(iv, 3), c.wantMW, 1e-5)
			wantNear(t, "the link", linkOf(iv).MW, 60-c.wantMW, 1e-5)
		})
	}
}

// linkedInARow are four regions of one bus each. The first has power at $10. Links lead from it to the second, and on to the third,
// which has a tie to the fourth. Only that has a load, of 60 MW. With a sign of -1, all power flows the other way.
func linkedInARow(sign, genMW, firstMW, secondMW float64) []*grid.Region {
	var data []*grid.Region
	for id := 1; id <= 4; id++ {
		data = append(data, &grid.Region{ID: id, Buses: []grid.Bus{{ID: id}}})
	}
	data[0].Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MinMW: min(0, sign*genMW), MaxMW: max(0, sign*genMW), C1: 10}}
	data[3].Buses[0].LoadMW = sign * 60
	tie := grid.Branch{ID: 1, From: 3, To: 4, InService: true, MWPerRad: 1000}
	data[2].Ties, data[3].Ties = []grid.Tie{{Branch: tie, Neighbour: 4}}, []grid.Tie{{Branch: tie, Neighbour: 3}}
	for i, mw := range []float64{firstMW, secondMW} {
		l := grid.CaseLink{ID: i + 1, From: i + 1, To: i + 2, InService: true, MinMW: -mw, MaxMW: mw}.Between(i+1, i+2)
		data[i].Links, data[i+1].Links = append(data[i].Links, l), append(data[i+1].Links, l)
	}
	return priced(data)
}

func TestAHeldExchangeCallsOnIslandsThatAreTwoLinksAway(t *testing.T) {
	for _, c := range []struct{ genMW, firstMW, secondMW, wantMW float64 }{{200, 100, 100, 0}, {20, 100, 100, 40}, {200, 30, 100, 30}, {200, 100, 45, 15}} {
		for _, sign := range []float64{1, -1} {
			eachWay(t, func(t *testing.T, p *testPool) {
				p.solve(t, linkedInARow(sign, 200, 100, 100))
				p.absent = map[int]bool{4: true}
				iv := p.solve(t, linkedInARow(sign, c.genMW, c.firstMW, c.secondMW))
				wantNear(t, "the curtailment", curtailedMW(iv, 4), sign*c.wantMW, 1e-5)
				wantNear(t, "the first link", linkOf(iv).MW, sign*(60-c.wantMW), 1e-5)
			})
		}
	}
}

// Region 1 has 50 MW for a held import of 60. Two links in a row would bring it all, and a direct one loses a fifth.
func TestHelpForAHeldExchangeTakesTheRouteThatLosesLeast(t *testing.T) {
	withShortcut := func(genMW float64) []*grid.Region {
		data := linkedInARow(1, genMW, 100, 100)
		l := grid.CaseLink{ID: 3, From: 1, To: 3, InService: true, MaxMW: 100}.Between(1, 3)
		l.Loss1 = 0.2
		data[0].Links, data[2].Links = append(data[0].Links, l), append(data[2].Links, l)
		return data
	}
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		p.solve(t, withShortcut(200))
		p.absent = map[int]bool{4: true}
		wantNear(t, "the curtailment", curtailedMW(p.solve(t, withShortcut(50)), 4), 10, 1e-5)
	}
}

// Either route brings all of region 1's 50 MW, but one has a cost.
func TestTheMarketChoosesAmongLinksThatHelpAlike(t *testing.T) {
	for toll, wantMW := range map[float64]float64{1: 50, -1: 0} {
		eachWay(t, func(t *testing.T, p *testPool) {
			var iv *interval
			for _, genMW := range []float64{200, 50} {
				data := linkedInARow(1, genMW, 100, 100)
				l := grid.CaseLink{ID: 3, From: 1, To: 3, InService: true, MaxMW: 50, C1: toll}.Between(1, 3)
				data[0].Links, data[2].Links = append(data[0].Links, l), append(data[2].Links, l)
				iv, p.absent = p.solve(t, data), map[int]bool{4: true}
			}
			wantNear(t, "the curtailment", curtailedMW(iv, 4), 10, 1e-5)
			wantNear(t, "the longer route", linkOf(iv).MW, wantMW, 1e-4)
		})
	}
}

// A held export of 60 MW has nowhere to go. Sending 100 MW out, and 90 back, burns 19.
func TestOpposedLinksBurnAHeldExportBeforeItGivesWay(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		var iv *interval
		for _, genMW := range []float64{200, 0} {
			data := linkedInARow(-1, genMW, 100, 0)
			for _, l := range []grid.CaseLink{{ID: 3, From: 2, To: 3}, {ID: 4, From: 3, To: 2}} {
				l.InService, l.MaxMW, l.Loss1 = true, 100, 0.1
				data[1].Links, data[2].Links = append(data[1].Links, l.Between(l.From, l.To)), append(data[2].Links, l.Between(l.From, l.To))
			}
			iv, p.absent = p.solve(t, data), map[int]bool{4: true}
		}
		wantNear(t, "the curtailment", curtailedMW(iv, 4), -41, 1e-5)
	})
}

// archipelago is up to five islands with random links. Each has two regions of one bus, and a tie between them.
// The even ones have a fixed exchange, and in interval 1 the odd ones have lost most of their units' range.
func archipelago(seed, interval uint64) (data []*grid.Region) {
	rng := rand.New(rand.NewPCG(seed, 3))
	tens := func(least, most int) float64 { return float64(10 * (least + rng.IntN(most-least+1))) }
	islands := 2 + rng.IntN(4)
	for id := 1; id < 2*islands; id += 2 {
		tie := grid.Branch{ID: id, From: id, To: id + 1, InService: true, MWPerRad: 1000}
		unit := grid.Gen{ID: id, Bus: id, InService: true, MinMW: -tens(0, 3), MaxMW: tens(0, 3), C1: tens(1, 5)}
		if interval == 0 {
			unit.MinMW, unit.MaxMW = -300, 300
		}
		data = append(data, &grid.Region{ID: id, Buses: []grid.Bus{{ID: id, LoadMW: tens(0, 1)}}, Gens: []grid.Gen{unit}, Ties: []grid.Tie{{Branch: tie, Neighbour: id + 1}}},
			&grid.Region{ID: id + 1, Buses: []grid.Bus{{ID: id + 1, LoadMW: tens(-1, 1) * tens(1, 9) / 10}}, Ties: []grid.Tie{{Branch: tie, Neighbour: id}}})
	}
	for id := 1; id <= 8; id++ {
		l := grid.CaseLink{ID: id, From: 1 + 2*rng.IntN(islands), To: 1 + 2*rng.IntN(islands), InService: true, MaxMW: tens(1, 8), Loss1: tens(0, 2) / 100, C1: tens(0, 1) / 10}
		if l.Loss1 == 0 {
			l.MinMW = -tens(0, 4)
		}
		if from, to := data[l.From-1], data[l.To-1]; from != to {
			from.Links, to.Links = append(from.Links, l.Between(l.From, l.To)), append(to.Links, l.Between(l.From, l.To))
		}
	}
	return priced(data)
}

// Every region checks the proof that the curtailment is the least, and each solver is held to the other's prices.
func TestRandomIslandsAreCurtailedByTheLeast(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range uint64(*markets) {
		var prices []map[int]float64
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			p.unjudged = true
			p.solve(t, archipelago(seed, 0))
			p.absent = map[int]bool{2: true, 4: true, 6: true, 8: true, 10: true}
			iv, err := p.play(archipelago(seed, 1))
			if err != nil {
				t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
			}
			prices = append(prices, iv.dispatch.LMP)
		}
		for bus, price := range prices[0] {
			wantNear(t, fmt.Sprintf("with seed %d, the price at bus %d", seed, bus), prices[1][bus], price, 1e-3)
		}
	}
}

// Replicas that all lie solve as if a link were smaller, and say that it is pinned there. That would curtail a held exchange for nothing.
func TestNoEndTakesALinkThatIsPinnedShortOfWhereItHelps(t *testing.T) {
	for _, sign := range []float64{1, -1} {
		for link, limitsMW := range [][2]float64{{30, 100}, {100, 30}} {
			p := newTestPool()
			p.solve(t, linkedInARow(sign, 200, 100, 100))
			p.absent = map[int]bool{4: true}
			iv := p.solve(t, linkedInARow(sign, 200, limitsMW[0], limitsMW[1]))
			for i, signed := range linkedInARow(sign, 200, 100, 100)[:3] {
				iv.boundaries[i+1].Ratings.HVDC = signed.Links
			}
			for _, end := range []int{link + 1, link + 2} {
				if check.HVDC(iv.boundaries[end], iv.boundaries, p.leader.Penalties, 1) == nil {
					t.Errorf("region %d takes link %d at %v of its 100 MW", end, link+1, sign*30)
				}
			}
		}
	}
}

func TestNoEndTakesHelpBeyondALinksLimits(t *testing.T) {
	l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100}.Between(1, 1)
	for helpMW, right := range map[float64]bool{-1: false, 50: true, 101: false} {
		b := &model.Boundary{Region: 1, Buses: []int{1, 2}, Prices: []float64{0, 0}, Curtail: []float64{0.5, 0.5},
			Ratings: model.Ratings{HVDC: []grid.Link{l}}, HVDC: model.HVDC{{Link: l, HelpMW: helpMW, TakenMW: []float64{0}}}}
		if err := check.HVDC(b, nil, hard, 1); (err == nil) != right {
			t.Errorf("%v MW of help gives %v", helpMW, err)
		}
	}
}

func TestNoEndTakesHelpThatStopsShortOfALimitWhileOnlyOneIslandIsCurtailed(t *testing.T) {
	l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100}.Between(1, 1)
	for _, shares := range [][]float64{{0.5, 0}, {0, 0.5}} {
		b := &model.Boundary{Region: 1, Buses: []int{1, 2}, Prices: []float64{0, 0}, Curtail: shares,
			Ratings: model.Ratings{HVDC: []grid.Link{l}}, HVDC: model.HVDC{{Link: l, HelpMW: 50, TakenMW: []float64{0}}}}
		wantAbout(t, "could lessen a curtailment", check.HVDC(b, nil, hard, 1))
	}
}

func TestALinkIsNotTakenBackInARoundThatHasNoTakeBack(t *testing.T) {
	l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100, C2: 0.5}.Between(1, 1)
	b := &model.Boundary{Region: 1, Buses: []int{1, 2}, Prices: []float64{0, 50}, Ratings: model.Ratings{HVDC: []grid.Link{l}},
		HVDC: model.HVDC{{Link: l, TakenMW: []float64{50}, BackMW: []float64{1}}}}
	wantAbout(t, "after the take-back", check.HVDC(b, nil, hard, 1))
}

func TestIslandsThatCannotAllBalanceAreProvenSo(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		data := linkedIslands(nil)
		data[0].Gens[0].MaxMW, data[1].Gens[0].MaxMW, data[2].Gens[0].MaxMW = 50, 20, 20
		_, proof := p.refuse(t, data)
		wantNear(t, "the miss", proof.MissMW, 30, 0.1)
	})
}

func TestNeitherAWitnessNorAnEndTakesAnAlteredLink(t *testing.T) {
	lies := map[string]func(f *model.LinkFlow){
		"its MW":           func(f *model.LinkFlow) { f.TakenMW[0] -= 1e-3 },
		"more than all":    func(f *model.LinkFlow) { f.TakenMW[0] += 1e-3 },
		"its take-back":    func(f *model.LinkFlow) { f.BackMW[0] = -1e-4 },
		"past its limit":   func(f *model.LinkFlow) { f.BackMW[0] = 1e-4 },
		"its limit":        func(f *model.LinkFlow) { f.MaxMW, f.TakenMW[0] = 90, 90 },
		"a pin":            func(f *model.LinkFlow) { f.MinMW, f.TakenMW, f.BackMW = f.MaxMW, nil, nil },
		"its status":       func(f *model.LinkFlow) { *f = model.LinkFlow{Link: grid.Link{LinkOutline: f.LinkOutline}} },
		"a relief":         func(f *model.LinkFlow) { f.Reliefs[1] = model.Relief{LowMW: 5, HighMW: 5} },
		"a relief's price": func(f *model.LinkFlow) { f.Reliefs[0].Price = 1 },
		"its help":         func(f *model.LinkFlow) { f.HelpMW = 1 },
		"its losses":       func(f *model.LinkFlow) { f.Loss0MW = 1 },
	}
	eachWay(t, func(t *testing.T, p *testPool) {
		iv := p.solve(t, priced(linkedIslands(nil)))
		for name, lie := range lies {
			for _, told := range [][]int{{1}, {2}, {1, 2}} {
				u, boundaries := *iv.updates[iv.final-1], maps.Clone(iv.boundaries)
				u.Slices = slices.Clone(u.Slices)
				for _, region := range told {
					f, b := u.Slices[region-1].HVDC[0], *boundaries[region]
					f.TakenMW, f.BackMW = slices.Clone(f.TakenMW), slices.Clone(f.BackMW)
					lie(&f)
					u.Slices[region-1].HVDC, b.HVDC, boundaries[region] = model.HVDC{f}, model.HVDC{f}, &b
				}
				if p.witness.Check(iv.inputs[iv.final-1], &u) == check.Follows {
					t.Errorf("a witness takes a lie about %s to regions %v", name, told)
				}
				b, result := boundaries[1], *iv.results[1]
				result.Boundary = *b
				if check.Result(iv.data[0], &result, boundaries) == nil || b.Validate() == nil && check.ConnectionsBorder(b, boundaries, p.leader.Penalties) == nil {
					t.Errorf("its From end takes a lie about %s to regions %v", name, told)
				}
				m, _ := market.New(iv.inputs[iv.final-1], p.leader.Penalties)
				if b.Repeats(&iv.updates[iv.final-1].Slices[0]) == slices.Contains(told, 1) || !m.Disclosed() && check.ExactBorders(m, &u, 1) == nil {
					t.Errorf("a lie about %s to regions %v passes for the round", name, told)
				}
			}
		}
	})
}

func TestNoRegionChoosesWhereItsLinkIsHeld(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, priced(linkedIslands(nil)))
	claim, outline := *p.regions[1].Claim(iv.final), iv.data[0].Outline()
	claim.StandIn = new(*claim.StandIn)
	claim.StandIn.HVDC = slices.Clone(claim.StandIn.HVDC)
	claim.StandIn.HVDC[0].MW--
	if claim.Consistent(&outline) == nil {
		t.Error("a stand-in may hold a link elsewhere than it was published")
	}
	claim.StandIn.HVDC = nil
	if claim.StandIn.Validate() == nil {
		t.Error("a stand-in need not hold its links")
	}
	claim = *p.regions[1].Claim(iv.final)
	claim.Result = new(*claim.Result)
	claim.Result.Boundary.HeldHVDC = claim.StandIn.HVDC
	if claim.Consistent(&outline) == nil {
		t.Error("a region that is present may say that its link is held")
	}
	p.absent = map[int]bool{1: true}
	iv = p.solve(t, priced(linkedIslands(nil)))
	iv.boundaries[1].HeldHVDC = nil
	if check.StandIn(p.standIns[1], iv.boundaries[1], iv.boundaries) == nil {
		t.Error("a leader may free an absent region's link")
	}
}

// addRandomLinks gives a market links that are the same in every interval, but for what each end says of them.
func addRandomLinks(data []*grid.Region, seed, interval uint64) []*grid.Region {
	wiring, word := rand.New(rand.NewPCG(seed, 7)), rand.New(rand.NewPCG(seed, 8+interval))
	for id := 1; id <= 4; id++ {
		from, to := data[wiring.IntN(len(data))], data[wiring.IntN(len(data))]
		l := grid.CaseLink{ID: id, From: from.Buses[wiring.IntN(len(from.Buses))].ID, To: to.Buses[wiring.IntN(len(to.Buses))].ID,
			Loss0MW: float64(wiring.IntN(2)), Loss1: 0.05 * float64(wiring.IntN(2)), C1: float64(wiring.IntN(2)), C2: 0.01 * float64(wiring.IntN(4)/3)}
		for _, r := range slices.Compact([]*grid.Region{from, to}) {
			l.InService, l.MinMW = word.IntN(10) > 0, float64(20*word.IntN(4)-40)
			if l.Loss1 > 0 {
				l.MinMW = max(l.MinMW, 0)
			}
			l.MaxMW = l.MinMW + float64(30*word.IntN(5))
			if l.From != l.To {
				r.Links = append(r.Links, l.Between(from.ID, to.ID))
			}
		}
	}
	return data
}

// The ends differ, and in the second interval some regions are absent and their ties trip. The independent check would take a
// link for a load, and so give its buses other bounds. The two solvers share no arithmetic, so each is held to the other.
func TestRoundsAndTheCentralSolveAgreeOnLinksWhateverTheirEndsSay(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
seeds:
	for seed := range uint64(*markets) {
		pools := []*testPool{newTestPool(), newTestPool().centrally()}
		for n := range uint64(2) {
			var solved []*interval
			// Both hold the same figures. They may differ by watts on a free link, and a dead bus that is sent watts has another price.
			pools[1].standIns, pools[1].published = maps.Clone(pools[0].standIns), maps.Clone(pools[0].published)
			for _, p := range pools {
				first, data := gridtest.RandomMarket(seed, 0), addRandomLinks(gridtest.RandomMarket(seed, int(n)), seed, n)
				p.unjudged, p.absent = true, map[int]bool{}
				for k, r := range data {
					r.Ties, r.Penalties = first[k].Ties, first[k].Penalties
					if n > 0 && k > 0 && (seed+uint64(k))%3 == 0 {
						p.absent[r.ID] = true
					}
				}
				for _, r := range data {
					for i, tie := range r.Ties {
						r.Ties[i].InService = tie.InService && !(p.absent[tie.Neighbour] && tie.ID%2 == 0)
					}
				}
				iv, err := p.play(data)
				if err != nil {
					t.Errorf("seed %d, interval %d, round %d: %v", seed, n, iv.round, err)
					continue seeds
				}
				solved = append(solved, iv)
			}
			for region, b := range solved[0].boundaries {
				for k, l := range b.HVDC.Published() {
					wantNear(t, fmt.Sprintf("with seed %d, in interval %d link %d", seed, n, l.Link), solved[1].boundaries[region].HVDC[k].Published().MW, l.MW, 0.01)
				}
			}
			for bus, price := range solved[0].dispatch.LMP {
				wantNear(t, fmt.Sprintf("with seed %d, in interval %d the price at bus %d", seed, n, bus), solved[1].dispatch.LMP[bus], price, 1e-3)
			}
		}
	}
}

func TestALinkToAnUndispatchedRegionIsOutOfService(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		if l := linkOf(p.solve(t, priced(linkedIslands(nil))[1:])); l.InService {
			t.Errorf("the link is %+v", l)
		}
	})
}

// Each of these links follows its price, so only a bound can show that it is wrong.
func TestNeitherARoundNorItsTakeBackMovesALinkTooFar(t *testing.T) {
	const c2 = 1e-4 // its price rises by twice this for each MW
	for _, c := range []struct {
		takenMW, backMW, price float64
		right                  bool
	}{
		{100, 0, 1, true}, {101, 0, 1, false}, {-1, 0, -1, false},
		{99.999, 0.0005, 2 * c2 * 99.999, true}, {99.999, 0.002, 2 * c2 * 99.999, false},
		{50, 9, 2 * c2 * 50, true}, {50, 11, 2 * c2 * 50, false},
	} {
		l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100, C2: c2}.Between(1, 1)
		b := &model.Boundary{Region: 1, Buses: []int{1, 2}, Prices: []float64{0, c.price}, Ratings: model.Ratings{HVDC: []grid.Link{l}},
			HVDC: model.HVDC{{Link: l, TakenMW: []float64{c.takenMW}}}}
		if c.backMW != 0 {
			b.HVDC[0].BackMW, b.Back = []float64{c.backMW}, &model.TakeBack{Prices: []float64{0, 2 * c2 * c.backMW}}
		}
		if err := check.HVDC(b, nil, grid.Penalties{}, 1); (err == nil) != c.right {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

// withVastLinks forces up to 10⁷ MW over links inside a random market's last region, which it returns too.
func withVastLinks(seed uint64) ([]*grid.Region, *grid.Region) {
	data, rng := addRandomLinks(gridtest.RandomMarket(seed, 0), seed, 0), rand.New(rand.NewPCG(seed, 5))
	r := data[len(data)-1]
	for id := 10; id < 11+rng.IntN(8); id++ {
		mw := math.Pow(10, 5+2*rng.Float64())
		l := grid.CaseLink{ID: id, From: r.Buses[rng.IntN(len(r.Buses))].ID, To: r.Buses[rng.IntN(len(r.Buses))].ID, InService: true, MinMW: mw, MaxMW: mw}
		if l.From != l.To {
			r.Links = append(r.Links, l.Between(r.ID, r.ID))
		}
	}
	return data, r
}

func TestVastLinksLeaveOutNoOtherRegionAndCanBeHeld(t *testing.T) {
	for _, seed := range []uint64{405, 456, 777, 799, 864} {
		p := newTestPool().centrally()
		p.unjudged = true
		data, liar := withVastLinks(seed)
		_, err := p.play(data)
		if err == nil {
			p.absent = map[int]bool{liar.ID: true}
			_, err = p.play(data)
		}
		if err != nil && !strings.Contains(err.Error(), fmt.Sprintf("region %d would be left out", liar.ID)) {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestNoEndsCanHaveACableBidBothWaysAtOnce(t *testing.T) {
	both := grid.CaseLink{ID: 7, From: 1, To: 2, InService: true, MinMW: -100, MaxMW: 100, Loss1: 0.04}.Between(1, 2)
	f := model.JoinLink([2]model.LinkEnd{{Stated: &both}, {Stated: &both}}, grid.Penalties{})
	if f.MinMW != 0 || f.MaxMW != 100 || f.Delivered() != 0.96 {
		t.Errorf("it may carry from %g to %g MW, and delivers %g of each", f.MinMW, f.MaxMW, f.Delivered())
	}
}
