package signer_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

func TestNobodyConsentsToARosterWithPartOfAnOutsideNetwork(t *testing.T) {
	p := pooltest.New(10, 2, func(m *pool.Member) {
		if id := m.Party.ID; !m.Party.IsReplica() && id <= 2 {
			m.Territory.Ties = append(m.Territory.Ties, pool.Tie{Branch: grid.FirstEquivalent, From: 1, To: 2, Neighbour: 3 - id, MWPerRad: 100})
		}
	})
	review := func(a *pool.Amendment) error { _, err := signer.Review(p.Pool, a); return err }
	pooltest.WantError(t, review(leaving(p, 0, 2)), "region 2 is not in the pool")
	pooltest.Expect(t, "another region leaves", review(leaving(p, 0, 3)), "")

	recut, m := leaving(p, 0), *p.Pool.Current().Member(pool.Agent(1))
	m.OutsideModel = "new"
	recut.Enrol = append(recut.Enrol, pool.Enrol("Example", m, p.Secret(m.Party)))
	pooltest.WantError(t, review(recut), "only one of regions 1 and 2")

	p.LoseGateway(5)
	pooltest.Expect(t, "a pool that lacks a gateway already", review(leaving(p, 0)), "")
}

func TestNobodyConsentsToGatewaysThatCouldNotStandInForTheirHolder(t *testing.T) {
	p := pooltest.SharingAnOutside()
	for _, c := range []struct {
		want  string
		alter func(*pool.Gateways)
	}{
		{"", func(*pool.Gateways) {}},
		{"add up to 1000 MW", func(g *pool.Gateways) { g.Loads[0].MW += 1000 }},
		{"of its gateways have no load", func(g *pool.Gateways) { *g = pool.Gateways{} }},
		{"must enrol its gateways again", func(g *pool.Gateways) { g.Lines[0].MWPerRad = 0 }},
		{"and no gateways", func(g *pool.Gateways) { g.Loads = nil }},
		{"must be its own bus", func(g *pool.Gateways) { g.Loads[1].Bus = 103 }},
		{"a load that a bus can have", func(g *pool.Gateways) { g.Loads[0].MW = 1e30 }},
		{"must be its own line", func(g *pool.Gateways) { g.Lines[0].Branch++ }},
		{"must be its own line", func(g *pool.Gateways) { g.Lines[0].From = 103 }},
		{"must be its own line", func(g *pool.Gateways) { g.Lines[0].To = 103 }},
		{"must be its own line", func(g *pool.Gateways) { g.Lines[0].Neighbour = 2 }},
		{"and an equivalent one", func(g *pool.Gateways) { g.Lines[0].Branch = 101 }},
	} {
		a, m := leaving(p, 0), *p.Pool.Current().Member(pool.Agent(1))
		m.Describe(p.Regions[0])
		c.alter(&m.Gateways)
		a.Enrol = append(a.Enrol, pool.Enrol("Example", m, p.Secret(m.Party)))
		pooltest.Expect(t, c.want, pooltest.ErrorOf(signer.Review(p.Pool, a)), c.want)
	}
}

func TestAnOlderEnrolmentWithoutItsGatewaysBlocksNobodyElse(t *testing.T) {
	r := pooltest.SharingAnOutside().Pool.Current()
	older := r.Member(pool.Agent(1))
	older.Gateways = pool.Gateways{}
	pooltest.Expect(t, "a replica with that region's number", r.CheckNewGateways([]*pool.Member{r.Member(pool.Replica(1))}), "")
	pooltest.WantError(t, r.CheckNewGateways([]*pool.Member{older}), "must enrol its gateways again")
	r.Format = 2
	pooltest.Expect(t, "a format that enrols no gateways", r.CheckNewGateways([]*pool.Member{older}), "")

	// Region 2 has no equivalent tie, so only its model shows that it holds the rest of the loads.
	r = pooltest.New(4, 2).Pool.Current()
	r.Member(pool.Agent(1)).Gateways.Loads = []grid.Load{{Bus: 1, MW: 30}}
	pooltest.WantError(t, r.CheckEquivalent(), "add up to 30 MW")
	r.Member(pool.Agent(2)).OutsideModel = "older"
	pooltest.Expect(t, "a sum that is not known yet", r.CheckEquivalent(), "")
}

// Each leaves the sum of the enrolled loads at 0. The first two leave the pool a load that is nowhere, once their holder is undispatched.
func TestNobodyConsentsToGatewaysThatOneHolderHasChangedAlone(t *testing.T) {
	p := pooltest.SharingAnOutside()
	enrol := func(region int, alter func(*pool.Gateways)) *pool.Member {
		m := *p.Pool.Current().Member(pool.Agent(region))
		m.Describe(p.Regions[region-1])
		alter(&m.Gateways)
		return pool.Enrol("Example", m, p.Secret(m.Party))
	}
	review := func(members ...*pool.Member) error {
		a := leaving(p, 0)
		a.Enrol = append(a.Enrol, members...)
		return pooltest.ErrorOf(signer.Review(p.Pool, a))
	}
	loop := func(g *pool.Gateways) { g.Loads[0].MW, g.Loads[1].MW = g.Loads[0].MW+500, g.Loads[1].MW-500 }
	for name, alter := range map[string]func(*pool.Gateways){
		"a load that cancels at a bus which is no gateway": func(g *pool.Gateways) {
			g.Loads = []grid.Load{{Bus: 1, MW: -500}, {Bus: 101, MW: 510}, g.Loads[1]}
		},
		"a gateway that is cut off": func(g *pool.Gateways) { g.Lines = nil },
		"a loop flow":               loop,
		"another branch":            func(g *pool.Gateways) { g.Lines[0].MWPerRad = -99 },
	} {
		pooltest.Expect(t, name, review(enrol(1, alter)), "region 2 does not enrol")
	}
	pooltest.Expect(t, "both enrol", review(enrol(1, loop), enrol(2, func(*pool.Gateways) {})), "")

	first := enrol(1, loop)
	p.Pool.Current().Member(first.Party).Gateways = pool.Gateways{}
	pooltest.Expect(t, "it had enrolled none", review(first), "")
}
