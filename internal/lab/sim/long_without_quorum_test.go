package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

func TestAPoolWhoseQuorumIsAwayForTwoIntervalsRefusesBothAndGoesOn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p := newHandPool(t, 8)
	p.reach(1, p.nodes...)
	var mends []func()
	for _, n := range p.agents[:5] {
		mends = append(mends, Cut(Both).begin(p.world, n))
	}
	p.untilDeadline(3)
	for _, mend := range mends {
		mend()
	}
	p.reach(4, p.nodes...)
	for number := uint64(2); number <= 4; number++ {
		if o := p.outcomeAt(p.replicas[0], number); o == nil || o.Saved() != (number == 4) {
			t.Errorf("interval %d has the outcome %+v", number, o)
		}
	}
}
