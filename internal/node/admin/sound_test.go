package admin

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func withMarket(m grid.Market) Proposal {
	return Proposal{Settings: func(s pool.Settings, _ *grid.Directory) (pool.Settings, error) {
		s.Market = m
		return s, nil
	}}
}

func switchFormat(t *testing.T, p *pooltest.Pool) error {
	o := withMarket(p.Pool.Newest().Settings.Market)
	o.Format = soundFormat
	_, err := pass(t, p, 10, o, Checks{})
	return err
}

func TestAPricedPoolAddsAShortfallBeforeItSwitches(t *testing.T) {
	p, hard, soft := pooltest.New(4, 2).InFormat(3), grid.DefaultMarket(), grid.DefaultMarket()
	hard.ReserveRules = must(grid.ParseReserveRules([]byte(`{"reserves": [{"direction": "up"}]}`), grid.Index{}))
	soft.ReserveRules = must(grid.ParseReserveRules([]byte(`{"reserves": [{"direction": "up", "shortfall": [[1, 9]]}]}`), grid.Index{}))
	p.SetMarket(hard)
	must(pass(t, p, 10, Proposal{Settings: withDeadline(70_000)}, Checks{}))
	pooltest.WantError(t, switchFormat(t, p), "product 1 has no shortfall")
	must(pass(t, p, 10, withMarket(soft), Checks{}))
	must(0, switchFormat(t, p))
	_, err := pass(t, p, 10, withMarket(hard), Checks{})
	pooltest.WantError(t, err, "product 1 has no shortfall")
}

func TestASecurePoolAddsItsTransformersBeforeItSwitches(t *testing.T) {
	var windings []int
	p := pooltest.New(4, 2, func(m *pool.Member) {
		if !m.Party.IsReplica() && m.Party.ID <= 3 {
			name := []string{"BANK (1-2-3-A/1)", "BANK (1-2-3-A/2)", "BANK (1-2-3-A/3)"}[m.Party.ID-1]
			m.Names.Branches = grid.NameList{{ID: m.Territory.Lines[0], Name: name}}
		}
	}).InFormat(3)
	for _, m := range p.Pool.Newest().Agents[:3] {
		windings = append(windings, m.Territory.Lines[0])
	}
	secure := grid.Market{Contingencies: grid.Contingencies{All: true}}
	p.SetMarket(secure)
	pooltest.WantError(t, switchFormat(t, p), "only a winding at a time")
	must(pass(t, p, 10, withMarket(secure), Checks{}))
	want := []grid.NamedContingency{{Name: "BANK (1-2-3-A)", Branches: windings}}
	if got := p.Pool.Newest().Settings.Market.Contingencies.Named; !grid.SameNamed(got, want) {
		t.Errorf("the named contingencies are %v, want %v", got, want)
	}
	must(0, switchFormat(t, p))
}

func TestNoUnitIsLostBesideGatewaysThatLackTheOutsidesUnits(t *testing.T) {
	p := pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party == pool.Agent(2) {
			m.OutsideModel = "an older cut"
		}
	})
	lost := grid.NamedContingency{Name: "unit", Gens: p.Pool.Newest().Agents[0].Territory.Gens[:1]}
	_, err := pass(t, p, 10, withMarket(grid.Market{Contingencies: grid.Contingencies{Named: []grid.NamedContingency{lost}}}), Checks{})
	pooltest.WantError(t, err, "lack the units outside the pool")
}
