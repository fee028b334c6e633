package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

func newTable(alone bool) *table {
	return &table{usualMethod, alone, map[int]*region.Region{}, map[int]*model.StandIn{}, map[int]float64{}, 1, NewSolver(hard), NewSolver(hard)}
}

func withoutTakeBack(u *model.Update) *model.Update {
	bare := *u
	bare.Slices = slices.Clone(u.Slices)
	for i := range bare.Slices {
		s := &bare.Slices[i]
		s.Back, s.BackMW, s.Sums = nil, nil, slices.Clone(s.Sums)
		for k := range s.Sums {
			s.Sums[k].Back = nil
		}
	}
	return &bare
}

// takingBack clears honestly, and then alters the take-back. It works out the angles and prices that go with that.
func takingBack(alter func(m *market.Problem, p, d *market.Point)) ploy {
	return ploy{takesBack: true, updates: func(g *game, try func(*model.Update) bool) {
		m, err := g.leader.market(g.in)
		if err != nil || !m.AnyReport(model.HasBids) || m.Factorise() != nil {
			return
		}
		p := clearing.Solve(m, g.leader.last, g.leader.factors)
		u := clearing.Update(m, p)
		d, ok := clearing.TakeBack(m, p, g.leader.factors)
		if ok && u.Slices[0].Closing {
			alter(m, p, d)
			m.FlowBack(d)
			m.Reprice(d)
			if d.Tilted != nil {
				m.Reprice(d.Tilted)
			}
			try(clearing.AddTakeBack(m, p, d, u))
		}
	}}
}

func onlyAShare(share float64) ploy {
	return takingBack(func(_ *market.Problem, _, d *market.Point) {
		dense.AddScaled(d.TakenMW, share-1, dense.Copy(d.TakenMW))
		dense.AddScaled(d.Multipliers, share-1, dense.Copy(d.Multipliers))
		if share < 0.5 { // an untilted one would show that it stops short
			d.Untilted, d.Tilted = false, nil
		}
	})
}

// The replicas move output from one marginal offer to another, or one multiplier, by anything from a nanowatt to a MW.
func TestReplicasThatAllLieCannotChooseByWayOfATakeBack(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	t.Run("plain", func(t *testing.T) { wantNoChoiceInATakeBack(t, true) })
	t.Run("untilted", func(t *testing.T) { wantNoChoiceInATakeBack(t, false) })
}

func wantNoChoiceInATakeBack(t *testing.T, plain bool) {
	t.Parallel()
	var worst gap
	plays, sealed := 0, 0
	for seed := range longtest.Choose[uint64](20, 400) {
		tb, d, random := newTable(true), roundPool(seed), rand.New(rand.NewPCG(seed, 1))
		data := d.regions(1)
		for i := range data {
			data[i] = data[i].Under(d.market, nil)
		}
		honest, err := tb.play(data, nil, ploy{}, NewSolver(hard), NewSolver(hard))
		if err != nil {
			t.Fatal(err)
		}
		for size := 1e-15; size < 2; size *= 10 {
			kind, pick := random.IntN(2), random.Uint64()
			g, err := tb.play(data, nil, takingBack(func(_ *market.Problem, _, d *market.Point) {
				if plain {
					d.Untilted, d.Tilted = false, nil
				}
				list, by := [][]float64{d.TakenMW, d.Multipliers}[kind], size
				for _, k := range rand.New(rand.NewPCG(pick, 1)).Perm(len(list)) {
					if list[k] != 0 {
						list[k], by = list[k]+by, min(0, -by)
					}
				}
			}), NewSolver(hard), NewSolver(hard))
			plays++
			if err == nil {
				sealed, worst = sealed+1, worst.max(g.gapFrom(honest))
			}
		}
	}
	if t.Logf("%d of %d plays were sealed, and moved at most %+v", sealed, plays, worst); worst.price > 1e-4 || worst.runMW+worst.cutMW > 1e-3 {
		t.Error("that is too much")
	}
}

