package coordinator

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// A held import of 60 MW loses its source. Its island's losses give way, so no link need help it.
func TestTheCentralSolveCurtailsNoIslandWhoseLossesCanGiveWay(t *testing.T) {
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		p.solve(t, withLosses(linkedInARow(1, 200, 100, 100), nil))
		p.absent = map[int]bool{4: true}
		iv := p.solve(t, withLosses(linkedInARow(1, 20, 100, 100), nil))
		wantNear(t, "the curtailment", curtailedMW(iv, 4), 0, 0)
		wantNear(t, "the link", linkOf(iv).MW, 20, 1e-5)
	}
}

func eachBranchOf(r *grid.Region, do func(*grid.Branch)) {
	for i := range r.Lines {
		do(&r.Lines[i])
	}
	for i := range r.Ties {
		do(&r.Ties[i].Branch)
	}
}

// ordinaryLossyMarket is a random one with losses and without absurd amounts. No tie of it is switched.
func ordinaryLossyMarket(seed uint64, interval int, named bool) []*grid.Region {
	first, data := gridtest.RandomMarket(seed, 0), gridtest.RandomMarket(seed, interval)
	for k, r := range data {
		r.Ties = first[k].Ties
		for i, b := range r.Buses {
			r.Buses[i].LoadMW = min(max(b.LoadMW, -500), 500)
		}
		for i, g := range r.Gens {
			r.Gens[i].MinMW, r.Gens[i].MaxMW = min(g.MinMW, 300), min(g.MaxMW, 3000)
		}
		if named {
			eachBranchOf(r, func(b *grid.Branch) { b.EmergencyMW = 1.2 * b.LimitMW })
		}
	}
	if named {
		withNamed(data, 2*seed+1)
	}
	gridtest.RandomPoints(seed, interval, data)
	return data
}

func TestRoundsAndTheCentralSolveAgreeWithLinksLossesAndNamedContingencies(t *testing.T) {
	longtest.Medium(t)
	for seed := range uint64(longtest.Choose(8, 200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rounds, central := reservingPool(), reservingPool().centrally()
			for n := range 3 {
				data := addRandomLinks(ordinaryLossyMarket(seed, n, true), seed, uint64(n))
				if n > 0 && len(data) > 1 {
					rounds.absent = map[int]bool{data[(n-1)*(len(data)-1)].ID: true}
				}
				central.absent, central.standIns, central.published = rounds.absent, maps.Clone(rounds.standIns), maps.Clone(rounds.published)
				want, got := rounds.solve(t, data).dispatch, central.solve(t, data).dispatch
				for bus, price := range want.LMP {
					wantNear(t, fmt.Sprintf("in interval %d the price at bus %d", n, bus), got.LMP[bus], price, 0.005)
				}
				for gen, mw := range want.MW {
					wantNear(t, fmt.Sprintf("in interval %d generator %d", n, gen), got.MW[gen], mw, 0.01)
				}
			}
		})
	}
}

// withSteepLosses gives each of a region's branches nearly the greatest slope that is valid.
func withSteepLosses(r *grid.Region, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 99))
	kind := rng.IntN(4)
	eachBranchOf(r, func(b *grid.Branch) {
		b.PointMW = []float64{1e5, 1e-3, 100, math.Pow(10, 12*rng.Float64()-7)}[kind] * float64(2*rng.IntN(2)-1)
		b.Resistance = 9.99 / math.Abs(b.PointMW)
	})
}

func TestSteepLossesLeaveOutNoOtherRegion(t *testing.T) {
	longtest.Medium(t)
	for seed, named := range map[uint64]bool{60: true, 700: true, 833: false} {
		for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
			p.solve(t, ordinaryLossyMarket(seed, 0, named))
			data := ordinaryLossyMarket(seed, 1, named)
			liar := data[len(data)-1]
			withSteepLosses(liar, seed)
			p.absent = map[int]bool{data[0].ID: seed%3 == 0}
			if _, err := p.play(data); err != nil && !strings.Contains(err.Error(), fmt.Sprintf("region %d would be left out", liar.ID)) {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	}
}

// The last region's losses give the first a loss part of several times the price of energy, which itself rounds to nothing.
func TestAPriceOfEnergyThatRoundsToZeroLeavesOutNoRegion(t *testing.T) {
	const seed = 833
	data := ordinaryLossyMarket(seed, 1, false)
	withSteepLosses(data[len(data)-1], seed)
	reservingPool().solve(t, data)
}
