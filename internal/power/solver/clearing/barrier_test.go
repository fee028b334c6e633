package clearing

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// withPairs returns a market like one that is cleared, but with pairs on its branches that the cleared point breaks.
func withPairs(cleared *market.Problem, p *market.Point) *market.Problem {
	m, flowsMW := market.On(cleared.Network, cleared.In, grid.DefaultMarket().Penalties), cleared.FlowsMW(p)
	var sums []model.Sum
	for j := len(m.Roots); j+2 < len(m.Rows); j += 5 {
		for k := j + 1; k <= j+2; k++ {
			mw := flowsMW[j] + 0.3*flowsMW[k]
			pair := contingency.Pair{Name: contingency.Name{Line: m.Rows[j].Key.Branch, Outage: m.Rows[k].Key.Branch, Reverse: mw < 0},
				Regions: [2]int{m.In[m.Rows[j].Input].Region, m.In[m.Rows[k].Input].Region}, Factor: 0.3, RateMW: 0.97*math.Abs(mw) + 1}
			sums = append(sums, model.SumOfPair(pair, 20))
		}
	}
	m.AddSums(sums)
	return m
}

// Only a shortage across an interconnection calls for a barrier, and a wrong one would only slow that down.
func TestABarrierEndsAtThePricesOfTheAuction(t *testing.T) {
	priced, overloaded := 0, 0
	eachAuction(t, synth.Options{Buses: 1000, Regions: 40, Intervals: 2, Seed: 1}, 1000, func(a *auction) {
		m := withPairs(a.problem, a.run())
		want := Solve(m, nil, NewShiftFactors())
		m.Work = 0
		restarted := newAuction(m, nil, NewShiftFactors())
		if _, ok := restarted.restart(m.AuctionBudget, 1e-3); !ok {
			t.Fatal("the barrier gives up")
		}
		m.Reprice(restarted.point)
		if excess := check.WorstFault(m, want).Excess; !(excess <= check.IssuedExcess) {
			t.Fatalf("the auction is %g tolerances off", excess)
		}
		for bus, price := range restarted.point.Prices {
			if !(math.Abs(price-want.Prices[bus]) <= 0.05) {
				t.Fatalf("the barrier's price at bus %d is %g, and the auction's %g", bus, price, want.Prices[bus])
			}
		}
		for j := m.FirstSum(); j < len(m.Rows); j++ {
			if want.Multipliers[j] > 0 {
				priced++
			}
		}
		for _, mw := range m.OverMW(want.TakenMW) {
			if mw > 0 {
				overloaded++
			}
		}
	})
	if overloaded == 0 || priced <= overloaded {
		t.Errorf("only %d pairs were priced, with %d overloads", priced, overloaded)
	}
}
