package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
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
	pooltest.Expect(t, "the undispatched region itself", near.CheckTies(r, 2), "")
	near[2].Leaf.Covered = 1
	pooltest.Expect(t, "both are held", near.CheckTies(r, 1), "")
	near[1].Leaf.Covered, near[2].Leaf.Covered = 0, 0
	pooltest.Expect(t, "neither is", near.CheckTies(r, 1), "")
}

func TestNoRegionIsHeldAtTheLoadsOfAnOldModelOfTheOutside(t *testing.T) {
	p := pooltest.New(4, 2)
	last := p.Save().Head
	p.Rotate(pool.Agent(2), func(m *pool.Member) { m.OutsideModel = "new" })
	if holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, []int{2, 4}); holding.Keeps(2) || !holding.Keeps(4) {
		t.Error("the stand-in of region 2 should lapse, and no other")
	}
}

func TestALeaderHasNoSayInTheGatewaysOfAnUndispatchedRegion(t *testing.T) {
	p := pooltest.SharingAnOutside()
	r := p.Pool.Current()
	due := dispatch.UndispatchedUnder(r, 1)
	if buses := r.UndispatchedStandIn(2).Wiring.Buses; due.Outputs.LoadMW != 30 || !slices.Equal(buses, []int{103}) {
		t.Errorf("region 1 keeps %g MW of load, and region 2 the buses %v", due.Outputs.LoadMW, buses)
	}
	holding, _ := dispatch.NewHolding(p.Pool, r, nil, []int{1})
	opens := func(s *model.StandIn, part dispatch.Part) error {
		held := dispatch.Held{StandIn: s.Frozen}
		return pooltest.ErrorOf(held.Open(holding, &dispatch.Inclusion{Leaf: part.Leaf()}))
	}
	pooltest.WantError(t, opens(model.EmptyStandIn(1), dispatch.Undispatched(1)), "not held as it last signed")
	pooltest.WantError(t, opens(r.UndispatchedStandIn(1), due), "the boundary values are not the stand-in's") // all else is right

	o := p.NextDispatch(1)
	checks := func(part dispatch.Part) error {
		o.Parts[0] = part
		o.Head.Parts = dispatch.PartsTree(o.Parts).Root()
		return o.Head.CheckParts(r, o.Parts)
	}
	due.Curtailed = model.Curtailments{{Bus: 102, MW: 1}}
	due.Exchanges = model.Exchanges{{Neighbour: 2, ImportMW: 29}}
	pooltest.Expect(t, "its gateways trade, and give way", checks(due), "")
	due.Outputs.LoadMW++
	pooltest.WantError(t, checks(due), "is undispatched, and yet")
	pooltest.WantError(t, checks(dispatch.Undispatched(1)), "is undispatched, and yet")
}

func TestAnAuditorAcceptsTheLoadOfAnUndispatchedRegionsGateways(t *testing.T) {
	p := pooltest.SharingAnOutside()
	r := p.Pool.Current()
	s := r.UndispatchedStandIn(1)
	zeros := make([]float64, len(s.Equivalent.Buses))
	b, err := s.Boundary(&model.Slice{Angles: zeros, Prices: zeros, TieShadows: make([]float64, len(s.Equivalent.Ties)), Signals: model.Signals{SlopeScale: 1}})
	if err != nil {
		t.Fatal(err)
	}
	part := dispatch.UndispatchedUnder(r, 1).Priced(r, s, b)
	holding, _ := dispatch.NewHolding(p.Pool, r, nil, []int{1})
	held := dispatch.Held{StandIn: s.Frozen}
	pooltest.Expect(t, "its part", pooltest.ErrorOf(held.Open(holding, &dispatch.Inclusion{Leaf: part.Leaf(), Boundary: *b})), "")
}
