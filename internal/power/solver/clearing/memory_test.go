package clearing

import (
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A tenth of a cent on every price throws all the flat offers off the margin.
func TestALaterRoundStartsFromWhatTheLastOneTook(t *testing.T) {
	options := synth.Options{Buses: 1000, Regions: 40, Intervals: 1, Seed: 1, Market: true, Reserves: true, Losses: true}
	var spared float64
	eachAuction(t, options, 1000, func(a *auction) {
		want, m := a.run(), a.problem
		if !m.BidsMayClose(want) {
			return
		}
		warm := map[market.RowKey]float64{}
		for j, multiplier := range want.Multipliers {
			warm[m.Rows[j].Key] = multiplier * (1 + 1e-5)
		}
		factors := NewShiftFactors()
		factors.Remember(m, want)
		later := newAuction(m.Copy(), warm, factors)
		later.noteTaken()
		offMW := func(p *market.Point) float64 {
			return model.DistanceMW(p.TakenMW[:m.FirstBid[len(m.In)]], want.TakenMW)
		}
		thrownMW := offMW(later.point)
		later.recall()
		if mw := offMW(later.point); !(mw <= 1e-6) {
			t.Errorf("it recalls offers that are %g MW off", mw)
		}
		spared += thrownMW

		later.soften(m.AuctionBudget, true)
		if got := later.run(); !got.Sound || !(offMW(got) <= 1e-3) {
			t.Errorf("from there it ends %g MW off", offMW(got))
		}
	})
	if spared < 1 {
		t.Errorf("the multipliers alone were only %g MW off", spared)
	}
}

func TestOnlyAnOfferThatTheLastRoundLackedIsNewlyWanted(t *testing.T) {
	eachClosingPoint(t, 1000, func(m *market.Problem, p *market.Point) {
		warm, factors := map[market.RowKey]float64{}, NewShiftFactors()
		for j, multiplier := range p.Multipliers {
			warm[m.Rows[j].Key] = multiplier
		}
		wanted := func() (int, bool) { return newAuction(m.Copy(), warm, factors).newlyWanted() }
		factors.Remember(m, p)
		if count, known := wanted(); count != 0 || !known {
			t.Errorf("the same market again has %d, known %t", count, known)
		}
		clear(factors.last.takenMW)
		if count, _ := wanted(); count == 0 {
			t.Error("a market whose offers are all new has none")
		}
		factors.last.interval++
		if _, known := wanted(); known {
			t.Error("it goes by the offers of another interval")
		}
	})
}

func TestAnAbandonedAuctionTakesNoStep(t *testing.T) {
	eachClosingPoint(t, 1000, func(m *market.Problem, _ *market.Point) {
		m.Meter.Unwanted = new(atomic.Bool)
		m.Meter.Unwanted.Store(true)
		if p := Solve(m, nil, NewShiftFactors()); p.Sound || !dense.Within(0, p.Multipliers...) {
			t.Error("it has moved the prices")
		}
	})
}
