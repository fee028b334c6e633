package admm

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/grid"
)

// A wrong factor would only slow an auction down, so no other test would notice.
func TestAKeptFactorIsThatOfTheNextMarket(t *testing.T) {
	w, err := synth.Generate(synth.Options{Buses: 2000, Regions: 40, Intervals: 6, Seed: 1})
	must(t, err)
	regions, in, factors := make([]Region, 40), make([]Input, 40), newShiftFactors()
	var joined *network
	var warm map[rowKey]float64
	auctions := 0
	for interval := 1; interval <= 6; interval++ {
		for i, data := range w.Regions(interval) {
			regions[i].Use(Method{Bids: true, Window: 0.01})
			in[i].Region = data.ID
			in[i].Equivalent, in[i].Report, err = regions[i].Open(data)
			must(t, err)
		}
		if joined == nil || !joined.describes(in) {
			joined, err = newNetwork(in)
			must(t, err)
			must(t, joined.factorise())
			factors = newShiftFactors()
		}
		round := uint64(0)
		for slices.ContainsFunc(in, func(x Input) bool { return !x.Report.Settled() || !x.Report.Closing }) {
			round++
			if round > 50 {
				t.Fatalf("interval %d does not converge", interval)
			}
			m := newMarket(joined, in, grid.Penalties{})
			p := m.solve(warm, factors)
			if factors.kept != nil {
				checkFactor(t, factors.kept)
				auctions++
			}
			warm = map[rowKey]float64{}
			for j, multiplier := range p.multipliers {
				warm[m.rows[j].key] = multiplier
			}
			u := m.update(p)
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
			if got := dot(kept.factor[j], row); !within(1e-3+1e-12*size, got-want) {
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
