package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
)

// Four such jobs outlast the deadline, so no design could save intervals 2 and 3.
func TestAnOverloadedPoolRefusesOnTimeAndRecoversByItself(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	p.unjudged = true
	var mends []func()
	for _, n := range p.replicas {
		mends = append(mends, LongJobs(p.pool.Current().Settings.Deadline()/2).begin(p.world, n))
	}
	for number := uint64(2); number <= 5; number++ {
		p.untilDeadline(number)
		if o := p.outcomeAt(p.replicas[0], number); o == nil {
			t.Errorf("interval %d has no outcome by its deadline", number)
		} else if o.Saved() != (number > 3) {
			t.Errorf("interval %d is saved: %t", number, o.Saved())
		}
		if number == 3 {
			for _, mend := range mends {
				mend()
			}
		}
	}
}

// On these lines, and with these solves, a cold start's rounds outlast the deadline, and a warm interval's do not.
func TestAPoolWhoseColdStartOutlastsItsDeadlineGoesOnWhereItLeftOff(t *testing.T) {
	t.Parallel()
	needsBids(t) // plain rounds outlast this deadline even when warm
	s := Calm(1)
	s.Intervals, s.Latency, s.Settings.DeadlineMs = 6, 110*time.Millisecond, 4000
	s.Faults = []Fault{{At: Moment{Message: "ReplicaStatus"}, Whom: AllReplicas, What: LongSolves(200 * time.Millisecond)}}
	w := must(synth.Generate(synth.Options{Buses: 280, Regions: s.Regions, Intervals: 6, Seed: 1}))
	s.Data = func(n uint64) []*grid.Region { return w.Regions(min(int(n), 6)) }
	r := play(t, s, keepsPrivacy)
	for n := uint64(1); n <= s.Intervals; n++ {
		it := r.Intervals[n]
		if saved := it.Outcome.Saved(); saved && n == 1 || !saved && n >= 4 {
			t.Errorf("interval %d is saved: %t, after %d rounds", n, saved, it.Rounds)
		}
	}
}
