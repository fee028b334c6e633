package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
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
		if d, ok := clearing.TakeBack(m, p, g.leader.factors); ok && u.Slices[0].Closing {
			alter(m, p, d)
			m.FlowBack(d)
			m.Reprice(d)
			try(clearing.AddTakeBack(m, p, d, u))
		}
	}}
}

func onlyAShare(share float64) ploy {
	return takingBack(func(_ *market.Problem, _, d *market.Point) {
		dense.AddScaled(d.TakenMW, share-1, dense.Copy(d.TakenMW))
		dense.AddScaled(d.Multipliers, share-1, dense.Copy(d.Multipliers))
	})
}

// The replicas move output from one marginal offer to another, or one multiplier, by anything from a nanowatt to a MW.
func TestReplicasThatAllLieCannotChooseByWayOfATakeBack(t *testing.T) {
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

// No agent can tell that a take-back could have gone further. If next to nothing is taken back, a ramp that fits exactly in the next interval is a close call.
func TestReplicasThatAllLieCannotMakeACloseCallByLeavingTheWattsIn(t *testing.T) {
	if openbug.Expect(t, `a lie was sealed with a price`) {
		return
	}
	tb := newTable(true)
	play := func(loadMW float64, p ploy) (*game, error) {
		data := sketch{regions: []int{1, 2}, loadsMW: []float64{50, loadMW - 50}, gens: []grid.Gen{{Bus: 1, C1: 20, RampUp: 2, RampDown: 2}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
		for i := range data {
			data[i] = data[i].Under(grid.DefaultMarket(), tb.inForceMW)
		}
		return tb.play(data, nil, p, NewSolver(hard), NewSolver(hard))
	}
	if g, err := play(100, onlyAShare(1e-6)); err == nil {
		g.keep()
	}
	tb.interval++
	if g, err := play(110, ploy{doctor: func(d *model.Disclosure) {
		d.Buses[0].ShuntMW += 1e-10 * float64(2-d.ID)
	}}); err == nil {
		wantTheCheapPrice(t, []*model.Outputs{&g.results[2].Outputs}, 2)
	}
}
