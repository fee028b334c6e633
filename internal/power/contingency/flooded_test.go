package contingency_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// Lines 1 to 3 are side by side, and 2 is a capacitor. Line 3 takes 20 times the flow of a lost line 1, and half that of
// line 2. Line 4 is a spur.
func tunedSurvey(t *testing.T) *contingency.Survey {
	c := grid.Case{BaseMVA: 100}
	for id := 1; id <= 4; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
	}
	for i, b := range []struct {
		to       int
		mwPerRad float64
	}{{2, 1000}, {2, -950}, {2, 1000}, {3, 1000}, {4, 1000}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: 1, To: b.to, InService: true, ReactancePU: c.BaseMVA / b.mwPerRad})
	}
	v, _ := surveyOf(t, c.Split(map[int]int{1: 1, 2: 1, 3: 1, 4: 2}))
	return v
}

func TestAFloodedRegionListsOnlyMagnifiedPairsThatAreOver(t *testing.T) {
	v := tunedSurvey(t)
	give := contingency.Give{OverMW: func(int) float64 { return 0 }}
	f := contingency.Flows{MW: []float64{5, 200, 0, 1}, RatesMW: []float64{0, 0, 10, 0}, Give: give, Flooded: true}
	type list = []contingency.Breach
	truth := contingency.Breach{Line: 3, Outage: 1, OverMW: 90}
	for _, part := range []*contingency.Survey{v, v.Part(0, 1), v.Part(1, 2)} {
		if err := part.CheckFloods(f, list{truth}, 1); err != nil {
			t.Error(err)
		}
	}
	for name, lie := range map[string]list{
		"a plain pair that is just as far over": {{Line: 3, Outage: 2, OverMW: 90}},
		"the loss of a spur":                    {{Line: 3, Outage: 4, OverMW: 90}},
		"a line that has no rating":             {{Line: 2, Outage: 1, OverMW: 105}, truth},
	} {
		if v.CheckFloods(f, lie, 1) == nil {
			t.Errorf("it may list %s", name)
		}
	}
	if f.Flooded, f.MW[1] = false, 0; v.CheckFloods(f, nil, 1) != nil {
		t.Error("it judges a region that is not flooded, whose pairs are held to other tolerances")
	}
}

func TestALineHasOneBreachAtMost(t *testing.T) {
	for second, valid := range map[int]bool{1: false, 2: false, 3: true} {
		err := contingency.ValidateBreaches([]contingency.Breach{{Line: 2, Outage: 8, OverMW: 1}, {Line: second, Outage: 9, OverMW: 1}}, true)
		if (err == nil) != valid {
			t.Errorf("line %d after line 2: %v", second, err)
		}
	}
}
