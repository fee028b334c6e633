package contingency

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// ringCase has two regions in a ring, and the honest pair of region 1's line for the loss of a tie. That line's terms are so far from cancelling.
func ringCase(t *testing.T, uncancelled float64) (*Case, []Pair) {
	const mwPerRad = 1e4
	link := []sparse.Edge{{From: 0, To: 1, Weight: mwPerRad}}
	regions := []Equivalent{{Region: 1, Buses: []int{1, 2}, Links: link}, {Region: 2, Buses: []int{3, 4}, Links: link}}
	for i := range 2 {
		b := grid.Branch{ID: 2 + i, From: 1 + i, To: 3 + i, InService: true, MWPerRad: mwPerRad}
		regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
		regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
	}
	views, all := slices.Repeat([]View{{TieRateMW: func(int) float64 { return 100 }}}, 2), grid.Contingencies{All: true}
	views[0].Sheet, views[0].RatesMW = []Line{{Branch: 1, Terms: []Term{{0, mwPerRad}, {1, -mwPerRad * (1 - uncancelled)}}, MWPerRad: mwPerRad}}, []float64{100}
	var s Screener
	if err := s.Use(regions, views, all); err != nil {
		t.Fatal(err)
	}
	name := Name{Line: 1, Outage: 2}
	return &Case{Evidence: s.Evidence(name), Equivalents: regions, Views: [2]View{views[0], views[0]}, Contingencies: all}, s.Describe([]Name{name})
}

// A region may sign a line whose terms cancel only to 13 digits, and an accuser may measure its angles from anywhere.
func TestAnglesThatAreMeasuredFromAfarConvictNoHonestLeader(t *testing.T) {
	for offset := 1.0; offset < maxMW; offset *= 10 {
		c, pairs := ringCase(t, 1.9e-13)
		for _, angles := range c.Along {
			for bus := range angles {
				angles[bus] += offset
			}
		}
		if what := c.Misstated(pairs); what != "" {
			t.Errorf("with angles that are %g higher: %s", offset, what)
		}
	}
}

func TestAFactorThatIsAHairOffIsProvenSo(t *testing.T) {
	c, pairs := ringCase(t, 0)
	pairs[0].Factor += 5e-8
	if c.Misstated(pairs) == "" {
		t.Error("the lie is not proven")
	}
}

// tunedRegions draws two meshed regions whose branches differ vastly in strength. At some buses a capacitor all but cancels
// the other branches, which costs the leader's solve some digits.
func tunedRegions(random *rand.Rand) []Equivalent {
	buses, spread := 2+random.IntN(4), 6*random.Float64()
	weight := func() float64 { return math.Pow(10, spread*random.Float64()) }
	regions := []Equivalent{{Region: 1}, {Region: 2}}
	for bus := range buses {
		b := grid.Branch{ID: 1 + bus, From: 1 + bus, To: 11 + bus, InService: true, MWPerRad: weight()}
		for i := range regions {
			e := &regions[i]
			e.Buses, e.Ties = append(e.Buses, 1+bus+10*i), append(e.Ties, grid.Tie{Branch: b, Neighbour: 2 - i})
			for other := range bus {
				if other == bus-1 || random.IntN(2) == 0 {
					e.Links = append(e.Links, sparse.Edge{From: other, To: bus, Weight: weight()})
				}
			}
		}
	}
	for range random.IntN(3) {
		e := &regions[random.IntN(2)]
		tuned := &e.Links[random.IntN(len(e.Links))]
		others := e.Ties[tuned.From].MWPerRad - tuned.Weight
		for _, l := range e.Links {
			if l.From == tuned.From || l.To == tuned.From {
				others += l.Weight
			}
		}
		tuned.Weight = -others * (1 + math.Pow(10, -10*random.Float64()))
	}
	return regions
}

// The accuser's angles are better than the leader's, so its own error leaves the leader no room.
func TestTheBestAnglesConvictNoHonestLeaderOfItsRounding(t *testing.T) {
	views, all := slices.Repeat([]View{{TieRateMW: func(int) float64 { return 100 }}}, 2), grid.Contingencies{All: true}
	for seed := range uint64(5000) {
		regions := tunedRegions(rand.New(rand.NewPCG(seed, 1)))
		var s Screener
		if s.Use(regions, views, all) != nil {
			continue // no leader uses such a network
		}
		name := Name{Line: 1, Outage: 2}
		c := &Case{Evidence: s.Evidence(name), Equivalents: regions, Views: [2]View(views), Contingencies: all}
		for i, tie := range s.skeleton.ties[0][:2] {
			best := s.skeleton.whole.angles(tie.terms)
			for bus := range c.Along[i] {
				c.Along[i][bus] = best.Between(bus, tie.terms[0].Bus) / tie.mwPerRad
			}
		}
		if what := c.Misstated(s.Describe([]Name{name})); what != "" {
			t.Errorf("seed %d: %s", seed, what)
		}
	}
}
