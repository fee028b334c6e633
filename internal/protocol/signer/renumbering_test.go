package signer_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// reenrol drafts an amendment that changes the enrolment of region 1.
func reenrol(p *pooltest.Pool, change func(*pool.Member)) *pool.Amendment {
	a, m := leaving(p, 0), *p.Pool.Current().Member(pool.Agent(1))
	change(&m)
	a.Enrol = append(a.Enrol, pool.Enrol("Example", m, p.Secret(m.Party)))
	return a
}

// A unit is at one of region 1's buses, by index.
type unit struct {
	bus  int
	name string
}

// withUnits gives region 1 these generators, numbered by their rows from 101.
func withUnits(units ...unit) func(*pool.Member) {
	return func(m *pool.Member) {
		if m.Party != pool.Agent(1) {
			return
		}
		m.Territory.Gens, m.Territory.GenBuses, m.Names.Gens = nil, nil, nil
		for i, u := range units {
			m.Territory.Gens = append(m.Territory.Gens, 101+i)
			m.Territory.GenBuses = append(m.Territory.GenBuses, m.Territory.Buses[u.bus])
			if u.name != "" {
				m.Names.Gens = append(m.Names.Gens, grid.Name{ID: 101 + i, Name: u.name})
			}
		}
	}
}

func TestNobodyConsentsToARosterThatGivesAUnitAnothersNumber(t *testing.T) {
	const refused = "has passed to another unit"
	unnamed, named, twins := []unit{{0, ""}, {1, ""}}, []unit{{0, "A"}, {1, "B"}}, []unit{{0, "A"}, {0, "B"}}
	for name, c := range map[string]struct {
		was, is []unit
		want    string
	}{
		"a row is put in":            {unnamed, []unit{{0, ""}, {2, ""}, {1, ""}}, refused},
		"a row is taken out":         {unnamed, []unit{{1, ""}}, refused},
		"a row is put in at one bus": {twins, []unit{{0, "A"}, {0, "C"}, {0, "B"}}, refused},
		"the names change too":       {named, []unit{{0, "a"}, {2, "c"}, {1, "b"}}, refused},
		"a row is added at the end":  {unnamed, []unit{{0, ""}, {1, ""}, {0, ""}}, ""},
		"the last row is taken out":  {unnamed, []unit{{0, ""}}, ""},
		"a unit moves":               {unnamed, []unit{{1, ""}, {1, ""}}, ""},
		"named units change places":  {named, []unit{{1, "A"}, {0, "B"}}, ""},
		"units are renamed":          {twins, []unit{{0, "a"}, {0, "b"}}, ""},
	} {
		p := pooltest.New(4, 3, withUnits(c.was...))
		_, err := signer.Review(p.Pool, reenrol(p, withUnits(c.is...)))
		pooltest.Expect(t, name, err, c.want)
	}
}

func TestNobodyConsentsToNewNumbersForBranchesThatTheMarketGoesBy(t *testing.T) {
	names := func(list ...string) func(*pool.Member) {
		return func(m *pool.Member) {
			if m.Party == pool.Agent(1) {
				m.Names.Branches = grid.NameList{{ID: m.Territory.Lines[0], Name: list[0]}, {ID: m.Territory.Lines[1], Name: list[1]}}
			}
		}
	}
	for name, list := range map[string]func(branch int) grid.Market{
		"contingencies": func(b int) grid.Market { return grid.Market{Contingencies: grid.Contingencies{Branches: []int{b}}} },
		"an interface":  func(b int) grid.Market { return grid.Market{Interfaces: []grid.Interface{{ID: 1, Branches: []int{b}}}} },
		"a named contingency": func(b int) grid.Market {
			return grid.Market{Contingencies: grid.Contingencies{Named: []grid.NamedContingency{{Name: "tower", Branches: []int{b}}}}}
		},
	} {
		p := pooltest.New(4, 3, names("A", "B"))
		review := func(a *pool.Amendment) error { _, err := signer.Review(p.Pool, a); return err }
		pooltest.Expect(t, "the market lists no branch", review(reenrol(p, names("B", "A"))), "")

		lines := slices.Clone(p.Pool.Current().Agents[0].Territory.Lines)
		p.SetMarket(list(lines[0]))
		pooltest.Expect(t, name+" and a new name", review(reenrol(p, names("C", "B"))), "")
		swap := reenrol(p, names("B", "A"))
		pooltest.Expect(t, name+" as before", review(swap), "still go by the old numbers")
		swap.Settings = new(p.Pool.Current().Settings)
		swap.Settings.Market = list(lines[1])
		pooltest.Expect(t, name+" by the new numbers", review(swap), "")
	}
}
