package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// rampAfter has two equal units share 100 MW, under some leader. The second then trips, and the first must climb by just its ramp limit.
// It returns what the leader took from the first, and that next price. A play that the witness stops takes nothing, and has no price.
// Each lever is an island of the other region's, with a weak line that is full. Its watts take megawatts to take back.
func rampAfter(t *testing.T, levers int, p ploy) (takenMW, price float64) {
	tb := &table{usualMethod, false, map[int]*region.Region{}, map[int]*model.StandIn{}, map[int]float64{}, 1, NewSolver(hard), NewSolver(hard)}
	regions := func(loadMW float64, tripped bool) []*grid.Region {
		s := sketch{regions: []int{1, 2}, loadsMW: []float64{0, loadMW}, gens: []grid.Gen{{Bus: 1, C1: 1}, {Bus: 1, C1: 1}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}
		for bus := 3; bus < 3+2*levers; bus += 2 {
			s.regions, s.loadsMW = append(s.regions, 2, 2), append(s.loadsMW, 0, 300)
			s.gens = append(s.gens, grid.Gen{Bus: bus, C1: 10}, grid.Gen{Bus: bus + 1, C1: 10.01})
			s.branches = append(s.branches, sketchedLine(bus, bus+1, 0.05, 0), sketchedLine(bus, bus+1, 5000, 0.0015))
		}
		data := s.split()
		gens := data[0].Gens
		gens[0].MaxMW, gens[0].RampUp, gens[1].MaxMW, gens[1].InService = 100, 2, 100, !tripped
		for i := range data {
			data[i] = data[i].Under(grid.DefaultMarket(), tb.inForceMW)
		}
		return data
	}
	first, err := tb.play(regions(100, false), nil, p, NewSolver(hard), &Solver{Overdue: p.doctor != nil})
	if err != nil {
		return 0, 0
	}
	first.keep()
	tb.interval++
	next, err := tb.play(regions(60, true), nil, ploy{}, tb.leader, tb.witness)
	if err != nil {
		t.Fatal(err)
	}
	return 50 - tb.inForceMW[1], next.results[1].Outputs.Prices[0].LMP
}

func wantNoPlantedWatts(t *testing.T, mostMW float64, taking func(mw float64) ploy) {
	for _, levers := range []int{0, 10} {
		_, price := rampAfter(t, levers, taking(0))
		wantNear(t, "the price after an honest leader", price, 1, 1e-3)
		for mw := 5e-3; mw > 1e-10; mw /= 2 {
			if takenMW, price := rampAfter(t, levers, taking(mw)); math.Abs(takenMW) > mostMW || price > 1.001 {
				t.Errorf("the leader moved %.3g MW, and the next price is $%v", takenMW, price)
			}
		}
	}
}

func TestALeaderPlantsNoWattsInACentralSolve(t *testing.T) {
	wantNoPlantedWatts(t, 1e-8, func(mw float64) ploy {
		return ploy{doctor: func(d *model.Disclosure) {
			if len(d.Gens) > 0 {
				d.Gens[0].C1 += 2 * mw * model.TieRise / d.Gens[0].MaxMW
			}
		}}
	})
}

func TestALeaderPlantsNoWattsInARoundOfBids(t *testing.T) {
	wantNoPlantedWatts(t, 2e-9, func(mw float64) ploy {
		return ploy{updates: func(g *game, try func(*model.Update) bool) {
			m, err := g.leader.market(g.in)
			if err != nil || g.in[0].Bids() == nil || len(g.in[0].Bids().Offers) < 2 || m.Factorise() != nil {
				return
			}
			p := clearing.Solve(m, nil, g.leader.factors)
			p.TakenMW[0] -= mw
			p.TakenMW[1] += mw
			try(clearing.Update(m, p))
		}}
	})
}

func TestCentralSolvesWithTheSameOutputsMustHaveTheSamePrices(t *testing.T) {
	_, own := scheduled(t, pocket())
	_, other := scheduled(t, pocket())
	if !sameSolve(own, other) {
		t.Fatal("two honest solves differ")
	}
	other.Slices[0].Prices[0] += 0.01
	if sameSolve(own, other) {
		t.Error("a price may be a cent off")
	}
}

func TestCentralSolvesWithTheSamePricesMustHaveTheSameOutputs(t *testing.T) {
	_, own := scheduled(t, pocket())
	_, other := scheduled(t, pocket())
	other.Slices[0].Schedule.OutputMW[0] += 1e-6
	if sameSolve(own, other) {
		t.Error("an output may be a watt off")
	}
}

func TestALeaderPlantsNoWattsInATakeBack(t *testing.T) {
	wantNoPlantedWatts(t, 2e-9, func(mw float64) ploy {
		return takingBack(func(m *market.Problem, _, d *market.Point) {
			if len(m.In[0].Bids().Offers) >= 2 {
				d.TakenMW[0] -= mw
				d.TakenMW[1] += mw
			}
		})
	})
}

func TestTwoCentralSolvesAgreeOnTheShadowPriceOfEachSum(t *testing.T) {
	priced := func(shadow float64) *model.Update {
		var s model.Slice
		s.Sums = []model.PricedSum{{Shadow: shadow}}
		return &model.Update{Slices: []model.Slice{s}}
	}
	if !sameSolve(priced(5), priced(5.0001)) || sameSolve(priced(5), priced(5.01)) {
		t.Error("they must agree to a tenth of a cent")
	}
}