func TestNoWitnessCountersignsATakeBackThatStopsShort(t *testing.T) {
	verdicts := map[check.Verdict]int{}
	newTable(false).play(exactFit(), nil, ploy{updates: func(g *game, _ func(*model.Update) bool) {
		onlyAShare(0.99).updates(g, func(u *model.Update) bool { verdicts[g.witness.Check(g.in, u)]++; return false })
	}}, NewSolver(hard), NewSolver(hard))
	if verdicts[check.Doubtful] == 0 || len(verdicts) > 1 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

// No agent can tell that a take-back could have gone further. If next to nothing is taken back, a ramp that fits exactly in
// the next interval is a close call. This holds the replicas to the bound that SECURITY.md gives.
func TestReplicasThatAllLieGainByLeavingTheWattsInOnlyIfTheNextRampFitsExactly(t *testing.T) {
	for spareMW, want := range map[float64]float64{0: grid.DefaultMarket().ShortagePrice, 1e-5: 20} {
		dearest := dearestAfterWattsAreLeftIn(t, spareMW)
		wantNear(t, fmt.Sprintf("with %g MW to spare, the dearest price", spareMW), dearest, want, 0.01)
	}
}

// dearestAfterWattsAreLeftIn is the highest price that they can have sealed next, if the ramp then has so much to spare.
func dearestAfterWattsAreLeftIn(t *testing.T, spareMW float64) float64 {
	dearest := 0.0
	for lieMW := 1e-10; lieMW < 1e-3; lieMW *= 3 {
		tb := newTable(true)
		play := func(loadMW float64, p ploy) (*game, error) {
			data := sketch{regions: []int{1, 2}, loadsMW: []float64{50, loadMW - 50},
				gens:     []grid.Gen{{Bus: 1, C1: 20, RampUp: 2, RampDown: 2}},
				branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
			for i := range data {
				data[i] = data[i].Under(grid.DefaultMarket(), tb.inForceMW)
			}
			return tb.play(data, nil, p, NewSolver(hard), NewSolver(hard))
		}
		g, err := play(100, onlyAShare(1e-6))
		if err != nil {
			t.Fatal(err)
		}
		g.keep()
		tb.interval++
		g, err = play(110-spareMW, ploy{doctor: func(d *model.Disclosure) { d.Buses[0].ShuntMW += lieMW * float64(2-d.ID) }})
		if err == nil {
			dearest = max(dearest, g.results[2].Outputs.Prices[0].LMP)
		}
	}
	return dearest
}

// wantOutputs solves by rounds and centrally, and holds some generators' outputs to a tenth of a watt.
func wantOutputs(t *testing.T, data []*grid.Region, wantMW map[int]float64) {
	t.Helper()
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		iv := p.solve(t, data)
		for gen, mw := range wantMW {
			wantNear(t, fmt.Sprint("the output of generator ", gen), iv.dispatch.MW[gen], mw, 1e-7)
		}
	}
}

var islandGiveMW = model.IslandRelaxationMW(model.LeastRelaxationMW(0))

// Two rising offers share the load, and the first has room for only a tenth of its half of the island's watts.
func TestAUnitThatMeetsItsLimitIsHeldThereAndTheOthersTakeBackTheRest(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{50, 50},
		gens:     []grid.Gen{{Bus: 1, C1: 20, C2: 0.01}, {Bus: 2, C1: 20, C2: 0.01}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	mostMW := 50 - 0.45*islandGiveMW
	data[0].Gens[0].MaxMW = mostMW
	wantOutputs(t, data, map[int]float64{1: mostMW, 2: 100 - mostMW})
}

// Regions 2 and 3 each import all that they can. Region 3's own unit is then 5 W short, so its tie must keep those.
func TestAJumpInPriceBehindOneLimitLeavesTheWattsInNoOther(t *testing.T) {
	data := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 150, 150},
		gens:     []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 50}, {Bus: 3, C1: 60}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 100), sketchedLine(1, 3, 0.1, 100)}}.split()
	data[2].Gens[0].MaxMW = 50 - 5e-6
	wantOutputs(t, data, map[int]float64{1: 200 + 5e-6, 2: 50, 3: 50 - 5e-6})
}

// The tilt on the flat offer would draw 50 W more from the rising one.
func TestTheWattsThatTheTiltDrawsFromARisingOfferAreTakenBack(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{150, 150},
		gens:     []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 18, C2: 0.01}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	wantOutputs(t, data, map[int]float64{1: 200, 2: 100})
}

// Tie 2 carries a hundredth of the imports, so a whole take-back would move over a kilowatt to region 3's unit. After the
// loss of tie 3, tie 4 has room for only a part of that. The leader leaves that pair out of the first round that may be the last.
func TestAPairThatOnlyTheTakeBackOverloadsKeepsARoundFromBeingTheLast(t *testing.T) {
	const ratingMW = 199 - 5e-4
	s := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 300, 0}, gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 3, C1: 25}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.01, 0), sketchedLine(1, 2, 1, 1), sketchedLine(3, 2, 0.1, 0), sketchedLine(3, 2, 0.1, 0)}}
	s.branches[1].EmergencyMW, s.branches[3].EmergencyMW = 2, ratingMW
	data := s.split()
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{3}}
	}
	p, withheld := newTestPool(), false
	p.observe = func(iv *interval, u *model.Update) {
		if u.Slices[0].Back == nil || withheld {
			return
		}
		without, err := iv.leader.SolveWith(iv.in, nil)
		if err != nil {
			t.Fatal(err)
		}
		*u, withheld = *without, true
	}
	for _, p := range []*testPool{p, newTestPool().centrally()} {
		wantNear(t, "the flow after the outage", p.solve(t, data).dispatch.MW[2], ratingMW, 2e-5)
	}
	if !withheld {
		t.Error("no pair was left out")
	}
}
