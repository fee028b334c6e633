package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/attendance"
	"tieline.dev/tieline/internal/protocol/limits"
)

// overdueAt reports whether a witness would let its leader ask for the regions' data, in a pool of so many buses, at some age of an interval.
func overdueAt(t *testing.T, buses int, age time.Duration) bool {
	b := ready(t).play()
	roster := *b.it.roster
	roster.Settings.DeadlineMs, roster.Settings.PatienceMs = 60_000, 0
	roster.Settings.Market.Contingencies.All, roster.Extents.Total.Buses = true, buses
	roster.Agents = slices.Repeat(roster.Agents, 10) // a pool of four has longer limits
	b.it.timing = limits.TimingOf(&roster)
	b.it.register = attendance.New(&roster, nil, b.clock.Running)
	b.clock.Wall, b.clock.Running = b.it.opening.at.Add(age), b.clock.Running+age
	return b.worker.roundsOverdue()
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
