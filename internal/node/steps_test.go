package node

import (
	"testing"
	"time"
)

func TestOnlyAReplicaWhoseEveryStepIsLongPausesBetweenThem(t *testing.T) {
	for usual, want := range map[time.Duration]time.Duration{100 * time.Microsecond: 0, time.Millisecond: 4 * time.Millisecond, time.Second: replicaTick} {
		var s stepTimes
		now := time.Unix(1e9, 0)
		for range 1000 {
			s.note(now.Add(-usual), now)
		}
		s.note(now.Add(-time.Second), now) // it has waited for its disk
		if got := s.pause(now); got.Round(time.Millisecond) != want || s.pause(now.Add(replicaTick)) > 0 {
			t.Errorf("with steps of %v it pauses for %v, and not %v", usual, got, want)
		}
	}
}
