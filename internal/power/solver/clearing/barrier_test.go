package clearing

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/synth"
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
		if _, ok := restarted.restart(m.AuctionBudget); !ok {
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

// A barrier that left reserves, losses or breakers out would hand the auction a start that takes thousands of steps to mend.
func TestABarrierPricesTheWholeMarket(t *testing.T) {
	options := synth.Options{Buses: 1000, Regions: 40, Intervals: 1, Seed: 1, Market: true, Reserves: true, Losses: true}
	for name, change := range map[string]func([]*grid.Region) []*grid.Region{"bare": slices.Clone[[]*grid.Region], "with breakers": gridtest.WithSubstations} {
		priced := map[model.SumKind]bool{}
		eachAuctionOn(t, options, 1000, change, func(a *auction) {
			want, m := a.run(), a.problem.Copy()
			if !m.BidsMayClose(want) {
				return
			}
			m.Work = 0
			restarted := newAuction(m, nil, NewShiftFactors())
			if _, ok := restarted.restart(m.AuctionBudget); !ok {
				t.Fatalf("%s: the barrier gives up", name)
			}
			got := restarted.point
			m.Reprice(got)
			if off := model.DistanceMW(got.Prices, want.Prices) / float64(len(got.Prices)); !(off <= 0.02) {
				t.Errorf("%s: the barrier's prices are $%g off, on average", name, off)
			}
			for j := range m.Rows {
				kind := m.Rows[j].Key.Kind
				priced[kind] = priced[kind] || want.Multipliers[j] > 0.1
				if m.HasEntry(j) && !m.IsRoom(j) && !(math.Abs(got.Multipliers[j]-want.Multipliers[j]) <= 0.02) {
					t.Errorf("%s: the barrier prices %v at %g, and the auction at %g", name, m.Rows[j].Key, got.Multipliers[j], want.Multipliers[j])
				}
			}
		})
		if !priced[model.RequirementSum] || !priced[model.RoomSum] || !priced[model.LossSum] {
			t.Errorf("%s: only these have a price: %v", name, priced)
		}
	}
}

// Neither a look at the market's size nor one at its offers need call for the barrier.
func TestAnAuctionTurnsToTheBarrierOnceItHasSpentAsMuch(t *testing.T) {
	tried := false
	eachAuction(t, synth.Options{Buses: 1000, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		m := withPairs(a.problem, a.run())
		for _, dear := range []bool{false, true} {
			m.Work = 0
			cold := newAuction(m, nil, NewShiftFactors())
			cold.refactor(cold.awake)
			fronts := cold.factors.frontsOf(m)
			cold.surveyWork, fronts[len(fronts)-1].leastWork = 0, 10_000
			if dear {
				fronts[len(fronts)-1].leastWork = m.AuctionBudget
			}
			if turns := cold.outstays(m.AuctionBudget); turns == dear {
				t.Errorf("beside a barrier of %d, turning is %v after %d", cold.barrierWork(), turns, m.Work)
			}
		}
		tried = true
	})
	if !tried {
		t.Error("there was no auction")
	}
}

// Two limits bound one flow, and the looser is left with watts of room. A barrier that could not see those would price both.
func TestABarrierKeepsToTheLastRoundsSideOfABrink(t *testing.T) {
	brinks := 0
	eachAuction(t, synth.Options{Buses: 1000, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		single := withPairs(a.problem, a.run())
		sums := slices.Clone(single.Pairs)
		for _, twin := range single.Pairs {
			twin.Group += 1_000_000 // which draws another relaxation
			sums = append(sums, twin)
		}
		m := market.On(single.Network, single.In, single.Penalties)
		m.AddSums(sums)
		factors, warm := NewShiftFactors(), map[market.RowKey]float64{}
		want := Solve(m, nil, factors)
		for j, multiplier := range want.Multipliers {
			warm[m.Rows[j].Key] = multiplier
		}
		factors.Remember(m, want)
		m.Work = 0
		b := newBarrier(newAuction(m, warm, factors))
		if !b.run(m.AuctionBudget) {
			t.Fatal("the barrier gives up")
		}
		for _, l := range b.limits {
			if factors.last.brinks[m.Rows[l.row].Key] {
				brinks++
				if l.price > 0.01 {
					t.Errorf("the barrier prices %v at %g, and its twin had all of that", m.Rows[l.row].Key, l.price)
				}
			}
		}
	})
	if brinks == 0 {
		t.Error("the barrier held no limit that had only watts of room")
	}
}
