package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// besideTinyUnits loses the vast unit at bus 2, which serves 100 MW there. Three quarters of what survives are beyond a tie of 60 MW.
func besideTinyUnits(tinyMW float64) []*grid.Region {
	tie := sketchedLine(1, 2, 0.1, 0)
	tie.EmergencyMW = 60
	data := priced(sketch{regions: []int{1, 2}, loadsMW: []float64{0, 100}, branches: []grid.CaseBranch{tie},
		gens: []grid.Gen{{Bus: 1, C1: 50}, {Bus: 2, C1: 10}, {Bus: 2, C1: 50}}}.split())
	data[0].Gens[0].MaxMW, data[1].Gens[0].MaxMW, data[1].Gens[1].MaxMW = 3*tinyMW, 1e7, tinyMW
	data[0].ContingencyPriceCap, data[1].ContingencyPriceCap = 2000, 2000
	return losing(data, []grid.NamedContingency{{Gens: []int{2}}})
}

func TestLostUnitsArePickedUpHoweverLittleSurvives(t *testing.T) {
	t.Parallel()
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		for _, tinyMW := range []float64{1e-5, 1e-7, 0, 1e-12, 1e-300} {
			for _, absent := range []map[int]bool{nil, {1: true}, {2: true}} {
				p.absent = absent
				data, wantMW, want := besideTinyUnits(tinyMW), 15.0, contingency.Count{Checked: 1}
				if tinyMW == 0 {
					wantMW, want = 0, contingency.Count{Skipped: 1}
				}
				iv := p.playUnjudged(t, data)
				wantNear(t, "the overload", iv.security(data).OverMW[1], wantMW, 1e-3)
				if n := countOf(iv); n != want {
					t.Errorf("beside %g MW, with %v absent, the count is %+v", tinyMW, absent, n)
				}
			}
		}
	}
}

func TestNoRegionTakesAFalseAccountOfWhatSurvivesLostUnits(t *testing.T) {
	iv := newTestPool().playUnjudged(t, besideTinyUnits(1e-12))
	type D = *contingency.Docket
	for _, c := range []struct {
		want   string
		change func(D)
	}{
		{"", func(D) {}},
		{"what survives named contingency 1 is not shown", func(d D) { d.Remnants = nil }},
		{"the pool does not have", func(d D) { d.Remnants[0].Without = 2 }},
		{"capacities are misstated", func(d D) { d.Remnants[0].IslandsMW[0] = 0 }},
		{"as the dispatch has them", func(d D) { d.Remnants[0].Shown[1].Coarse[0]++ }},
		{"out of order", func(d D) { d.Remnants = append(d.Remnants, d.Remnants[0]) }},
	} {
		err := iv.auditChanged(2, func(b *contingency.Brief) {
			c.change(b.Docket)
			recommit(b.Docket, 1, 1)
		})
		wantAbout(t, c.want, err)
	}
}
