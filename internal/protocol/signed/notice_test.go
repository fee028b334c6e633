package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestANoticeNeedsEveryReplicaOnce(t *testing.T) {
	p := pooltest.NewSaved()
	for name, c := range map[string]struct {
		change func(*signed.Notice)
		want   string
	}{
		"as it is":         {func(*signed.Notice) {}, ""},
		"a majority":       {func(n *signed.Notice) { n.Signatures = n.Signatures[:2] }, "needs those of all 3"},
		"one twice":        {func(n *signed.Notice) { n.Signatures[2] = n.Signatures[1] }, "replica-3 is missing"},
		"one misnamed":     {func(n *signed.Notice) { n.Signatures[2].Replica = 2 }, "replica-3 is missing"},
		"a longer span":    {func(n *signed.Notice) { n.Last++ }, "not genuine"},
		"another turn":     {func(n *signed.Notice) { n.Turn++ }, "not genuine"},
		"another past":     {func(n *signed.Notice) { n.Previous[0]++ }, "not genuine"},
		"another pool":     {func(n *signed.Notice) { n.Roster[0]++ }, pool.ErrUnknownRoster.Error()},
		"only pledges":     {func(n *signed.Notice) { n.Signatures = p.Pledge(n.Lapse).Signatures }, "not genuine"},
		"an empty span":    {func(n *signed.Notice) { n.Last = n.First - 1 }, "out of order"},
		"saved already":    {func(n *signed.Notice) { n.InForce = n.First }, "out of order"},
		"later keys' turn": {func(n *signed.Notice) { n.Turn = pool.TurnsPerKeys }, "does not belong"},
	} {
		n := p.Notice(2)
		c.change(n)
		pooltest.Expect(t, name, n.Verify(p.Pool), c.want)
	}
}

func TestANoticeLapsesWithAnyReplicasKeyButNotWithAnAgents(t *testing.T) {
	p := pooltest.NewSaved()
	n := p.Notice(1)
	p.Rotate(pool.Agent(1))
	pooltest.Expect(t, "after an agent's", n.Verify(p.Pool), "")
	p.Rotate(pool.Replica(2))
	pooltest.Expect(t, "after a replica's", n.Verify(p.Pool), "keys that are in force")
}

func TestPledgesVoidOnlyADispatchOfTheirFirstIntervalUpToTheirTurn(t *testing.T) {
	p := pooltest.NewSaved()
	g, in := p.Pledge(p.Lapse(2, 4)), func(turn uint64) signed.Ballot { return signed.Ballot{Turn: turn, Round: 9} }
	if !g.Voids(p.Lock(p.NextDispatch(), in(4))) {
		t.Error("a lock of their own turn stands")
	}
	later, refusal := p.Lock(p.NextDispatch(), in(5)), p.Lock(p.NextRefusal(1, "late"), in(4))
	p.Refuse(1, "late")
	for i, l := range []*signed.Lock{nil, later, refusal, p.Lock(p.NextDispatch(), in(4))} {
		if g.Voids(l) || (*signed.Pledge)(nil).Voids(l) {
			t.Errorf("lock %d is void", i)
		}
	}
}
