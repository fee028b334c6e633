package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent takes only so many surveys from one replica, and another region decides how many networks an interval has.
func TestARegionThatStartsOverOnNetworkAfterNetworkHoldsUpNoOther(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	startsOver := Harm{"starts over on another network", func(w *world, n *node) func() {
		w.market.data(2)[0].Lines[1].MWPerRad *= 1.01
		return Crash(Killed, KeptDisk).begin(w, n)
	}}
	s := withLargeSkeleton(2)
	s.Data, s.Settings.MinRounds = ringOfStars(4, 80), 4
	for i := range limits.SurveysKept + 2 {
		at := Moment{Interval: 2, Message: "Update", Delay: time.Duration(i) * 1300 * time.Millisecond}
		s.Faults = append(s.Faults, Fault{At: at, Whom: Agents(0), For: 10 * time.Millisecond, What: startsOver})
	}
	s.Faults = append(s.Faults,
		Fault{At: afterTheFirst, Whom: Replicas(3), What: Crash(Killed, KeptDisk)},
		Fault{At: afterTheFirst, Whom: Replicas(1, 2), What: LongSolves(400 * time.Millisecond)})
	s.Events = func(party pool.Party, e machine.Event) {
		if e.Kind == machine.Rejected && e.Party.IsReplica() {
			t.Errorf("%s rejects what %s sends: %s", party, e.Party, e.Detail)
		}
	}
	play(t, s, func(_ Scenario, r *Result) error {
		o := r.Intervals[2].Outcome
		if !o.Saved() || slices.ContainsFunc(o.Head.Absent, func(region int) bool { return region != 1 }) {
			return errors.New("the interval is refused, or another region is left out")
		}
		return nil
	})
}
