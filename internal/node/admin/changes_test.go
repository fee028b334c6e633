package admin

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAnAmendmentSaysWhoseLimitsOnAnInterfaceLapse(t *testing.T) {
	p := pooltest.New(4, 3)
	for _, r := range p.Regions[:2] {
		p.SetMarket(grid.Market{Interfaces: []grid.Interface{{ID: 7, Branches: []int{r.Lines[0].ID}}}})
	}
	changes := rosterChanges(p.Pool.Previous(), p.Pool.Current())
	if !slices.Contains(changes, "interface 7 loses any limits from regions 1, and keeps only those that regions 2 give") {
		t.Errorf("operators would consent to no more than %q", changes)
	}
}
