package coordinator

import (
	"cmp"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The search for a region that stands in the way of a central solve may come to hold them all. That market has no fine parts.
func TestPricesCanBeTetheredWhileEveryRegionIsHeld(t *testing.T) {
	p := newTestPool()
	in := p.solve(t, twinsInARing(1)).in
	for i := range in {
		in[i] = model.Input{Region: in[i].Region, StandIn: p.standIns[in[i].Region]}
	}
	m, err := p.leader.market(in)
	if err != nil {
		t.Fatal(err)
	}
	c, err := openCopiesUnder(m, grid.Contingencies{})
	if err != nil {
		t.Fatal(err)
	}
	w := c.whole(m, 1)
	if err := cmp.Or(w.solve(), w.tetherPrices(m, m.NewPoint())); err != nil {
		t.Fatal(err)
	}
}
