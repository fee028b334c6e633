package coordinator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// tiedMesh scatters equal flat offers, and some rising ones, over a mesh. A pocket of load hangs from that behind a dear limit,
// on which they all have the same factor. It returns the true outputs of those generators.
func tiedMesh(seed uint64, buses int, leastPU float64) (data []*grid.Region, wantMW map[int]float64) {
	random := rand.New(rand.NewPCG(seed, uint64(buses)))
	pick := func(of ...float64) float64 { return of[random.IntN(len(of))] }
	anyBus := func() int { return 1 + random.IntN(buses) }
	s, pocket := sketch{loadsMW: make([]float64, buses+1)}, buses+1
	join := func(from, to int) {
		s.branches = append(s.branches, sketchedLine(from, to, pick(leastPU, 0.01, 0.07, 0.1, 0.3), 0))
	}
	join(anyBus(), pocket)
	var lost []int
	if s.branches[0].LimitMW = 150; random.IntN(3) > 0 {
		join(anyBus(), pocket)
		s.branches[0].LimitMW, s.branches[0].EmergencyMW, lost = 0, 150, []int{2}
		if random.IntN(2) == 0 { // a second circuit, which takes a third
			first := &s.branches[0]
			first.EmergencyMW = 100
			s.branches = append(s.branches, sketchedLine(first.From, pocket, 2*first.ReactancePU, 0))
		}
	}
	for bus := 1; bus <= buses; bus++ {
		s.regions = append(s.regions, 1+(bus-1)*(2+buses/100)/buses)
		for range min(bus-1, 1+random.IntN(2)) {
			join(bus-1-random.IntN(min(bus-1, 8)), bus)
		}
	}
	s.regions, s.loadsMW[buses] = append(s.regions, 1), 200
	price, meshMW := pick(0, 10, 35, 900), pick(0, 100, 1000)
	s.loadsMW[anyBus()-1] = meshMW

	sizesMW, spanMW, sharedMW := []float64{3000}, 3000.0, meshMW+200
	for range 1 + random.IntN(4) {
		mw := pick(50, 400, 1500, 3000, 3000, 20000)
		sizesMW, spanMW = append(sizesMW, mw), spanMW+min(mw, model.NeutralMW)
	}
	for range sizesMW {
		s.gens = append(s.gens, grid.Gen{Bus: anyBus(), C1: price})
	}
	wantMW = map[int]float64{}
	for range random.IntN(3) {
		c2 := pick(0.5, 0.01, 0.001)
		s.gens = append(s.gens, grid.Gen{Bus: anyBus(), C2: c2, C1: price - 40*c2})
		wantMW[len(s.gens)], sharedMW = 20, sharedMW-20
	}
	if relieved := random.IntN(2) == 0; relieved {
		s.gens, sharedMW = append(s.gens, grid.Gen{Bus: pocket, C1: price + pick(100, 1300)}), sharedMW-50
	} else if lost == nil { // a shortage is cheaper than a line's cap, and dearer than a pair's
		sharedMW -= 50
	}
	data = underPenalties(s.split())
	for _, r := range data {
		r.Contingencies.Branches = lost
		for i := range r.Gens {
			if g := &r.Gens[i]; g.ID <= len(sizesMW) {
				g.MaxMW = sizesMW[g.ID-1]
				wantMW[g.ID] = sharedMW * min(g.MaxMW, model.NeutralMW) / spanMW
			}
		}
	}
	return data, wantMW
}

func TestEqualOffersBehindADearLimitRunAtEqualShares(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for buses, pools := range map[int]uint64{4: 40, 30: 20, 300: 5} {
		for seed := range pools * longtest.Choose[uint64](1, 5) {
			t.Run(fmt.Sprintf("%d buses, seed %d", buses, seed), func(t *testing.T) {
				data, wantMW := tiedMesh(seed, buses, 0.003)
				wantOutputs(t, data, wantMW)
			})
		}
	}
}

