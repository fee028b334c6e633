package timer

import (
	"slices"
	"testing"
	"time"
)

func firings(until time.Duration, due func(now time.Duration) bool) (at []time.Duration) {
	for now := range until {
		if due(now) {
			at = append(at, now)
		}
	}
	return at
}

func TestATimerDoesNotMakeUpForLostTime(t *testing.T) {
	var timer Timer
	if !timer.Due(0, 10) || timer.Due(9, 10) || !timer.Due(100, 10) || timer.Due(101, 10) {
		t.Error("a timer must be due at once, and then once for each period since it last was")
	}
}

func TestABackoffSlowsDownButNeverStops(t *testing.T) {
	var b Backoff
	got := firings(64, func(now time.Duration) bool { return b.Due(now, 1) })
	if want := []time.Duration{0, 1, 3, 7, 15, 31, 47, 63}; !slices.Equal(got, want) {
		t.Errorf("it was due at %v, want %v", got, want)
	}
}

func TestAPauseOrAClockThatIsSetMakesNobodyLate(t *testing.T) {
	var c Clock
	wall := time.Unix(1e9, 0)
	c.Set(wall, time.Second)
	for _, step := range []struct{ jump, counted time.Duration }{
		{time.Millisecond, time.Millisecond}, {time.Hour, time.Second}, {-2 * time.Hour, 0}, {time.Millisecond, time.Millisecond},
	} {
		before := c.Running
		wall = wall.Add(step.jump)
		if c.Set(wall, time.Second); c.Since(before) != step.counted {
			t.Errorf("a jump of %v counted as %v", step.jump, c.Since(before))
		}
	}
}
