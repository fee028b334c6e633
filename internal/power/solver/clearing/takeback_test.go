package clearing

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// eachClosingPoint shows some cleared markets with pairs, of which some are overloaded.
func eachClosingPoint(t *testing.T, buses int, do func(*market.Problem, *market.Point)) {
	shown := 0
	eachAuction(t, synth.Options{Buses: buses, Regions: 40, Intervals: 1, Seed: 1}, 1000, func(a *auction) {
		m := withPairs(a.problem, a.run())
		if p := Solve(m, nil, NewShiftFactors()); m.BidsMayClose(p) {
			shown++
			do(m, p)
		}
	})
	if shown == 0 {
		t.Error("no round could close")
	}
}

// The movers are priced once for each solve. A stale price would hold the wrong units at their limits.
func TestAMoversPriceIsThatOfTheLastSolve(t *testing.T) {
	eachClosingPoint(t, 1000, func(m *market.Problem, p *market.Point) {
		back := &roundBack{problem: m, point: p, factors: NewShiftFactors()}
		back.findMovers()
		back.rows = back.lessKeys(back.findDebts())
		back.Factorise(slices.Repeat([]float64{1}, len(back.movers)))
		for _, mw := range []float64{1e-3, -2e-3} {
			back.SolveTilted(make([]float64, len(back.movers)), slices.Repeat([]float64{mw}, len(back.debts)))
			net := m.Net(back.back.Multipliers)
			for n, v := range back.movers {
				want := dense.Dot(v.ShiftFactors, model.Offered(nil, m.Buses(back.back.Prices, v.Input), m.Lines(net, v.Input)))
				if _, price := back.Move(n); want == 0 || !(math.Abs(price-want) <= 1e-9*dense.Largest(net)) {
					t.Fatalf("the price of mover %d moves by %g, and that of its bus by %g", n, price, want)
				}
			}
		}
	})
}

// A witness works the take-back out again, on however many cores it has.
func TestATakeBackHasTheSameBitsOnAnyNumberOfCores(t *testing.T) {
	eachClosingPoint(t, 3000, func(m *market.Problem, p *market.Point) {
		find := func(cores int) []float64 {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
			d, ok := TakeBack(m, p, NewShiftFactors())
			if !ok || dense.Within(0, d.TakenMW...) {
				t.Fatal("nothing is taken back")
			}
			return slices.Concat(d.TakenMW, d.Multipliers, d.Prices, d.Angles)
		}
		if !slices.Equal(find(1), find(8)) {
			t.Error("the take-back depends on the number of cores")
		}
	})
}

func TestATakeBackStopsWhenItsTimeIsUp(t *testing.T) {
	eachClosingPoint(t, 1000, func(m *market.Problem, p *market.Point) {
		spend := func(limit time.Duration) (time.Duration, bool) {
			m.Meter = &market.Meter{Limit: limit}
			_, ok := TakeBack(m, p, NewShiftFactors())
			return m.Meter.Spent, ok
		}
		needed, _ := spend(time.Hour)
		if spent, ok := spend(1); ok || spent >= needed {
			t.Errorf("with no time left, it worked for %v of %v, and ok is %v", spent, needed, ok)
		}
		if _, ok := spend(needed); !ok {
			t.Error("it gives up though it has the time")
		}
	})
}
