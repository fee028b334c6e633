package admin

import (
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/upgrade"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func withMarket(m grid.Market) Proposal {
	return Proposal{Settings: func(s pool.Settings, _ *grid.Directory) (pool.Settings, error) {
		s.Market = m
		return s, nil
	}}
}

// switchFormat takes a pool out of its past format, and changes its market in the same amendment.
func switchFormat(t *testing.T, p *pooltest.Pool, m grid.Market, summaries ...upgrade.Summary) error {
	o := withMarket(m)
	o.Format, summaries = pool.OldestLiveFormat, append(summaries, make([]upgrade.Summary, 3-len(summaries))...)
	for i := range summaries {
		summaries[i].Replica = 1 + i
		o.Ledgers = append(o.Ledgers, filepath.Join(t.TempDir(), "ledger"))
		must(0, summaries[i].Write(o.Ledgers[i]))
	}
	_, err := pass(t, p, 10, o, o.Checks)
	return err
}

func TestNoSwitchStopsAPoolThatHasAnUndispatchedMember(t *testing.T) {
	p, says := pooltest.New(4, 2).InFormat(3), upgrade.Summary{Undispatched: []int{3}}
	pooltest.WantError(t, switchFormat(t, p, grid.Market{}, says, says), "agent-3 is undispatched")
	pooltest.Expect(t, "by one replica's word", switchFormat(t, p, grid.Market{}, says), "")
}

func TestAPoolOfAPastFormatIsAmendedOnlyByItsSwitch(t *testing.T) {
	for _, format := range []int{0, 4} {
		o := Proposal{Format: format, Settings: withDeadline(70_000)}
		pooltest.WantError(t, pooltest.ErrorOf(pass(t, pooltest.New(4, 2).InFormat(3), 10, o, Checks{})), "release 55123b86")
	}
}

func TestAPricedPoolAddsAShortfallAsItSwitches(t *testing.T) {
	p, hard, soft := pooltest.New(4, 2).InFormat(3), grid.DefaultMarket(), grid.DefaultMarket()
	hard.ReserveRules = must(grid.ParseReserveRules([]byte(`{"reserves": [{"direction": "up"}]}`), grid.Index{}))
	soft.ReserveRules = must(grid.ParseReserveRules([]byte(`{"reserves": [{"direction": "up", "shortfall": [[1, 9]]}]}`), grid.Index{}))
	p.SetMarket(hard)
	pooltest.WantError(t, switchFormat(t, p, hard), "product 1 has no shortfall")
	must(0, switchFormat(t, p, soft))
	_, err := pass(t, p, 10, withMarket(hard), Checks{})
	pooltest.WantError(t, err, "product 1 has no shortfall")
}

func TestASecurePoolAddsItsTransformersAsItSwitches(t *testing.T) {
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
	must(0, switchFormat(t, p, secure))
	want := []grid.NamedContingency{{Name: "BANK (1-2-3-A)", Branches: windings}}
	if got := p.Pool.Newest().Settings.Market.Contingencies.Named; !grid.SameNamed(got, want) {
		t.Errorf("the named contingencies are %v, want %v", got, want)
	}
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

func TestAPoolWithOldGatewaysSwitchesOnceItLosesNoUnit(t *testing.T) {
	p := pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party == pool.Agent(2) {
			m.OutsideModel = "an older cut"
		}
	}).InFormat(3)
	lost := grid.NamedContingency{Name: "unit", Gens: p.Pool.Newest().Agents[0].Territory.Gens[:1]}
	losing := grid.Market{Contingencies: grid.Contingencies{Named: []grid.NamedContingency{lost}}}
	p.SetMarket(losing)
	pooltest.WantError(t, switchFormat(t, p, losing), "give --named-contingencies without it")
	must(0, switchFormat(t, p, grid.Market{}))
}
