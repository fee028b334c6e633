package sim

import (
	"testing"
	"time"
)

// The situations in this file were first drawn by long campaigns of random seeds.

// Wrong clocks excuse a refusal only if there are too many of them. The referee is
// left to work that out here, so the scenario does not say that a dispatch is owed.
func TestFewClocksThatLeapPastTheDeadlineCostNoInterval(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, whom := range []Target{Leader, Witness, Agents(0, 1)} {
			s := audited(replicas, 2, Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: whom, For: time.Second, What: ClockJump(time.Minute)})
			s.Owed = false
			if r := play(t, s); !r.Intervals[2].Outcome.Saved() { // a region whose clock is wrong may be absent
				t.Fatal("the interval was refused")
			}
		}
	})
}

// While most keys stay, agents learn the new one from a replica. Once most have changed
// and the other replicas are away, operators must hand the agents the new pool.json.
func TestPoolGoesOnWhenReplicasGetNewKeysWhileOneIsAway(t *testing.T) {
	t.Parallel()
	for _, rekeyed := range []Target{Replicas(2), Replicas(2, 3)} {
		play(t, outage(3,
			Fault{At: Moment{Interval: 2}, Whom: Replicas(1), What: gone},
			Fault{At: Moment{Interval: 3}, Whom: rekeyed, What: NewKeys}), allSaved)
	}
}
