package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
)

// The sum of the time limits counts a solve and its check as one.
func TestSlowWitnessesAddNoSolveToASlowLeaders(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	took := func(whom Target, slower time.Duration) time.Duration {
		slow := Harm{"long jobs", func(_ *world, n *node) func() {
			n.slower = slower
			return func() { n.slower = 0 }
		}}
		s := threeCentralSolves(5*time.Minute, Fault{At: Moment{Interval: 2}, Whom: whom, What: slow})
		return play(t, s, onlyAbsent(2, reviser), keepsItsLeader).Intervals[2].Took()
	}
	quick, witnesses, all := took(AllReplicas, 0), took(Replicas(2, 3), 20), took(AllReplicas, 20)
	t.Log(quick, witnesses, all)
	if checks := witnesses - quick; checks < time.Second || all-witnesses > checks/2 {
		t.Errorf("the interval took %v, %v with slow witnesses, and %v with a slow leader too", quick, witnesses, all)
	}
}
