package solve

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

var bids = model.Method{Bids: true, Window: 0.01}

func published(p grid.Penalties, out Outcome) (gridtest.Dispatch, gridtest.Security) {
	d, answer := NewDispatch(1, "", grid.Market{Penalties: p}, out.Results), gridtest.NewDispatch()
	s := gridtest.Security{Cap: p.ContingencyPriceCap, Shadow: map[[2]int]float64{}, OverMW: map[int]float64{}, Skipped: d.Skipped, Singular: d.Singular}
	for _, g := range d.Generators {
		answer.MW[g.Gen] = g.MW
	}
	for _, b := range d.Buses {
		answer.LMP[b.Bus] = b.LMP
	}
	for _, c := range d.Constraints {
		if c.Contingency == 0 {
			answer.Shadow[c.Branch] = c.Shadow
		} else {
			s.Shadow[[2]int{c.Branch, c.Contingency}] += c.Shadow
		}
	}
	for _, v := range d.Violations {
		switch {
		case v.Kind == "shortage":
			answer.Shortage[v.Bus] = v.MW
		case v.Kind == "surplus":
			answer.Surplus[v.Bus] = v.MW
		case v.Contingency == 0:
			answer.Overload[v.Branch] = v.MW
		default:
			s.OverMW[v.Branch] = v.MW
		}
	}
	return answer, s
}

// randomRatings draws new emergency ratings in every interval.
func randomRatings(regions []*grid.Region, seed uint64, interval int) map[int]float64 {
	ratesMW := map[int]float64{}
	rate := func(b grid.Branch) {
		ratesMW[b.ID] = b.LimitMW * (1 + rand.New(rand.NewPCG(seed, uint64(b.ID))).Float64()) *
			(0.95 + 0.1*rand.New(rand.NewPCG(seed+uint64(interval)<<32, uint64(b.ID))).Float64())
	}
	for _, r := range regions {
		for _, l := range r.Lines {
			rate(l)
		}
		for _, t := range r.Ties {
			rate(t.Branch)
		}
	}
	return ratesMW
}

// rated gives copies of some regions emergency ratings, and has the loss of every branch count.
func rated(regions []*grid.Region, ratesMW map[int]float64) []*grid.Region {
	regions = slices.Clone(regions)
	for i, r := range regions {
		r = r.Clone()
		for k := range r.Lines {
			r.Lines[k].EmergencyMW = ratesMW[r.Lines[k].ID]
		}
		for k := range r.Ties {
			r.Ties[k].EmergencyMW = ratesMW[r.Ties[k].ID]
		}
		r.Contingencies, regions[i] = grid.Contingencies{All: true}, r
	}
	return regions
}

func emergencyRatings(regions []*grid.Region) map[int]float64 {
	ratesMW := map[int]float64{}
	for _, r := range regions {
		for _, l := range r.Lines {
			ratesMW[l.ID] = l.EmergencyMW
		}
		for _, t := range r.Ties {
			ratesMW[t.ID] = t.EmergencyMW
		}
	}
	return ratesMW
}

// checkSecure judges an outcome by taking each branch out in turn.
func checkSecure(regions []*grid.Region, out Outcome) error {
	answer, s := published(regions[0].Penalties, out)
	s.RatesMW = emergencyRatings(regions)
	return gridtest.CheckSecure(regions, answer, s)
}

// A wrong dispatch fails the test, and so does a seal that an honest region declines. Limits may be hard, so an interval may have no dispatch.
func TestAwkwardMarketsAreSecureOrRefused(t *testing.T) {
	t.Parallel()
	rounds, refused := map[int]int{}, 0
	for seed := range longtest.Choose[uint64](60, 500) {
		pool := new(Pool)
		for interval := range 4 {
			regions := gridtest.RandomMarket(seed, interval)
			regions = rated(regions, randomRatings(regions, seed, interval))
			out := pool.Interval(t.Context(), regions, Options{Method: bids})
			if out.Refusal != nil && out.Results == nil {
				t.Logf("seed %d, interval %d: %v", seed, interval, out.Refusal)
				refused++
				continue
			}
			if err := cmp.Or(out.Refusal, checkSecure(regions, out)); err != nil {
				t.Errorf("seed %d, interval %d: %v", seed, interval, err)
			}
			rounds[out.Rounds]++
		}
	}
	t.Log("refused", refused, "; intervals by rounds", rounds)
}

// An overloaded line's worst contingencies are all priced, and this one has more of them than a line usually keeps.
func TestALineWithManyPricedPairsHasRoomForOneMore(t *testing.T) {
	pool := new(Pool)
	for interval := range 3 {
		regions := gridtest.RandomMarket(69, interval)
		regions = rated(regions, randomRatings(regions, 69, interval))
		if out := pool.Interval(t.Context(), regions, Options{Method: bids}); out.Refusal != nil {
			t.Fatal(out.Refusal)
		} else if err := checkSecure(regions, out); err != nil {
			t.Error(err)
		}
	}
}

// withBreakers makes a quarter of the branches breakers, or nearly so. Those that shift the phase are spared, since a loop of breakers cannot hold a shift.
func withBreakers(regions []*grid.Region, seed uint64) []*grid.Region {
	weights := [][]float64{{grid.BreakerMWPerRad}, {1e11}, {2e7, 1e9, 1e12, 1e15, grid.BreakerMWPerRad}}[seed%3]
	stiffen := func(b *grid.Branch) {
		if b.ShiftMW == 0 && rand.New(rand.NewPCG(uint64(b.ID), seed)).IntN(4) == 0 {
			b.MWPerRad = weights[b.ID%len(weights)]
		}
	}
	regions = slices.Clone(regions)
	for i, r := range regions {
		r = r.Clone()
		for k := range r.Lines {
			stiffen(&r.Lines[k])
		}
		for k := range r.Ties {
			stiffen(&r.Ties[k].Branch)
		}
		regions[i] = r
	}
	return regions
}

func TestTheLossOfABreakerIsGuardedAgainstWhereverItLies(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](45, 300) {
		regions := gridtest.RandomMarket(seed, 0)
		regions = withBreakers(rated(regions, randomRatings(regions, seed, 0)), seed)
		out := new(Pool).Interval(t.Context(), regions, Options{Method: bids})
		if out.Refusal != nil && out.Results == nil {
			t.Logf("seed %d: %v", seed, out.Refusal)
		} else if err := cmp.Or(out.Refusal, checkSecure(regions, out)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
