package pool

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

func TestReservesSurviveTheWireButNeedFormat3(t *testing.T) {
	var r Roster
	r.Settings.Market.RampMinutes, r.Settings.Market.ReserveRules = 5, grid.ReserveRules{Zones: [][]int{{1, 4}}, Products: []grid.Product{
		{Name: "regulation", Direction: grid.Up, Minutes: 5, CountsToward: []int{2}},
		{Direction: grid.Up, Shortfall: []grid.ShortfallStep{{Share: 1, Price: 850}}},
	}}
	var again Settings
	if err := wire.Decode(wire.Encode(&r.Settings), &again); err != nil || !again.Market.ReserveRules.Equal(r.Settings.Market.ReserveRules) || again.Market.RampMinutes != 5 {
		t.Errorf("they come back as %+v, or %v", again.Market, err)
	}
	for format, want := range map[int]string{2: "no room", 3: "<nil>"} {
		if r.Format = format; !strings.Contains(fmt.Sprint(r.checkMarket()), want) {
			t.Errorf("format %d gives %v", format, r.checkMarket())
		}
	}
}
