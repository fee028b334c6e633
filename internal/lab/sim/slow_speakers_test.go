package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
)

func bothCopies(indices ...int) Target {
	return func(w *world, sender *node) []*node {
		return slices.Concat(Speakers(indices...)(w, sender), Followers(indices...)(w, sender))
	}
}

func pairedAndSlow(whom Target, sync time.Duration, intervals uint64) Scenario {
	s := paired(1, 4)
	s.Intervals, s.Owed = intervals, false
	s.Faults = []Fault{{At: Moment{Interval: 2}, Whom: whom, What: syncsTake(sync)}}
	return s
}

func TestASlowSyncMovesNothing(t *testing.T) {
	t.Parallel()
	play(t, pairedAndSlow(Speakers(0), 3500*time.Millisecond, 2), coversAllWithin(5*time.Second), movesAtMost(0))
}

func TestASpeakerWhoseDiskHangsLosesTheRoleInTime(t *testing.T) {
	t.Parallel()
	play(t, pairedAndSlow(Speakers(0), 20*time.Second, 2), coversAllWithin(5*time.Second), movesAtMost(1))
}

func TestTwoSlowDisksDoNotPassTheRoleToAndFro(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, pairedAndSlow(bothCopies(0), 8*time.Second, 3), movesAtMost(1))
}

func TestReplicasWithSlowDisksMoveNothing(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, pairedAndSlow(AllReplicas, time.Second, 4), coversAllWithin(30*time.Second), movesAtMost(0))
}
