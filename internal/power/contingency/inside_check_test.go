package contingency

import (
	"testing"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// A screening keeps only a line's two worst outages. Here those are unchecked, and rounding has broken their pairs.
func TestUncheckedOutagesDoNotHideABreachAfterOneThatIsChecked(t *testing.T) {
	g := &group{outages: []int{1, 2, 3}, bounds: []bound{boundOf(9000)}, kept: map[int]*dense.Lanes{0: {8000, 9000, 1}}}
	g.once.Do(func() {})
	in := &Inside{stub: make([]bool, 4), layout: func() *layout { return &layout{lines: []int{0}, rows: []int{0}, group: make([]int, 4)} }}
	v := &Survey{inside: in, groups: []*group{g}, outages: everyBranch}
	for id := 1; id <= 4; id++ {
		v.inside.lines, v.lines = append(v.inside.lines, grid.Branch{ID: id}), append(v.lines, &branch{id: id})
	}
	g.lanes = []lane{{branch: v.lines[1], screened: true}, {branch: v.lines[2], screened: true}, {branch: v.lines[3], screened: true, swing: 1}}
	give := Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}
	f := Flows{MW: []float64{0, 100.3 / 8000, 100.4 / 9000, 100}, RatesMW: []float64{100, 0, 0, 0}, Give: give}
	if err := v.CheckRounded(f, 1); err != nil {
		t.Error(err)
	}
	if v.Check(f, 1) == nil {
		t.Error("unrounded outputs have no such excuse")
	}
	if f.MW[3] = 100.006; v.CheckRounded(f, 1) == nil {
		t.Error("the line is 0.006 MW over after an outage that is published as checked")
	}
}