// tiedTriangle has two equal units of 3,000 MW serve 200 MW behind a pair at its cap. Rounding puts them 10 kW off their shares.
// The caller may hang more from it.
func tiedTriangle(extend func(*sketch)) []*grid.Region {
	s := sketch{regions: []int{1, 2, 1}, loadsMW: []float64{0, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 10}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.3, 0), sketchedLine(2, 3, 0.003, 0), sketchedLine(1, 3, 0.1, 0)}}
	s.branches[2].EmergencyMW = 150
	extend(&s)
	data := underPenalties(s.split())
	for _, r := range data {
		r.Contingencies.Branches = []int{2}
		for i := range r.Gens {
			if r.Gens[i].ID <= 2 {
				r.Gens[i].MaxMW = 3000
			}
		}
	}
	return data
}

// importing adds a region with 150 MW of load, of which it can import 100.
func importing(gens ...grid.Gen) func(*sketch) {
	return func(s *sketch) {
		s.regions, s.loadsMW, s.gens = append(s.regions, 3), append(s.loadsMW, 150), append(s.gens, gens...)
		s.branches = append(s.branches, sketchedLine(1, 4, 0.1, 100))
		s.branches[3].EmergencyMW = 200
	}
}

func TestOffersThatDifferByMillionthsElsewhereLeaveNoEqualOnesOffTheirShares(t *testing.T) {
	data := tiedTriangle(importing(grid.Gen{Bus: 4, C1: 50}, grid.Gen{Bus: 4, C1: 50 + 1e-7}))
	wantOutputs(t, data, map[int]float64{1: 150, 2: 150})
}

func TestAnOfferThatHardlyRisesElsewhereLeavesNoEqualOnesOffTheirShares(t *testing.T) {
	data := tiedTriangle(importing(grid.Gen{Bus: 4, C1: 50}, grid.Gen{Bus: 4, C1: 50 - 4e-5, C2: 1e-6}))
	wantOutputs(t, data, map[int]float64{1: 150, 2: 150})
}

func TestAJumpInPriceElsewhereLeavesNoEqualOffersOffTheirShares(t *testing.T) {
	data := tiedTriangle(importing(grid.Gen{Bus: 4, C1: 50}))
	data[2].Gens[0].MaxMW = 50 - 5e-6
	wantOutputs(t, data, map[int]float64{1: 150 + 2.5e-6, 2: 150 + 2.5e-6})
}

// The replicas move output from one of the units to the other, with or without a change of the island's price.
func TestReplicasThatAllLieCannotChooseByWayOfAnUntiltedTakeBack(t *testing.T) {
	data, worstMW := tiedTriangle(func(s *sketch) { s.gens[1].C1 += 1e-10 }), 0.0 // in the place of the pair's rounding
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), nil)
	}
	for _, price := range []float64{0, 1e-12, -1e-10, 1e-7} {
		for mw := 1e-4; math.Abs(mw) < 2; mw *= -1.5 {
			g, err := newTable(true).play(data, nil, takingBack(func(m *market.Problem, _, d *market.Point) {
				if !d.Untilted || dense.Within(0, m.Taken(d.TakenMW, 0)...) || dense.Within(0, m.Taken(d.TakenMW, 1)...) {
					return
				}
				d.Multipliers[0] += price
				for i, by := range []float64{mw, -mw} {
					backMW := m.Taken(d.TakenMW, i)
					backMW[slices.IndexFunc(backMW, func(mw float64) bool { return mw != 0 })] += by
				}
			}), NewSolver(hard), NewSolver(hard))
			if err == nil {
				worstMW = max(worstMW, math.Abs(g.results[1].Outputs.Gens[0].MW-100))
			}
		}
	}
	if worstMW == 0 || worstMW > 1e-3 { // the former means that no lie was told
		t.Errorf("they moved %g MW", worstMW)
	}
}

