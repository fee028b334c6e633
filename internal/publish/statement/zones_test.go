package statement

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestTwoZonesThatHaveHadOneNumberAreNotAddedUp(t *testing.T) {
	p := pooltest.ShortOfReserve()
	p.Regions[0].Obligations[0].Zone = 1
	for _, gens := range [][]int{{1}, {1, 2}} {
		market := p.Pool.Current().Settings.Market
		market.Zones = [][]int{gens}
		p.SetMarket(market)
		p.Open().Save()
	}
	lines := 0
	for _, l := range balanced(t, p, 1, 2).Regions[0].Lines {
		if l.Item == (Item{Kind: Obligation, Zone: 1, Product: 1}) {
			lines++
		}
	}
	if lines != 2 {
		t.Errorf("the two zones have %d lines", lines)
	}
}
