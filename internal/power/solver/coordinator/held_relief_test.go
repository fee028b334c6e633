package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// The link loses 1 MW whatever it carries, so its To bus may be short of that too. Once held, the link brings in far more.
func TestAHeldRegionKeepsItsShortageOfALinksFixedLoss(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		data := underPenalties(linkedIslands(func(from, to *grid.Link) { from.Loss0MW, to.Loss0MW = 1, 1 }))
		data[2].Buses[0].LoadMW = 1000
		p.unjudged = true // that check takes what a link brings off the load, and so off what may be short
		shortMW := linkOf(p.solve(t, data)).ReliefMW[1]
		if shortMW < 0.1 {
			t.Fatal("the bus is not short")
		}
		p.absent, data[0].Links[0].InForceMW = map[int]bool{2: true}, 100
		wantNear(t, "the held shortage", linkOf(p.solve(t, data)).ReliefMW[1], shortMW, 0)
	})
}
