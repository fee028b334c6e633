package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/attendance"
	"tieline.dev/tieline/internal/protocol/limits"
)

// overdueAt reports whether a witness would let its leader ask for the regions' data, in a pool of so many buses, at some age of an interval.
func overdueAt(t *testing.T, buses int, age time.Duration) bool {
	return aged(t, buses, age).worker.roundsOverdue()
}

func aged(t *testing.T, buses int, age time.Duration) *bench {
	b := ready(t).play()
	roster := *b.it.roster
	roster.Settings.DeadlineMs, roster.Settings.PatienceMs = 60_000, 0
	roster.Settings.Market.Contingencies.All, roster.Extents.Total.Buses = true, buses
	roster.Agents = slices.Repeat(roster.Agents, 10) // a pool of four has longer limits
	b.it.timing = limits.TimingOf(&roster)
	b.it.register = attendance.New(&roster, nil, b.clock.Running)
	b.clock.Wall, b.clock.Running = b.it.opening.at.Add(age), b.clock.Running+age
	return b
}

func TestOneQuickSolveAmongSlowOnesBringsNoCentralSolveThatCouldNotEnd(t *testing.T) {
	for _, c := range []struct {
		buses   int
		longest time.Duration
		tooLate bool
	}{
		{70_000, 3 * time.Second, false},
		{70_000, 6 * time.Second, true},
		{9000, 6 * time.Second, false}, // its limits add up
	} {
		b := aged(t, c.buses, 34*time.Second)
		for _, took := range []time.Duration{c.longest, time.Second} {
			b.worker.run(Solving, func(*coordinator.Solver) func() { return func() {} }, nil)
			b.clock.Running += took
			done, _ := b.out.Jobs[len(b.out.Jobs)-1].Run()
			done()
		}
		if got := b.worker.tooLateToSolveCentrally(); got != c.tooLate {
			t.Errorf("with %d buses and a solve of %v, it is too late: %t", c.buses, c.longest, got)
		}
	}
}

func TestRoundsAreLeftForASlowerMethodOnlyAtTheLastMoment(t *testing.T) {
	for _, c := range []struct {
		name    string
		buses   int
		age     time.Duration
		overdue bool
	}{
		{"a pool that has room for no more central solves by hurrying", 70_000, 31 * time.Second, false},
		{"its last moment, by the leader's clock if not quite by this one", 70_000, 33 * time.Second, true},
		{"a pool whose limits add up, and need all the rest", 9000, 25 * time.Second, true},
	} {
		if got := overdueAt(t, c.buses, c.age); got != c.overdue {
			t.Errorf("%s: overdue is %t", c.name, got)
		}
	}
}
