package clearing

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// A wrong factor would only slow an auction down, so no other test would notice.
func TestAnAuctionEndsWithTheFactorOfItsMarginalOffers(t *testing.T) {
	w, err := synth.Generate(synth.Options{Buses: 2000, Regions: 40, Intervals: 6, Seed: 1})
	must(t, err)
	regions, in, factors := make([]region.Region, 40), make([]model.Input, 40), NewShiftFactors()
	var joined *market.Network
	var warm map[market.RowKey]float64
	auctions := 0
	for interval := 1; interval <= 6; interval++ {
		for i, data := range w.Regions(interval) {
			regions[i].Use(model.Method{Bids: true, Window: 0.01})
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
			m := market.On(joined, in, grid.Penalties{})
			var p *market.Point
			if m.AnyReport(model.HasBids) {
				a := runAuction(m, warm, factors)
				checkFactor(t, a)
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
	if auctions < 6 {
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
