package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
)

// struckTwice plays four intervals. In the second and third the replicas are frozen until the end is near,
// and region 1's honest agent restarts too late for another dispatch. It is punctual in the fourth.
func struckTwice(t *testing.T, replicas int, faults ...Fault) {
	t.Helper()
	s := audited(replicas, 4, faults...)
	s.Regions, s.Data, s.Owed = 10, meshed(10), false
	for _, n := range []uint64{2, 3} {
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: n}, Whom: AllReplicas, For: time.Duration(54-replicas) * time.Second, What: Pause},
			Fault{At: Moment{Interval: n, Message: "Final"}, Whom: Agents(0), For: 4 * time.Second, What: Crash(Killed, KeptDisk)})
	}
	s.Settings.PeriodMs = 60_000
	r := play(t, s)
	switch o := r.Intervals[4].Outcome; {
	case r.Intervals[2].Outcome.Saved() || r.Intervals[3].Outcome.Saved():
		t.Error("the region has not had two strikes")
	case !o.Saved():
		t.Errorf("interval 4 is refused: %s", o.Refusal.Reason)
	case !o.Head.Covers(1):
		t.Error("the punctual region is left out")
	}
}

// It is too late at the cutoff for such a pool to make another dispatch, so it would refuse every interval for a day.
func TestStrikesDoNotStopAPoolWhoseJobsAreLong(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	struckTwice(t, 3, Fault{At: Moment{Interval: 4}, Whom: AllReplicas, What: LongJobs(12 * time.Second)})
}

func TestStrikesDoNotCountInAnIntervalThatNoAgentHoldsUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	struckTwice(t, 3, Fault{At: Moment{Interval: 4}, Whom: AllReplicas, For: 38 * time.Second, What: Pause})
}

func TestNoAgentCanHaveARegionLeftOutForItsStrikes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	struckTwice(t, 5, in(4, 2, timeWaster{restarts: 1}.harm()), in(4, 3, Slow(Outbound, limits.SlowRegion)))
}

func TestAnAgentAndAFaultCannotHaveARegionLeftOutForItsStrikes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	struckTwice(t, 5, in(4, 2, timeWaster{restarts: 1}.harm()), in(4, 3, Slow(Outbound, limits.SlowRegion)),
		Fault{At: Moment{Interval: 4, Delay: time.Second}, Whom: Agents(5), For: respawn, What: Crash(Killed, KeptDisk)})
}

func TestThreeAgentsCannotHaveARegionLeftOutForItsStrikes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `region 1 is absent from interval 4 after only 0s of trouble`) {
		return
	}
	struckTwice(t, 5, in(4, 2, timeWaster{restarts: 1}.harm()), in(4, 3, Slow(Outbound, limits.SlowRegion)),
		Fault{At: Moment{Interval: 4, Delay: time.Second}, Whom: Agents(5), For: respawn, What: Crash(Killed, KeptDisk)},
		Fault{At: Moment{Interval: 4, Delay: 22 * time.Second}, Whom: Agents(7), For: respawn, What: Crash(Killed, KeptDisk)})
}
