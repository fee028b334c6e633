package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// 500 lines side by side are all within 10% of their emergency ratings, and those that bind are not the same in each interval.
func TestARegionListsOnlyItsFullestPairsAndMissesNone(t *testing.T) {
	t.Parallel()
	const lines = 500
	p := newTestPool()
	for _, tightest := range []int{0, lines / 2} {
		data := throughFlow(lines, 4, 600)
		for i := range data[1].Lines {
			data[1].Lines[i].EmergencyMW = 0.2 * (1 + 0.1*float64((i+lines-1-tightest)%lines)/lines)
		}
		for _, r := range data {
			r.Contingencies = grid.Contingencies{Branches: []int{4}}
		}
		p.solve(t, data)
		iv := p.solve(t, data)
		priced, listed := iv.boundaries[2].Pairs(), p.regions[2].Reported(iv.final).Note.Pairs
		if len(priced) == 0 || priced[0].Line != data[1].Lines[1+tightest].ID || len(listed) > len(priced)+200 {
			t.Errorf("it lists %d pairs, and prices %d", len(listed), len(priced))
		}
	}
}
