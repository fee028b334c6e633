package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Two lines and a capacitor all but cancel at region 2's inner bus, so its equivalent has vast links.
// But the capacitor is in no loop, and no branch ever carries more than the MW that is sent.
func TestARegionWhoseCapacitorMagnifiesNoFlowIsDispatched(t *testing.T) {
	t.Parallel()
	for _, capacitorPU := range []float64{-0.05001, -0.04999, -0.050001, -0.0500002, -0.05} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			p.solve(t, calmStar(capacitorPU))
			p.solve(t, underEveryOutage(calmStar(capacitorPU)))
			p.absent = map[int]bool{2: true}
			p.solve(t, underEveryOutage(calmStar(capacitorPU)))
		}
	}
}

func calmStar(capacitorPU float64) []*grid.Region {
	return sketch{regions: []int{1, 2, 2, 2, 2, 3}, loadsMW: []float64{0, 0, 0, 80, 0, 100},
		gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 6, C1: 50}},
		branches: []grid.CaseBranch{
			sketchedLine(2, 5, 0.1, 500), sketchedLine(3, 5, 0.1, 500), sketchedLine(5, 4, capacitorPU, 500),
			sketchedLine(1, 2, 0.2, 500), sketchedLine(1, 3, 0.2, 500), sketchedLine(4, 6, 0.2, 500),
		}}.split()
}
