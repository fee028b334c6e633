package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAnAgentSealsNoDispatchThatLacksAGatewayOfItsOutsideNetwork(t *testing.T) {
	p := pooltest.New(4, 3)
	p.LoseGateway(1)
	b := startedIn(t, p)
	b.admit()
	b.open()
	if b.send(1, b.close().final()); !b.says("holds a gateway of the same outside network") {
		t.Errorf("the agent did not decline a dispatch with only some of the outside's load: %v", b.events)
	}
}

func TestAnAgentWhoseModelOfTheOutsideIsNotItsEnrolledOneStaysOut(t *testing.T) {
	for _, c := range []struct{ enrolled, filed string }{{"old", "new"}, {"", "new"}, {"new", ""}, {"new", "new"}} {
		p := pooltest.New(4, 3, func(m *pool.Member) {
			if m.Party == pool.Agent(1) {
				m.OutsideModel = c.enrolled
			}
		})
		p.Regions[0].Outside = []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 1, Share: 1}}, Model: c.filed}}
		b := startedIn(t, p)
		if b.admit(); (sent[signed.Report](b) != nil) != (c.enrolled == c.filed) {
			t.Errorf("with the model %q enrolled and %q in its file, the agent did this: %v", c.enrolled, c.filed, b.events)
		}
	}
}

func TestAnAgentStaysOutIfItsOutsideWouldPickUpANegativeShareOfALostUnit(t *testing.T) {
	for _, capacityMW := range []float64{-5, 5} {
		p := pooltest.New(4, 3)
		lost := grid.NamedContingency{Name: "unit", Gens: []int{p.Regions[1].Gens[0].ID}}
		p.SetMarket(grid.Market{Contingencies: grid.Contingencies{Named: []grid.NamedContingency{lost}}})
		unit := &p.Regions[0].Gens[0]
		unit.Equivalent, unit.MinMW, unit.MaxMW = true, -5, capacityMW
		b := startedIn(t, p)
		b.admit()
		if (sent[signed.Report](b) != nil) != (capacityMW > 0) {
			t.Errorf("with a capacity of %g MW, the agent did this: %v", capacityMW, b.events)
		}
	}
}
