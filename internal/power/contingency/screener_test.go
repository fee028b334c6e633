package contingency

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestACapacitorMayLeaveAsLittleAsTheWeakestLink(t *testing.T) {
	for leftMWPerRad, usable := range map[float64]bool{500: true, 10: true, 2 * weakMWPerRad: true, weakMWPerRad / 2: false} {
		regions := []Equivalent{{Region: 1, Buses: []int{1}}, {Region: 2, Buses: []int{2}}}
		for i, mwPerRad := range []float64{1000, leftMWPerRad - 1000} {
			b := grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad}
			regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
			regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
		}
		view := View{TieRateMW: func(int) float64 { return 100 }}
		var c Screener
		err := c.Use(regions, []View{view, view}, grid.Contingencies{All: true})
		if usable != (err == nil) {
			t.Fatalf("with %g MW/rad left: %v", leftMWPerRad, err)
		}
		if !usable {
			continue
		}
		if pairs := c.Describe([]Name{{Line: 1, Outage: 2}}); len(pairs) != 1 || math.Abs(pairs[0].Factor-1) > 1e-11 {
			t.Errorf("with %g MW/rad left, the line does not take all of the capacitor's flow: %+v", leftMWPerRad, pairs)
		}
	}
}
