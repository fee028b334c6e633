package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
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

// This one has 4,200 lines, and would not finish before the pool hurries if it had to send its sheet.
func TestVeryLargeRegionOnAThinLineStaysIn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	play(t, coldStartOnThinLines(6000), allSaved)
}

// The region of 2,900 lines is down, and its stand-in takes a second to reach an auditor. The restart draws a second dispatch. Nobody lies.
func TestAuditsOfAVeryLargeRegionOnThinLinesLeaveTimeForARestart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	s := coldStartOnThinLines(4500)
	s.Intervals, s.Faults = 2, []Fault{
		from2(4, gone), from2(1, Slow(Outbound, limits.SlowRegion)),
		{At: Moment{Interval: 2, Message: "Final"}, Whom: Agents(1), For: time.Second, What: Crash(Killed, KeptDisk)},
	}
	play(t, s, onlyAbsent(1), onlyAbsent(2, 4))
}

// The hostile agent starts over, and says that it must fetch the stand-in again.
func TestAuditsOfAVeryLargeRegionOnThinLinesLeaveTimeForAHostileAgent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	s := coldStartOnThinLines(4500)
	s.Intervals, s.Faults = 2, []Fault{from2(4, gone), from2(2, falseAuditor.harm())}
	play(t, s, savedWithin(time.Minute))
}
