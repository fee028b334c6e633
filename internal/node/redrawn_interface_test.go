package node

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestARegionThatAnInterfaceIsDrawnAwayFromStaysInAndIsTold(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		regions := must(synth.Generate(synth.Options{Buses: 80, Regions: testRegions, Intervals: 8, Seed: 1})).Base()
		across := func(region int) []grid.Interface {
			return []grid.Interface{{ID: 1, Branches: []int{regions[region-1].Lines[0].ID}}}
		}
		settings := onDemand()
		settings.Market.Interfaces = across(1)
		regions[0].Interfaces = []grid.LimitedInterface{{Interface: across(1)[0], MinMW: -1e4, MaxMW: 1e4}}
		p := newPoolFrom(t, testReplicas, settings, regions)
		p.startAll()
		if p.save(1); p.dispatch(1).Inputs.Problem != "" {
			t.Error("the limit is kept, and the operator is told:", p.dispatch(1).Inputs.Problem)
		}
		p.amendWithoutRegion4(func(s *pool.Settings) { s.Market.Interfaces = across(2) })
		if o := p.save(2); slices.Contains(o.Head.Absent, 1) {
			t.Error("region 1 is left out for a limit that it gave under the old map")
		}
		if problem := p.dispatch(1).Inputs.Problem; !strings.Contains(problem, "interfaces [1]") {
			t.Errorf("its limit is not kept, and its operator is told %q", problem)
		}
	})
}
