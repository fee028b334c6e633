package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
)

// leap sets a node's clock forward. Unlike ClockJump it does not tell the referee, which so excuses nothing.
func leap(by time.Duration) Harm {
	return Harm{"clock leap", func(_ *world, n *node) func() {
		n.skew += by
		return func() { n.skew -= by }
	}}
}

// onTheTimetable demands that no interval was committed before it had opened.
func onTheTimetable(_ Scenario, r *Result) error {
	for n, interval := range r.Intervals {
		if interval.Outcome != nil && interval.Took() < 0 {
			return fmt.Errorf("interval %d was committed %v before it opened", n, -interval.Took())
		}
	}
	return nil
}

func periodic(s Scenario) Scenario {
	s.Settings.DeadlineMs, s.Settings.PeriodMs = 20_000, 20_000
	return s
}

func TestLeapOfTheClocksUsesUpNoFuture(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, f := range []Fault{
			{At: Moment{Interval: 1, Message: "Decision", Delay: time.Second}, Whom: AllReplicas, For: 3 * time.Second, What: leap(24 * time.Hour)},
			{At: Moment{Interval: 1, Message: "Decision", Delay: time.Second}, Whom: Everyone, For: 3 * time.Second, What: leap(24*time.Hour + time.Second)},
			{At: Moment{Interval: 2, Message: "Update"}, Whom: Everyone, For: 5 * time.Second, What: leap(time.Minute)},
		} {
			play(t, periodic(audited(replicas, 3, f)), allSaved, onTheTimetable)
		}
	})
}

// Replicas that start on a wrong clock cannot tell it from a long outage. But the agents can.
func TestReplicasThatStartTomorrowRefuseNoFuture(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		at := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
		play(t, periodic(audited(replicas, 3,
			Fault{At: at, Whom: AllReplicas, For: 10 * time.Second, What: leap(24 * time.Hour)},
			Fault{At: at, Whom: AllReplicas, For: time.Second, What: gone})), allSaved, onTheTimetable)
	})
}

func TestQuorumOfAgentsThatAreAheadLeavesOutNobodyWhoseClockIsRight(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, Fault{At: Moment{Interval: 1, Message: "Decision", Delay: time.Second}, Whom: Agents(0, 1, 2, 3, 4), What: leap(12 * time.Second)})
		s.Settings.PeriodMs = 60_000
		play(t, s, allSaved, onTheTimetable)
	})
}

// That replica waits for the agent, so it must not be needed to leave the region out.
func TestAgentAndReplicaThatAgreeOnAWrongTimeStopNothing(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, replica := range []Target{Leader, Next(1)} {
			at := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
			s := audited(replicas, 2, Fault{At: at, Whom: replica, What: ClockJump(-10 * time.Minute)}, Fault{At: at, Whom: Agents(0), What: ClockJump(-10 * time.Minute)})
			s.Settings.PeriodMs = 60_000
			if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || it.Took() > limits.PatienceOf(s.Settings)+4*time.Second {
				t.Errorf("the interval took %v, and was saved: %t", it.Took(), it.Outcome.Saved())
			}
		}
	})
}

// The replicas have kept time with these agents since they started, and so know better than the agents' new processes.
func TestAgentsThatStartDuringALeapOfEveryClockUseUpNoFuture(t *testing.T) {
	at := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
	s := periodic(audited(3, 3,
		Fault{At: at, Whom: Everyone, For: 10 * time.Second, What: leap(24 * time.Hour)},
		Fault{At: at, Whom: Agents(0, 1, 2, 3), For: time.Second, What: gone}))
	s.Regions, s.Data = 4, meshed(4)
	play(t, s, onTheTimetable, allSaved)
}
