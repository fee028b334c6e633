package replica

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAWitnessThatCannotReadAStandInBlamesNoLeader(t *testing.T) {
	k := newKit()
	k.p.EnrolStandIn(2)
	k.it.roster = k.p.Pool.Current()
	a := &absence{self: k.self, it: k.it, chain: k.self.chain, dispatchStore: must(history.LoadDispatchStore(nil))}
	pooltest.WantError(t, a.check([]int{2}), "not encrypted for this replica")
	w := &witness{it: k.it, absence: a}
	if _, ok, err := w.gather(nil, signed.Inputs{{}, {Absent: true, Digest: pool.Hash{1}}, {}, {}}); ok || err != nil {
		t.Errorf("it takes the round (%v), or finds fault with it: %v", ok, err)
	}
}
