package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestFuzzingMemberCrashesNobodyInAnyMarket(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	pools := pooltest.EachMarket()
	campaign(t, uint64(len(pools)), func(seed uint64) Scenario {
		s, p := Calm(seed), pools[seed%uint64(len(pools))]
		s.Regions, s.Settings.Market = len(p.Regions), p.Pool.Current().Settings.Market
		s.Data = func(uint64) (regions []*grid.Region) {
			for _, r := range p.Regions {
				regions = append(regions, r.Clone())
			}
			return regions
		}
		s.Faults = []Fault{{Whom: []Target{Agents(0), Replicas(1), Replicas(2)}[seed%3], What: Fuzzer([]float64{0.1, 0.5}[seed%2])}}
		return s
	}, nil)
}
