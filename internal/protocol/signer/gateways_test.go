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
