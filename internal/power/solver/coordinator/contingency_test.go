package coordinator

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// These tests are judged by gridtest, which takes each branch out in turn and solves the flows afresh.

// secured gives regions emergency ratings that change with the interval, and contingencies that do not.
// A third of the seeds list only some branches.
func secured(data []*grid.Region, seed uint64, interval int, priceCap float64) []*grid.Region {
	contingencies := grid.Contingencies{All: seed%3 != 0}
	for id := 1 + int(seed%2); id < 200 && !contingencies.All; id += 2 {
		contingencies.Branches = append(contingencies.Branches, id)
	}
	rate := func(b *grid.Branch) {
		always, now := rand.New(rand.NewPCG(seed, uint64(b.ID))), rand.New(rand.NewPCG(seed+uint64(interval+1)<<32, uint64(b.ID)))
		b.EmergencyMW = cmp.Or(b.LimitMW, 100*float64(always.IntN(3))) * (1 + always.Float64()) * (0.95 + 0.1*now.Float64())
	}
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = contingencies, priceCap
		for i := range r.Lines {
			rate(&r.Lines[i])
		}
		for i := range r.Ties {
			rate(&r.Ties[i].Branch)
		}
	}
	return data
}

// checkOutages has every region, or the auditors of one that is absent, check its branches as for the seal.
func (iv *interval) checkOutages(fresh map[int]*model.StandIn) error {
	market := grid.Market{Penalties: iv.leader.Penalties, Contingencies: iv.leader.Contingencies}
	standIns, boundaries := make([]*model.StandIn, len(iv.in)), make([]model.Boundary, len(iv.in))
	for i, in := range iv.in {
		standIns[i], boundaries[i] = cmp.Or(in.StandIn, fresh[in.Region]), *iv.boundaries[in.Region]
	}
	grades, briefs, err := iv.leader.Briefs(0, standIns, model.AbsentOf(iv.in), boundaries, nil)
	if err != nil {
		return err
	}
	if _, _, err := iv.witness.Briefs(0, standIns, model.AbsentOf(iv.in), boundaries, grades); err != nil {
		return err
	}
	for i, in := range iv.in {
		patch, err := check.PatchWith(standIns[i], iv.leader.Skeleton(), market.Contingencies, standIns[i].View(in.StandIn != nil))
		if err != nil {
			return err
		}
		audit, err := check.OpenBrief(patch, standIns[i], &boundaries[i], iv.boundaries, in.StandIn != nil, briefs[i])
		if err != nil {
			return err
		}
		if err := cmp.Or(audit.Check(1), check.Pairs(&boundaries[i], iv.boundaries, market)); err != nil {
			return err
		}
	}
	return nil
}

// security is what the dispatch lists of its pairs.
func (iv *interval) security(judged []*grid.Region) gridtest.Security {
	s := gridtest.SecurityOf(judged)
	for _, in := range iv.in {
		listing := iv.boundaries[in.Region].Listing()
		s.Skipped, s.Singular = s.Skipped+listing.Skipped, s.Singular+listing.Singular
		for _, sum := range listing.Sums {
			if sum.Interface == 0 {
				s.Shadow[[2]int{sum.Branch, sum.Contingency}] = sum.Shadow
				s.OverMW[sum.Branch] += sum.OverMW
			}
		}
	}
	return s
}

// judgeOutages holds a dispatch with absent regions to the standard of one with none: every pair, the counts and every price.
func (iv *interval) judgeOutages(judged []*grid.Region) error {
	return gridtest.CheckSecure(judged, iv.dispatch, iv.security(judged))
}

func TestRandomMarketsSurviveEachOutage(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds, priced := longtest.Choose[uint64](40, 400), 0
	for seed := range seeds {
		p := newTestPool()
		if seed%7 == 0 {
			p.centrally()
		}
		for interval, market := range []int{0, 1, 1, 2} { // while a region is absent, nobody switches or rerates
			data := secured(gridtest.RandomMarket(seed, market), seed, market, []float64{2000, 30}[seed%2])
			if seed%4 == 0 {
				gridtest.AddRandomInterfaces(data, seed, interval)
			}
			if interval == 2 && len(data) > 1 {
				p.absent = map[int]bool{data[int(seed)%len(data)].ID: true}
				for _, r := range data {
					for i := range r.Buses {
						r.Buses[i].LoadMW *= 0.9
					}
				}
			}
			iv, err := p.play(data)
			if err != nil {
				t.Errorf("seed %d, interval %d, round %d: %v", seed, interval, iv.round, err)
				break
			}
			priced, p.absent = priced+len(iv.security(data).Shadow), nil
		}
	}
	if priced < 4*int(seeds) {
		t.Errorf("only %d pairs were priced", priced)
	}
}

