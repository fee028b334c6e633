package clearing

import (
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
func TestAKeptFactorIsThatOfTheNextMarket(t *testing.T) {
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
			p := Solve(m, warm, factors)
			if factors.kept != nil {
				checkFactor(t, factors.kept)
				auctions++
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

func checkFactor(t *testing.T, kept *keptFactor) {
	t.Helper()
	for i, row := range kept.factor {
		for j := range i + 1 {
			want, size := 0.0, 1.0
			for _, o := range kept.marginal {
				want, size = want+o.slope*o.column[i]*o.column[j], size+o.slope
			}
			if got := dense.Dot(kept.factor[j], row); !dense.Within(1e-3+1e-12*size, got-want) {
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
