package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/power/sparse"
)

// threeFullRooms has generator 1 run at 50 MW, with 10 MW of regulation and 10 that spin. That fills its ramp for five minutes, its
// ramp for ten and its capacity. Steep generator 2 sets a price of $40, which the take-back raises. Both products are short.
// Regulation pays so much more than the $30 that it displaces. The room for ten minutes may have any price from 0 to that margin.
func threeFullRooms(margin float64) []*grid.Region {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{0, 52}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 20, C2: 5}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	plant := data[0]
	plant.Gens[0].MinMW, plant.Gens[0].MaxMW = 40, 60
	plant.Capabilities = []grid.Capability{{Gen: 1, MaxMW: 70, RampUp: 2, RampDown: 2, RampMinutes: 5}}
	plant.Reserves = []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 50}, {Gen: 1, Product: 2, MW: 50}}
	plant.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 50}, {Requirement: grid.Requirement{Product: 2}, MW: 50}}
	for _, r := range data {
		r.ReserveRules.Products = []grid.Product{
			{Direction: grid.Up, Minutes: 5, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 30 + margin}}},
			{Direction: grid.Up, Minutes: 10, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 25}}}}
	}
	return data
}

// pricingRooms moves the prices of threeFullRooms a share of the way from one end of their range to the other. It notes whether the witness follows.
func pricingRooms(share float64, followed *bool) ploy {
	return ploy{takesBack: true, updates: func(g *game, try func(*model.Update) bool) {
		m, err := g.leader.market(g.in)
		if err != nil || !m.AnyReport(model.HasBids) || m.Factorise() != nil {
			return
		}
		p := clearing.Solve(m, nil, g.leader.factors)
		rooms := map[int]int{} // by case: see interior.Plant
		for j := range m.Rooms(0) {
			rooms[m.Rows[j].Key.SumCase] = j
		}
		five, ten, capacity := rooms[grid.MaxProducts], rooms[1], rooms[grid.MaxProducts+1]
		price := func(j int) sparse.Wide { return sparse.Wide{Coarse: p.Multipliers[j], Fine: p.FineMultipliers[j]} }
		move := sparse.Wide{Coarse: share * (p.Multipliers[ten] + regulationMargin(m, p))}.Minus(price(ten))
		for j, sign := range map[int]float64{five: 1, ten: 1, capacity: -1} {
			p.SetMultiplier(j, price(j).Plus(move.Times(sign)))
		}
		if len(rooms) > 0 && move.Coarse < 0 { // regulation then gains, so it must be at its end, and not short of that by rounding
			p.TakenMW[regulation] = m.In[0].Bids().At(regulation).HighMW
		}
		*followed = try(clearing.Update(m, p))
	}}
}

const regulation = 1 // its bid follows the output's

func regulationMargin(m *market.Problem, p *market.Point) float64 {
	bid := m.In[0].Bids().At(regulation)
	return m.BidPrices(p, m.Net(p.Multipliers), 0)[regulation] - bid.Price - bid.Rise*p.TakenMW[regulation]
}

func wantOneDispatchAtAnyRoomPrices(t *testing.T, margin float64) {
	var firstMW float64
	for n, share := range []float64{0, 0.5, 1 - 1e-8} { // at 1, rounding decides whether regulation is content
		followed := false
		g, err := newTable(false).play(threeFullRooms(margin), nil, pricingRooms(share, &followed), NewSolver(hard), NewSolver(hard))
		if err != nil || !followed {
			t.Fatalf("at a share of %g, the witness's consent is %t: %v", share, followed, err)
		}
		mw := g.results[2].Outputs.Gens[0].MW
		if n == 0 {
			firstMW = mw
		} else if math.Abs(mw-firstMW) > 1e-9 {
			t.Errorf("the rooms' prices move an output from %.9f MW to %.9f", firstMW, mw)
		}
	}
}

func TestATakeBackDoesNotDependOnWhereTheRoomsPricesWereLeft(t *testing.T) {
	wantOneDispatchAtAnyRoomPrices(t, 10)
}

// The whole take-back would raise the price of energy past that at which the plant gives up regulation.
func TestATakeBackThatAPlantCutsDoesNotDependOnItsRoomsPrices(t *testing.T) {
	if openbug.Expect(t, `the rooms' prices move an output`) {
		return
	}
	wantOneDispatchAtAnyRoomPrices(t, -2e-5)
}
