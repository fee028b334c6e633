package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Unit 2 gives up energy along its rising offer to keep the reserve, so the take-back raises that price. Unit 1 is full, and has no room
// for its own award. Watts that were left in would start the next ramps, and a leader can have them out by asking for a central solve.
func TestAFullUnitsIdleAwardLeavesNoWattsIn(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{100, 100}, branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)},
		gens: []grid.Gen{{Bus: 1, C1: 5}, {Bus: 1, C2: 0.5}, {Bus: 2, C1: 50}}}.split()
	data[0].Gens[0].MaxMW, data[0].Gens[1].MaxMW = 40, 60
	data[0].Reserves = []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 20, Price: 1}, {Gen: 1, Product: 2, MW: 20, Price: 1}, {Gen: 2, Product: 1, MW: 50}}
	for _, r := range data {
		r.ReserveRules.Products = []grid.Product{{Direction: grid.Up}, {Direction: grid.Down}}
		r.Obligations = []grid.Obligation{{Requirement: spinning, MW: 15}, {Requirement: lowering, MW: 5}} // the second has unit 1 bid
	}
	wantNear(t, "the rising unit", reservingPool().solve(t, data).published[1].Gens[1].MW, 30, 1e-8)
}

// Unit 1 is at its minimum, and just content there. Watts that a central solve shifted to it would start the next ramps.
func TestACentralSolveSharesEqualOffersToAFractionOfAWatt(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{5, 5}, gens: []grid.Gen{{Bus: 1}, {Bus: 2}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	data[0].Gens[0].MinMW, data[1].Gens[0].MinMW = 10, -10
	wantNear(t, "its output", newTestPool().centrally().solve(t, data).published[1].Gens[0].MW, 10, 1e-7)
}

type smallPlant struct{ maxMW, c2, c1, reserveMW, reservePrice float64 }

func wantSameWatts(t *testing.T, loadMW, obligedMW float64, plants ...smallPlant) {
	s := sketch{regions: []int{1, 2}, loadsMW: []float64{0, loadMW}, branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}
	for _, p := range plants {
		s.gens = append(s.gens, grid.Gen{Bus: 1, C2: p.c2, C1: p.c1})
	}
	data := priced(s.split())
	for i, p := range plants {
		data[0].Gens[i].MaxMW = p.maxMW
		if p.reserveMW > 0 {
			data[0].Reserves = append(data[0].Reserves, grid.ReserveOffer{Gen: i + 1, Product: 1, MW: p.reserveMW, Price: p.reservePrice})
		}
	}
	data[0].Obligations = []grid.Obligation{{Requirement: spinning, MW: obligedMW}}
	for _, r := range data {
		r.ReserveRules.Products = []grid.Product{{Direction: grid.Up, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 400}}}}
	}
	central := reservingPool().centrally().solve(t, data).published[1]
	for i, g := range reservingPool().solve(t, data).published[1].Gens {
		wantNear(t, "the central solve's output", central.Gens[i].MW, g.MW, 2e-7)
	}
}

func TestBidsAndACentralSolveStartTheNextRampsAlike(t *testing.T) {
	wantSameWatts(t, 50, 10, smallPlant{10, 0, 5, 30, 0}, smallPlant{40, 0, 15, 0, 0}, smallPlant{10, 0.5, 10, 30, 5})  // a still room
	wantSameWatts(t, 30, 30, smallPlant{30, 0, 0, 20, 0}, smallPlant{60, 0, 0, 0, 0}, smallPlant{20, 0, 10, 0, 0})      // one that equal shares just fill
	wantSameWatts(t, 30, 30, smallPlant{60, 0, 15, 0, 0}, smallPlant{20, 0.5, 10, 30, 5}, smallPlant{10, 0, 10, 30, 5}) // a unit that is held after microwatts
}

func TestBidsAndACentralSolveAgreeWhereEveryOfferTies(t *testing.T) {
	wantSameWatts(t, 30, 20, smallPlant{30, 0, 5, 30, 5}, smallPlant{10, 0, 0, 0, 0}, smallPlant{10, 0, 5, 20, 5})
}

func TestDearOffersAreSharedAsExactlyAsCheapOnes(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{0, 100}, gens: []grid.Gen{{Bus: 1, C1: 900}, {Bus: 1, C1: 900}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	data[0].Gens[0].MinMW, data[0].Gens[0].MaxMW, data[0].Gens[1].MaxMW = 10, 410, 400
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		wantNear(t, "the first unit", p.solve(t, data).published[1].Gens[0].MW, 55, 1e-10)
	}
}

// Once branch 2 is lost, branch 3 carries all the load, whichever unit serves it. But that factor of 1 is rounded, so the
// pair's price tells the units apart. Then the first trips, and the second must climb by just its ramp limit.
func wantAnExactRampAfterATie(t *testing.T, p *testPool, sizeMW float64) {
	s := sketch{regions: []int{1, 2, 1}, loadsMW: []float64{0, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 10}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.3, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(1, 3, 0.1, 0)}}
	s.branches[2].EmergencyMW = 150
	data := underPenalties(s.split())
	for _, r := range data {
		r.Contingencies.Branches, r.Gens[0].MaxMW = []int{2}, sizeMW
	}
	inForceMW := p.solve(t, data).published[2].SetPointsMW()

	s.loadsMW[2] = 110
	data = s.split()
	data[0].Gens[0].InService, data[1].Gens[0].RampUp = false, 2
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), inForceMW)
	}
	wantNear(t, "the next price", newTestPool().solve(t, data).published[2].Prices[0].LMP, 10, 1e-3)
}

func TestARoundedFactorMovesNoWattsAmongEqualOffers(t *testing.T) {
	wantAnExactRampAfterATie(t, newTestPool(), 400)
	wantAnExactRampAfterATie(t, newTestPool().centrally(), 400)
}

func TestARoundedFactorMovesNoKilowattsAmongEqualOffers(t *testing.T) {
	wantAnExactRampAfterATie(t, newTestPool(), 3000)
	wantAnExactRampAfterATie(t, newTestPool().centrally(), 3000)
}
