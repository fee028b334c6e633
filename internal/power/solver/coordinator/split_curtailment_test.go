package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// Links from region 1 feed two islands, in each of which an absent region imports 60 MW. Only 60 MW are left
// for both, so it is cheapest to curtail the island whose link has a toll.
func TestACurtailmentIsSplitAmongLinkedIslandsAtTheLeastCost(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the curtailment behind the toll is`) {
		return
	}
	for tolled := range 2 {
		data := func(genMW float64) []*grid.Region {
			data := sketch{regions: []int{1, 2, 3, 4, 5}, loadsMW: []float64{0, 0, 0, 60, 60}, gens: []grid.Gen{{Bus: 1, C1: 10}},
				branches: []grid.CaseBranch{sketchedLine(2, 4, 0.1, 0), sketchedLine(3, 5, 0.1, 0)}}.split()
			data[0].Gens[0].MaxMW = genMW
			for i := range 2 {
				l := grid.CaseLink{ID: 1 + i, From: 1, To: 2 + i, InService: true, MaxMW: 100}.Between(1, 2+i)
				if i == tolled {
					l.C1 = 1
				}
				data[0].Links, data[1+i].Links = append(data[0].Links, l), append(data[1+i].Links, l)
			}
			return data
		}
		p := newTestPool()
		p.solve(t, data(200))
		p.absent = map[int]bool{4: true, 5: true}
		wantNear(t, "the curtailment behind the toll", curtailedMW(p.solve(t, data(60)), 4+tolled), 60, 0.01)
	}
}
