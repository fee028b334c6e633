package clearing

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// A wrong factor would only slow an auction down, so no other test would notice.
func TestAnAuctionEndsWithTheFactorOfItsMarginalOffers(t *testing.T) {
	eachAuction(t, synth.Options{Buses: 2000, Regions: 40, Intervals: 6, Seed: 1}, 0.01, func(a *auction) {
		a.run()
		checkFactor(t, a)
	})
}

// The next pass would mend a wrong lift, but a large auction may run out of work before that.
func TestSprintsMoveEveryOfferWithItsPrice(t *testing.T) {
	shortlisted := false
	eachAuction(t, synth.Options{Buses: 6000, Regions: 40, Intervals: 1, Seed: 1, Market: true}, 1000, func(a *auction) {
		a.watchedOffers = len(a.offers) / 4
		a.iterate(a.problem.AuctionBudget, check.AdmitMW)
		shortlisted = shortlisted || slices.ContainsFunc(a.all, func(o *offer) bool { return !o.listed && !o.column.watched })
		a.wakeAll()
		moved := slices.Clone(a.offers)
		a.measureLifts()
		for k, o := range moved {
			if want := a.offers[k].lift; !dense.Within(1e-6, o.lift-want) {
				t.Fatalf("offer %d has the lift %g, not %g", k, o.lift, want)
			}
		}
		a.run()
	})
	if !shortlisted {
		t.Error("every offer was listed")
	}
}

// eachAuction plays a workload, and has run finish each auction.
func eachAuction(t *testing.T, options synth.Options, window float64, run func(*auction)) {
	eachAuctionOn(t, options, window, slices.Clone, run)
}

// eachAuctionOn also changes each interval's grid.
func eachAuctionOn(t *testing.T, options synth.Options, window float64, change func([]*grid.Region) []*grid.Region, run func(*auction)) {
	w, err := synth.Generate(options)
	must(t, err)
	regions, in, factors := make([]*region.Region, 40), make([]model.Input, 40), NewShiftFactors()
	for i := range regions {
		regions[i] = region.New()
	}
	var joined *market.Network
	var warm map[market.RowKey]float64
	var penalties grid.Penalties
	auctions := 0
	w.Market.Contingencies = grid.Contingencies{}
	for interval := 1; interval <= options.Intervals; interval++ {
		for i, data := range change(w.Regions(interval)) {
			if options.Reserves || options.Ramps {
				data = data.Under(w.Market, nil)
				in[i].Reserves, penalties = data.ReserveRules, data.Penalties
			}
			regions[i].Use(model.Method{Bids: true, Window: window})
			in[i].Region = data.ID
			in[i].Equivalent, in[i].Report, err = regions[i].Open(data)
			must(t, err)
		}
		if joined == nil || !joined.Describes(in) {
			joined, err = market.NewNetwork(in)
			must(t, err)
			must(t, joined.Factorise())
			factors = NewShiftFactors()
		}
		round := uint64(0)
		for slices.ContainsFunc(in, func(x model.Input) bool { return !x.Report.Converged() || !x.Report.Closing }) {
			round++
			if round > 50 {
				t.Fatalf("interval %d does not converge", interval)
			}
			m := market.On(joined, in, penalties)
			var p *market.Point
			if m.AnyReport(model.HasBids) {
				a := newAuction(m, warm, factors)
				a.refactor(a.awake) // for a test that takes steps by itself
				run(a)
				p, auctions = a.point, auctions+1
			} else {
				p = Solve(m, warm, factors)
			}
			warm = map[market.RowKey]float64{}
			for j, multiplier := range p.Multipliers {
				warm[m.Rows[j].Key] = multiplier
			}
			u := Update(m, p)
			for i := range in {
				in[i].Report, err = regions[i].Step(round, round-1, &u.Slices[i])
				must(t, err)
			}
		}
		for i := range regions {
			regions[i].Keep(round)
		}
	}
	if auctions < options.Intervals {
		t.Error("too little was tested")
	}
}

// checkFactor works out the marginal offers' columns afresh.
func checkFactor(t *testing.T, a *auction) {
	t.Helper()
	var marginal []*offer
	var roots []float64
	size := 1.0
	for _, o := range a.all {
		if o.marginal {
			marginal, roots, size = append(marginal, o), append(roots, math.Sqrt(o.slope)), size+o.slope
		}
	}
	scaled := effectsOn(a.problem, a.active, marginal, roots)
	a.factor.takeIn()
	for i := range a.active {
		for j := range i + 1 {
			got := 0.0
			for k := range j + 1 {
				got += a.factor.Row(k, 0, i+1)[i] * a.factor.Row(k, 0, j+1)[j]
			}
			if want := dense.Dot(scaled[i], scaled[j]); !dense.Within(1e-3+1e-12*size, got-want) {
				t.Errorf("the response is %v, want %v", got, want)
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