// The lost branch is 20,000 times as stiff as the way round it, which magnifies the rounding of its factor as much.
func TestTheFactorOfAVeryShortLineMovesNothingAmongEqualOffers(t *testing.T) {
	longtest.Medium(t)
	wantOutputs(t, tiedTriangle(func(s *sketch) { s.branches[1].ReactancePU = 2e-5 }), map[int]float64{1: 100, 2: 100})
	for name, shorten := range map[string]func(s *sketch, pu float64){
		"a lost tie":  func(s *sketch, pu float64) { s.branches[1].ReactancePU = pu },
		"a full line": func(s *sketch, pu float64) { s.branches[2].ReactancePU, s.regions = pu, []int{2, 1, 2} },
		"a lost line at the boundary": func(s *sketch, pu float64) {
			s.regions, s.loadsMW = append(s.regions, 1), append(s.loadsMW, 0)
			s.branches = append(s.branches, sketchedLine(2, 4, 0.07, 0))
			s.branches[1] = sketchedLine(4, 3, pu, 0)
		},
		"a lost line that is not felt outside": func(s *sketch, pu float64) {
			s.regions, s.loadsMW, s.branches[1].ReactancePU = []int{1, 1, 1, 2}, append(s.loadsMW, 0), pu
			s.branches = append(s.branches, sketchedLine(1, 4, 0.07, 0))
		},
	} {
		t.Run(name, func(t *testing.T) { wantEqualSharesAtAnyReactance(t, shorten) })
	}
}

func wantEqualSharesAtAnyReactance(t *testing.T, shorten func(s *sketch, pu float64)) {
	for _, pu := range []float64{1e-3, 5e-4, 3e-4, 1e-4, 7e-5, 3e-5, 2e-5, 1.7e-5, 1.3e-5, 1.1e-5, 1e-5, 9e-6, 1e-7} {
		t.Run(fmt.Sprint(pu), func(t *testing.T) {
			wantOutputs(t, tiedTriangle(func(s *sketch) { shorten(s, pu) }), map[int]float64{1: 100, 2: 100})
		})
	}
}

// Each carries half of what is sent along it while the boundary is held, and the skeleton brings nearly all the rest.
func TestTwoVeryShortLinesBetweenBoundaryBusesMoveNothingAmongEqualOffers(t *testing.T) {
	wantEqualSharesAtAnyReactance(t, func(s *sketch, pu float64) {
		s.regions, s.loadsMW = []int{1, 2, 2, 2}, append(s.loadsMW, 0)
		s.branches = append(s.branches, sketchedLine(2, 4, 1.2*pu, 0))
		s.branches[1] = sketchedLine(4, 3, pu, 0)
	})
}

// The two lines are ties, or join two boundary buses, or lie inside the only region.
func TestANamedLossOfAVeryShortLineMovesNothingAmongEqualOffers(t *testing.T) {
	for _, regions := range [][]int{{1, 2, 1}, {1, 2, 2}, {1, 1, 1}} {
		for _, pu := range []float64{1e-3, 1e-4, 2e-5, 1.3e-5, 1.1e-5, 9e-6, 1e-7} {
			data := tiedTriangle(func(s *sketch) {
				s.regions, s.branches[1].ReactancePU = regions, pu
				s.branches = append(s.branches, sketchedLine(2, 3, 1.5*pu, 0))
			})
			for _, r := range data {
				r.Contingencies = grid.Contingencies{Named: []grid.NamedContingency{{Name: "both", Branches: []int{2, 4}}}}
			}
			t.Run(fmt.Sprint(regions, pu), func(t *testing.T) { wantOutputs(t, data, map[int]float64{1: 100, 2: 100}) })
		}
	}
}

// besideAWeakLimit adds a region with one unit. A full line carries 1/10,001 of its imports, which magnifies
// that line's relaxation as much, and its rounding too.
func besideAWeakLimit(gen grid.Gen, mostMW float64) []*grid.Region {
	data := tiedTriangle(func(s *sketch) {
		importing(gen)(s)
		s.gens[1].C1 += 1e-10 // in the place of the pair's rounding
		s.branches[3].ReactancePU, s.branches[3].LimitMW = 100, 0.01
		s.branches = append(s.branches, sketchedLine(1, 4, 0.01, 0))
	})
	data[2].Gens[0].MaxMW = mostMW
	return data
}

