package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAnOutlookTakesEitherSideOfACloseCall(t *testing.T) {
	for name, data := range map[string]func(roomMW float64) []*grid.Region{
		"two ratings": inSeries, "two ties' pairs": tiesInSeries, "a region's own pairs": twinOutages, "a rating and a unit too": barelyRunning,
	} {
		p := biddingPool(t)
		p.leader, p.witness = p.leader.Offshoot(p.leader.rules()), p.witness.Offshoot(p.witness.rules())
		if iv := p.solve(t, data(0)); endsCentrally(iv) || iv.dispatch.LMP[2] < 19.99 || iv.dispatch.LMP[2] > 90.01 {
			t.Errorf("with %s the price is $%.2f; solved centrally: %t", name, iv.dispatch.LMP[2], endsCentrally(iv))
		}
	}
}
