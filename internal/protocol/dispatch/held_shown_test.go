package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A spoiled copy must fail as it arrives, so that the auditor asks another replica and does not decline.
func TestAnAuditorTakesOnlyTheOutputsThatTheLastDispatchHas(t *testing.T) {
	p, run := pooltest.Running(3)
	r, final := p.Pool.Current(), run.Finish().Final()
	holding, _ := dispatch.NewHolding(p.Pool, r, p.Latest().Head, []int{3})
	type reply = *dispatch.AuditReply
	good, near := run.AuditReply(final, about3), dispatch.Neighbourhood{}
	pooltest.EachSpoiled(t, good, func(e reply) error {
		return dispatch.Neighbourhood{}.Take(r, &final.Draft.Head, holding, e, nil)
	}, []pooltest.Spoiler[reply]{
		{"not held", func(e reply) { e.Held.Path[0][0]++ }},
		{"not held", func(e reply) { e.Held.Outputs.CostPerH++ }},
		{"not held", func(e reply) { e.Held.Outputs.LoadPaymentPerH++ }},
	}...)
	if err := near.Take(r, &final.Draft.Head, holding, good, nil); err != nil {
		t.Fatal(err)
	}
	malformed := pooltest.Changed(good.Held, func(h *dispatch.Held) { h.StandIn.BusMW = nil })
	pooltest.WantError(t, near.CheckHeld(r, &final.Draft.Head, holding, 3, malformed), "needs one sane injection")
}

// Only a pool whose every voter lied could have saved it.
func TestAMalformedStandInThatWasSavedIsNotOpened(t *testing.T) {
	p := pooltest.New(4, 2)
	bad := model.EmptyStandIn(3).Frozen
	bad.BusMW = []float64{1}
	last := p.SaveAltered(func(parts []dispatch.Part) { parts[2].StandIn = dispatch.StandInDigest(&bad) })
	holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{3})
	part := last.Parts[2]
	held := dispatch.Held{StandIn: bad, Before: part.Leaf(), Outputs: part.Outputs, Starts: part.Starts, Path: dispatch.PartsTree(last.Parts).Path(2)}
	if !dispatch.NewAbsentee(p.Pool.Current(), 3, part.StandIn, bad, nil).Study(new(contingency.Budget(1))) {
		t.Error("a stand-in that has no network is yet to be studied")
	}
	pooltest.WantError(t, pooltest.ErrorOf(held.Open(holding, &dispatch.Inclusion{Leaf: part.Leaf()})), "must be empty")
}

func TestAReaderRejectsFalseFiguresOfAnAbsentRegion(t *testing.T) {
	for want, alter := range map[string]func(*dispatch.Part){
		"absent region 4: ": func(part *dispatch.Part) { part.Outputs.GenRevenuePerH = 1 },
	} {
		p := pooltest.New(4, 2)
		p.SaveSecure()
		pooltest.WantError(t, p.SaveWithStatuses(func(parts []dispatch.Part) { alter(&parts[3]) }).Verify(p.Pool), want)
	}
}