func wantEqualSharesBesideAWeakLimit(t *testing.T, gen grid.Gen, mostMW float64) {
	data := besideAWeakLimit(gen, mostMW)
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		iv := p.solve(t, data)
		for gen, mw := range map[int]float64{1: 150.005, 2: 150.005, 3: 49.99} {
			wantNear(t, fmt.Sprint("the output of generator ", gen), iv.dispatch.MW[gen], mw, 1e-6)
		}
	}
}

func TestARisingOfferThatIsTakenFarBackLeavesNoEqualOnesOffTheirShares(t *testing.T) {
	wantEqualSharesBesideAWeakLimit(t, grid.Gen{Bus: 4, C1: 9.05, C2: 0.01}, 400)
}

func TestAnOfferThatHardlyRisesAndIsTakenFarBackLeavesNoEqualOnesOffTheirShares(t *testing.T) {
	wantEqualSharesBesideAWeakLimit(t, grid.Gen{Bus: 4, C1: 10.05, C2: 1e-5}, 400)
}

func TestAFlatOfferThatIsTakenFarBackLeavesNoEqualOnesOffTheirShares(t *testing.T) {
	wantEqualSharesBesideAWeakLimit(t, grid.Gen{Bus: 4, C1: 10.05}, 60)
}

// Region 3's two units differ by less than rounding, and a line has no room for them to be evened.
func TestOffersThatCannotBeEvenedLeaveNoOthersOffTheirShares(t *testing.T) {
	data := tiedTriangle(func(s *sketch) {
		importing(grid.Gen{Bus: 4, C1: 50}, grid.Gen{Bus: 5, C1: 50 + 5e-10})(s)
		s.gens[1].C1 += 1e-10 // in the place of the pair's rounding
		s.regions, s.loadsMW = append(s.regions, 3), append(s.loadsMW, 0)
		s.branches = append(s.branches, sketchedLine(5, 4, 0.1, 24.98))
	})
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		wantNear(t, "the output of generator 1", p.solve(t, data).dispatch.MW[1], 150, 1e-6)
	}
}

// The replicas make up tilted prices. One unit follows those, and the other its untilted price.
func TestReplicasThatAllLieCannotChooseByWayOfMadeUpTiltedPrices(t *testing.T) {
	data, worstMW := tiedTriangle(func(s *sketch) { s.gens[1].C1 += 1e-10 }), 0.0
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), nil)
	}
	lies := 0
	for mw := 1e-3; math.Abs(mw) < 2; mw *= -1.5 {
		g, err := newTable(true).play(data, nil, takingBack(func(m *market.Problem, p, d *market.Point) {
			if !d.Untilted || dense.Within(0, m.Taken(d.TakenMW, 0)...) || dense.Within(0, m.Taken(d.TakenMW, 1)...) {
				return
			}
			d.Tilted, lies = m.NewPoint(), lies+1
			for i, by := range []float64{mw, -mw} {
				backMW := m.Taken(d.TakenMW, i)
				n := slices.IndexFunc(backMW, func(mw float64) bool { return mw != 0 })
				backMW[n] += by
				slope := m.In[i].Bids().At(n).BackSlope(m.Taken(p.TakenMW, i)[n])
				if i == 0 {
					d.Tilted.Multipliers[0] = backMW[n] / slope
				} else {
					d.Multipliers[0] -= by / slope
				}
			}
		}), NewSolver(hard), NewSolver(hard))
		if err == nil {
			worstMW = max(worstMW, math.Abs(g.results[1].Outputs.Gens[0].MW-100))
		}
	}
	if lies == 0 || worstMW > 1e-3 {
		t.Errorf("%d lies moved %g MW", lies, worstMW)
	}
}
