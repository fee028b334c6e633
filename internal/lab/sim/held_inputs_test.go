package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// fed gives region 2 some inputs in interval 2, which no enrolment is made from.
func fed(s Scenario, in grid.Inputs) Scenario {
	files := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := files(interval)
		if interval == 2 {
			regions[1] = must(regions[1].With(in))
		}
		return regions
	}
	return s
}

// Region 2 has the lines 4, 5 and 17, the spares 20 and 21, and the ties 3, 6 and 19. It signs with random inputs, and is
// away while two random files come into force. The referee holds it on the newer file with those inputs.
func TestAnAbsentRegionIsHeldOnItsFileAndItsInputsThroughRandomAmendments(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	markets := chordedMarkets()
	names := slices.Sorted(maps.Keys(markets))
	for seed := range longtest.Choose[uint64](12, 120) {
		name := names[int(seed)%len(names)]
		t.Run(fmt.Sprint(seed, " ", name), func(t *testing.T) {
			t.Parallel()
			edit := func(interval uint64, c *grid.Case, regionOf map[int]int) {
				addBranch(c, 4, 5)
				addBranch(c, 5, 6)
				random := rand.New(rand.NewPCG(seed, 1))
				for n := uint64(4); n <= min(interval, 5); n++ {
					changeRegion2(random, c, regionOf)
					changeRegion2(random, c, regionOf)
				}
			}
			faults := []Fault{in(3, 2, Cut(Both)), in(4+seed/6%2, 2, Rebuild(4)), in(5, 2, Rebuild(5))}
			s := fed(chorded(markets[name], edit, faults...), inputsOfRegion2(rand.New(rand.NewPCG(seed, 2))))
			s.Intervals = 5
			play(t, s, covered(2, 2, 2, 2, 2))
		})
	}
}

func inputsOfRegion2(random *rand.Rand) (in grid.Inputs) {
	for range 1 + random.IntN(5) {
		switch branch, mw := pick(random, 4, 5, 6, 17, 20, 21), pick(random, 60., 90, 400); random.IntN(4) {
		case 0:
			in.Outages = append(in.Outages, grid.Outage{Branch: pick(random, 20, 21), InService: random.IntN(3) == 0})
		case 1:
			in.Ratings = append(in.Ratings, grid.Rating{Branch: branch, RateA: &mw})
		case 2:
			in.Ratings = append(in.Ratings, grid.Rating{Branch: branch, RateC: new(2 * mw)})
		case 3:
			in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: 1, MaxMW: new(grid.Bound(mw))})
		}
	}
	return in
}

func changeRegion2(random *rand.Rand, c *grid.Case, regionOf map[int]int) {
	b, mw := &c.Branches[pick(random, 4, 5, 17, 20, 21)-1], pick(random, 50., 80, 300)
	switch random.IntN(8) {
	case 0:
		b.LimitMW = mw
	case 1:
		b.EmergencyMW = 2 * mw
	case 2:
		b.ReactancePU *= 1.5
	case 3:
		spare := &c.Branches[pick(random, 20, 21)-1]
		spare.InService = !spare.InService
	case 4:
		c.Interfaces[0].MaxMW = grid.Bound(mw)
	case 5:
		c.Gens[pick(random, 2, 3, 4)].Bus = pick(random, 4, 5, 6)
	case 6:
		addBranch(c, 4, 6)
	case 7:
		if regionOf[16] == 0 {
			splitABus(c, regionOf)
		}
	}
}

// lyingOfInputs has region 2's stand-in of interval 2 list some inputs that its network does not have.
func lyingOfInputs(market grid.Market, given grid.Given, faults ...Fault) Scenario {
	lies := Harm{"misstates its inputs", func(w *world, n *node) func() { w.corrupt(n.party); return func() {} }}
	s := chorded(market, func(interval uint64, c *grid.Case, _ map[int]int) {
		if interval >= 4 {
			addBranch(c, 5, 6)
		}
	}, append(faults, in(2, 2, lies))...)
	files := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := files(interval)
		if interval == 2 {
			regions[1].Given = given
		}
		return regions
	}
	return s
}

func TestFalseInputsInAStandInStopNoIntervalAfterAnAmendment(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for lie, given := range map[string]grid.Given{
		"its lines are out":               {Outages: []grid.Outage{{Branch: 4}, {Branch: 5}, {Branch: 17}}},
		"its ties are out":                {Outages: []grid.Outage{{Branch: 3}, {Branch: 6}, {Branch: 19}}},
		"a tiny rating":                   {Ratings: []grid.Rating{{Branch: 17, RateA: new(1e-3), RateC: new(1e-3)}}},
		"a limit that crosses the file's": {Interfaces: []grid.InterfaceLimit{{Interface: 1, MinMW: new(grid.Bound(1e6))}}},
	} {
		for name, market := range chordedMarkets() {
			t.Run(lie+", "+name, func(t *testing.T) {
				t.Parallel()
				play(t, lyingOfInputs(market, given, in(3, 2, Cut(Both)), in(4, 2, Rebuild(4))), covered(2, 2, 2, 2))
			})
		}
	}
}

func TestARegionThatSignsInputsForAnothersBranchIsLeftOut(t *testing.T) {
	t.Parallel()
	s := lyingOfInputs(grid.DefaultMarket(), grid.Given{Outages: []grid.Outage{{Branch: 1}}})
	s.Intervals = 2
	play(t, s, covered(2, 1))
}
