package sim

import (
	"sync"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

// audited is a calm pool with the product's own deadline of a minute, in which
// nobody is called and every interval must be saved.
func audited(replicas int, intervals uint64, faults ...Fault) Scenario {
	s := Calm(1)
	s.Replicas, s.Intervals, s.Faults, s.Settings.DeadlineMs, s.Owed, s.Unattended = replicas, intervals, faults, 60_000, true, true
	return s
}

var westmark = sync.OnceValue(func() *workload.Workload { return must(synth.Generate(synth.Options{Seed: 1})) })

// onWestmark moves a scenario to the synthetic Westmark grid: 9,000 buses, 40 regions.
func onWestmark(s Scenario) Scenario {
	s.Regions, s.Data = synth.DefaultRegions, func(interval uint64) []*grid.Region { return westmark().Regions(int(interval)) }
	return s
}