// Half of these pools let their lines give way, so that hard and soft limits bind together.
func TestRandomHardPairsAreKeptOrProvenImpossible(t *testing.T) {
	t.Parallel()
	seeds, refused := longtest.Choose[uint64](60, 600), uint64(0)
	for seed := range seeds {
		p, data := newTestPool(), secured(gridtest.Random(seed, 4+int(seed%9), 1+int(seed%4)).Regions(), seed, 0, 0)
		if seed%5 == 0 {
			p.centrally()
		}
		for _, r := range data {
			r.LinePriceCap = 50 * float64(seed/4%2)
		}
		iv, err := p.play(data)
		if err == nil {
			continue
		}
		refused++
		witness := SolverUnder(grid.Market{Penalties: data[0].Penalties, Contingencies: data[0].Contingencies})
		if proof, ok := errors.AsType[*model.Infeasible](err); !ok || !witness.CheckInfeasible(iv.in, resend(t, proof)) || gridtest.Feasible(data) {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
	if refused < seeds/10 || refused > seeds*9/10 {
		t.Errorf("%d of %d were refused, which is too lopsided for this test", refused, seeds)
	}
}

// A weight on a limit that gives way would prove any dear interval infeasible.
func TestALimitThatGivesWayProvesNothing(t *testing.T) {
	iv, proof := newTestPool().centrally().refuse(t, limited(t, hard, 1000))
	if NewSolver(grid.Penalties{LinePriceCap: 7000}).CheckInfeasible(iv.in, proof) {
		t.Error("an interface that may be overloaded had an interval refused")
	}
}

func TestALineMayHaveAnyNumberOfPricedPairs(t *testing.T) {
	longtest.Medium(t)
	const plants = 40
	for layout, regionOf := range []func(int) int{func(int) int { return 1 }, func(plant int) int { return 1 + plant%3 }, func(plant int) int { return 2 + plant }} {
		for _, priceCap := range []float64{0, 5000} {
			p := newTestPool()
			for interval := range 2 {
				data := gridtest.PlantsWithOneBackup(plants, regionOf)
				for _, r := range data {
					r.Contingencies.All, r.ContingencyPriceCap = true, priceCap
				}
				iv, err := p.play(data)
				if err != nil {
					t.Errorf("layout %d, cap %g, interval %d, round %d: %v", layout, priceCap, interval, iv.round, err)
					break
				}
				if priced := len(iv.security(iv.data).Shadow); priced < 30 || interval > 0 && iv.round > 3 {
					t.Errorf("layout %d, cap %g, interval %d: %d pairs have a price after %d rounds", layout, priceCap, interval, priced, iv.round)
				}
			}
		}
	}
}

// The loss of line 6 leaves a capacitor all but cancelling a ring, which has ties in it or lies inside one region. Switching
// takes the pool from a factor at which pairs bind to one at which that outage is unchecked but still guarded against, then to one at which it is not, and back.
func TestAnOutageThatLeavesASingularNetworkIsSkippedAndCounted(t *testing.T) {
	longtest.Medium(t)
	for name, regionOf := range map[string]map[int]int{"ties": {1: 1, 2: 2, 3: 2, 4: 1, 5: 2}, "lines": {1: 1, 2: 1, 3: 1, 4: 1, 5: 2}} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			for _, factor := range []float64{900, 1100, 900, 9000, 11000, 9000, 2e4, 9e4, 11e4, 9e4, 2e5, 1e7, 1e12, 900} {
				c := grid.Case{BaseMVA: 100}
				for bus := 1; bus <= len(regionOf); bus++ {
					c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 50 + 1/float64(bus+2)}})
					c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 150, C1: float64(10 * bus), C2: 0.05})
				}
				for i, b := range [][3]float64{{1, 2, 1000}, {2, 3, 1000}, {3, 4, 1000}, {4, 1, 1000}, {1, 2, -4000.0 / 3 * (1 - 1/factor)}, {1, 2, 9000}, {4, 5, 1000}} {
					c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: int(b[0]), To: int(b[1]), InService: true, ReactancePU: 100 / b[2], EmergencyMW: 400})
				}
				data := priced(c.Split(regionOf))
				for _, r := range data {
					r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{Branches: []int{6}}, 2000
				}
				iv, err := p.play(data)
				if err != nil {
					t.Fatalf("%s, factor %g: %v", name, factor, err)
				}
				s := iv.security(data)
				if singular := factor > contingency.MostFactor; s.Skipped != 0 || (s.Singular == 1) != singular || (len(s.Shadow) == 0) != (factor > 1e8) {
					t.Errorf("%s, factor %g: %d outages are skipped, %d singular, and %d pairs priced", name, factor, s.Skipped, s.Singular, len(s.Shadow))
				}
			}
		}
	}
}
