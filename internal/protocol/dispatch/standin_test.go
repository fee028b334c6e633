package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAnAuditorChecksNothingAgainstAMalformedStandIn(t *testing.T) {
	p, run := pooltest.Running(3)
	r, final := p.Pool.Current(), run.Finish().Final()
	head := &final.Draft.Head
	holding, _ := dispatch.NewHolding(p.Pool, r, p.Latest().Head, head.Absent)
	opened, e := dispatch.Neighbourhood{}, pooltest.Copy(run.AuditReply(final, about3))
	pooltest.Expect(t, "the true reply", opened.Take(r, head, holding, about3, e), "")
	e.Held.StandIn.BusMW = nil
	pooltest.WantError(t, opened.CheckHeld(r, head, holding, 3, e.Held), "needs one sane injection")
}

func TestNoStandInOutlastsTheSwitchOfFormat(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	last := p.Save().Head
	p.Upgrade()
	if holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, []int{2}); holding.Keeps(2) {
		t.Error("region 2 is held by a stand-in of format 2")
	}
}
