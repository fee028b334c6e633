package clearing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// inAStorm trips a third of the branches.
func inAStorm(regions []*grid.Region) (stormy []*grid.Region) {
	trip := func(b *grid.Branch) {
		b.InService = b.InService && rand.New(rand.NewPCG(uint64(b.ID), 1)).IntN(3) > 0
	}
	for _, r := range regions {
		r = r.Clone()
		for i := range r.Lines {
			trip(&r.Lines[i])
		}
		for i := range r.Ties {
			trip(&r.Ties[i].Branch)
		}
		stormy = append(stormy, r)
	}
	return stormy
}

var stormOptions = synth.Options{Buses: 2000, Regions: 40, Intervals: 2, Seed: 1, Ramps: true}

func TestIslandsAreClearedApartToTheSameAnswerInFewerSteps(t *testing.T) {
	var islands, closed, steps, stepsTogether int
	eachAuctionOn(t, stormOptions, 5, inAStorm, func(a *auction) {
		m := a.problem
		a.run()
		if excess := max(check.WorstFault(m, a.point).Excess, check.Drift(m, a.point)); !(excess <= check.IssuedExcess) {
			t.Fatalf("the auction is %g tolerances off", excess)
		}
		if !m.BidsMayClose(a.point) {
			return
		}
		clearCold := func(apart bool) (takenMW []float64, steps int) {
			cold := newAuction(m.Copy(), nil, NewShiftFactors())
			if !apart {
				cold.islands = nil
			}
			steps = cold.iterations + cold.sprintSteps
			return cold.run().TakenMW, steps - cold.iterations - cold.sprintSteps
		}
		gotMW, apart := clearCold(true)
		wantMW, together := clearCold(false)
		if mw := model.DistanceMW(gotMW, wantMW); !(mw < 1e-6) {
			t.Errorf("the bids are taken %g MW otherwise than in one market", mw)
		}
		islands, closed, steps, stepsTogether = len(m.Roots), closed+1, steps+apart, stepsTogether+together
	})
	if islands < 100 || closed == 0 || 3*steps > 2*stepsTogether {
		t.Errorf("%d markets of %d islands took %d steps, and %d if those are cleared together", closed, islands, steps, stepsTogether)
	}
}

// A storm's islands would otherwise make the last front a dense matrix of them all.
func TestEachIslandLeavesTheFrontsWithItsLastBus(t *testing.T) {
	eachAuctionOn(t, stormOptions, 5, inAStorm, func(a *auction) {
		m, fronts := a.problem, planFronts(a.problem.Network)
		left := make([]int, len(m.Roots))
		for _, island := range m.Island {
			left[island]++
		}
		for _, f := range fronts {
			for _, bus := range f.removed {
				island := m.Island[bus]
				left[island]--
				if isRoot := m.Roots[island] == int(bus); isRoot != (left[island] == 0) {
					t.Fatalf("bus %d leaves %d of its island behind, and being its root is %v", bus, left[island], isRoot)
				}
			}
		}
		if top := fronts[len(fronts)-1]; slices.Max(left) > 0 || len(top.removed) > 0 {
			t.Errorf("%d buses wait for the top, and up to %d of an island are never removed", len(top.removed), slices.Max(left))
		}
		a.run()
	})
}

// Two limits bound one flow, and differ by ten watts. The looser one's whole price must go to the other, and no offer may feel that.
func TestAStepBetweenTwinLimitsMovesNoOffer(t *testing.T) {
	const slope, apartMW = 1.0, 1e-5
	a := &auction{workspace: new(workspace), pricer: pricer{problem: new(market.Problem)}, damping: 1e-5}
	a.active = []activeRow{{dualRow: dualRow{side: 1, flowMW: apartMW}}, {dualRow: dualRow{side: 1}}}
	response := a.factor.blank(2)
	copy(response.Row(0, 0, 2), []float64{slope, slope})
	response.Row(1, 1, 2)[0] = slope
	a.factor.decompose(a.dampingOf)
	newton := a.breachesMW()
	a.factor.solve(newton)
	felt := func(d []float64) float64 { return math.Abs((d[0] + d[1]) / d[0]) }
	if free := a.freeDirection(newton); free == nil || !(free[0] > 0) || !(felt(free) < 1e-6*felt(newton)) {
		t.Errorf("Newton's direction is %v, and its free part %v", newton, free)
	}
	a.active[1].flowMW = apartMW
	newton = a.breachesMW()
	a.factor.solve(newton)
	if free := a.freeDirection(newton); free != nil {
		t.Errorf("a breach that the offer can mend has the free part %v", free)
	}
}
