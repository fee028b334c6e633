package sim

import "testing"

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
