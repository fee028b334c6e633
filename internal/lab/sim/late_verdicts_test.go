package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

// wantVerdict demands that an interval have an outcome or a notice.
func (p handPool) wantVerdict(interval uint64) {
	if p.result.Counts["noticed"] == 0 && p.replicas[2].committed() < interval {
		p.t.Errorf("interval %d has no verdict at its deadline", interval)
	}
}

func TestAnIntervalWhoseQuorumIsLostAfterAReceiptHasAVerdictByItsDeadline(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `interval 2 has no verdict`) {
		return
	}
	p := newHandPool(t, 4)
	p.loseQuorumAfterSealing(true)
	p.wantVerdict(2)
}

func TestReplicasThatRestartWithoutAQuorumGiveAVerdictByTheDeadline(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `interval 2 has no verdict`) {
		return
	}
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	for _, n := range p.agents {
		p.stop(n, false)
	}
	p.exchangeDisks(p.copyDisks(p.replicas[:2]))
	p.untilDeadline(2)
	p.wantVerdict(2)
}
