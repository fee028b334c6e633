package contingency

import (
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

func TestAFactorThatIsAHairOffIsProvenSoFromFormat2(t *testing.T) {
	c, pairs := ringCase(t, 0)
	pairs[0].Factor += 5e-8
	if c.Misstated(pairs) == "" {
		t.Error("the lie is not proven")
	}
	if c.Format1 = true; c.Misstated(pairs) != "" {
		t.Error("a round of format 1 is held to a later rule")
	}
}
