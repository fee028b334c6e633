package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/grid"
)

// coldStartOnThinLines is the first interval of ten regions on 1 Mbit/s. Nobody lies, and nothing fails.
func coldStartOnThinLines(buses int) Scenario {
	w := must(synth.Generate(synth.Options{Seed: 2, Regions: 10, Buses: buses, Market: true}))
	s := withLargeRegion(3, 1)
	s.Regions, s.Settings.Market, s.Data = 10, w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
	s.Settings.Market.Contingencies = grid.Contingencies{}
	return s
}

// The region has 2,900 lines, and needs 17 s. It would be left out if the pool hurried for the sake of audits that it does not need.
func TestPoolDoesNotHurryALargeRegionThatIsPresent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	play(t, coldStartOnThinLines(4500), allSaved)
}

// This one has 4,200 lines, and has not finished when the pool hurries.
func TestVeryLargeRegionOnAThinLineStaysIn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `would leave agent-\d+ out of interval 1, although both are sound`) {
		return
	}
	play(t, coldStartOnThinLines(6000), allSaved)
}
