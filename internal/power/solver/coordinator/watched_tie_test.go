package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestATieIsCountedAsWatchedOnceWhicheverEndRatesIt(t *testing.T) {
	for _, c := range []struct {
		ratesMW [2]float64
		want    int
	}{{[2]float64{}, 0}, {[2]float64{60, 0}, 1}, {[2]float64{0, 60}, 1}, {[2]float64{60, 70}, 1}} {
		eachWay(t, func(t *testing.T, p *testPool) {
			data := priced(sketch{regions: []int{1, 2}, loadsMW: []float64{0, 100}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 50}},
				branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(1, 2, 0.1, 0)}}.split())
			for i, r := range data {
				r.Contingencies.All, r.Ties[0].EmergencyMW = true, c.ratesMW[i]
			}
			p.unjudged = true // that check knows one rating for a tie
			iv := p.solve(t, data)
			if got := iv.published[1].Watched + iv.published[2].Watched; got != c.want {
				t.Errorf("with %+v, %d are watched", c, got)
			}
			told := map[int]*model.Boundary{1: resend(t, iv.boundaries[1]), 2: resend(t, iv.boundaries[2])}
			for _, b := range told {
				b.Islands[0].RatedOnlyAtTo = !b.Islands[0].RatedOnlyAtTo
			}
			for region, b := range told {
				if check.Connections(b, told, data[0].Penalties, 1) == nil {
					t.Errorf("with %+v, region %d takes the opposite", c, region)
				}
			}
		})
	}
}
