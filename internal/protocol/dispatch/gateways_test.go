package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnAuditorFindsAHeldRegionThatLacksAGateway(t *testing.T) {
	r := pooltest.New(4, 2, func(m *pool.Member) {
		if id := m.Party.ID; !m.Party.IsReplica() && id <= 2 {
			m.Territory.Ties = append(m.Territory.Ties, pool.Tie{Branch: grid.FirstEquivalent, From: 1, To: 2, Neighbour: 3 - id, MWPerRad: 100})
		}
	}).Pool.Current()
	near := dispatch.Neighbourhood{1: {Leaf: dispatch.Leaf{Covered: 1}}, 2: {}, 4: {}}
	pooltest.WantError(t, near.CheckHeld(r, new(dispatch.Head), nil, 1, nil), "region 2 is undispatched")
	pooltest.Expect(t, "the undispatched region itself", near.CheckGateways(r, 2), "")
	near[2].Leaf.Covered = 1
	pooltest.Expect(t, "both are held", near.CheckGateways(r, 1), "")
	near[1].Leaf.Covered, near[2].Leaf.Covered = 0, 0
	pooltest.Expect(t, "neither is", near.CheckGateways(r, 1), "")
}

func TestNoRegionIsHeldAtTheLoadsOfAnOldModelOfTheOutside(t *testing.T) {
	p := pooltest.New(4, 2)
	last := p.Save().Head
	p.Rotate(pool.Agent(2), func(m *pool.Member) { m.OutsideModel = "new" })
	if holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, []int{2, 4}); holding.Keeps(2) || !holding.Keeps(4) {
		t.Error("the stand-in of region 2 should lapse, and no other")
	}
}
