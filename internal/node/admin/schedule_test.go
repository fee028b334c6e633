package admin

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAModelDoesNotComeIntoForceTooSoon(t *testing.T) {
	p := pooltest.New(4, 2)
	now := p.Pool.Newest()
	m := *now.Agents[0]
	m.NotBefore, m.Register[0] = 20, 1
	enrolled := []*pool.Member{pool.Enrol(p.Pool.Founding.Name, m, p.Secret(m.Party))}
	for _, c := range []struct {
		first, open uint64
		want        string
	}{{0, 18, "would not count until then"}, {19, 10, "would not count until then"}, {0, 19, ""}, {20, 10, ""}} {
		a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "a new case", Enrol: enrolled, FirstInterval: c.first}
		checks := Checks{AllowRefusals: true, AllowSmall: true}
		pooltest.Expect(t, "the amendment", checks.checkSlips(p.Pool, a, now.Settings.Opening(c.open)), c.want)
	}
}
