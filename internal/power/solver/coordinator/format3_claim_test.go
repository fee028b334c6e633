package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
)

func TestUnderFormat3AClaimIsHeldToThatFormatsRanges(t *testing.T) {
	for i, lie := range []struct {
		want  string
		data  []*grid.Region
		index int
		tell  func(*closed)
	}{
		{"price at bus 7", congested(), 1, func(c *closed) { c.Result.Outputs.Prices[2].LMP = 9000 }},
		{"price at bus 7", congested(), 1, func(c *closed) { c.Result.Outputs.Prices[2].LMP = -9000 }},
		{"loads pay", congested(), 1, func(c *closed) { c.Result.Outputs.LoadPaymentPerH += 2 }},
		{"", congested(), 1, func(c *closed) { c.Result.Outputs.LoadPaymentPerH += 2; c.outline.Shifters = true }},
		{"own price", stations(), 2, func(c *closed) { c.Result.Outputs.OwnPrices[0].LMP += 0.001 }},
		{"does not suit", stations(), 2, func(c *closed) { c.StandIn.Wiring, c.StandIn.Screened = nil, nil }},
		{"", lossy(nil), 0, func(c *closed) { callLoss(&c.Result.Outputs, 0.5); c.outline.Shifters = true }},
		{"energy parts", lossy(nil), 0, func(c *closed) { c.Result.Outputs.Parts[0].Energy++ }},
		{"no room", lossy(nil), 0, func(c *closed) { c.Result.Points.Resistances = []float64{0} }},
		{"no room", lossy(nil), 0, func(c *closed) { c.StandIn.LossesMW = []float64{0, 0} }},
	} {
		for _, r := range lie.data {
			inFormat3(r)
		}
		_, fresh := reservingPool().close(t, lie.data, lie.index)
		c := fresh()
		lie.tell(c)
		c.Result.Outputs.GenRevenuePerH, _ = check.RevenuePerH(&c.Result.Outputs, c.outline.GenBuses)
		wantVerdict(t, i, c.Consistent(&c.outline), lie.want)
	}
}

func TestAPlainTakeBackMovesAUnitWithAwardsByItsOwnPrices(t *testing.T) {
	data, p := reservingStations(), newTestPool()
	for _, r := range data {
		inFormat3(r)
	}
	if back := p.solve(t, data).boundaries[1].Back; back == nil || back.Untilted || p.withdrawn > 0 {
		t.Errorf("%d results were withdrawn, and the take-back is %v", p.withdrawn, back)
	}
}
