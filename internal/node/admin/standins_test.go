package admin

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestNobodyAdmitsARegionWithoutAStandIn(t *testing.T) {
	p := pooltest.New(4, 2)
	founded := p.Pool.Current()
	pooltest.WantError(t, checkHasStandIns(nil, founded), "agent-1 enrols no stand-in")
	p.EnrolStandIn(2)
	enrolled := p.Pool.Current()
	pooltest.Expect(t, "a pool whose other members had none", checkHasStandIns(founded, enrolled), "")
	p.Readmit(2)
	pooltest.WantError(t, checkHasStandIns(enrolled, p.Pool.Current()), "agent-2 enrols no stand-in")
}

func TestAnUpgradedPoolBeginsContingenciesOnlyOnceEveryMemberCouldBeHeld(t *testing.T) {
	p, allowed := pooltest.New(4, 2).InFormat(3), Checks{AllowRefusals: true}
	securing := func(checks Checks) Proposal {
		return Proposal{Checks: checks, Settings: func(s pool.Settings, _ *grid.Directory) (pool.Settings, error) {
			s.Market = grid.DefaultMarket()
			s.Market.Contingencies.All = true
			return s, nil
		}}
	}
	must(pass(t, p.Fork(), 1, securing(Checks{}), Checks{}))
	must(pass(t, p, 1, Proposal{Format: 4, Settings: withDeadline(60_000)}, Checks{}))
	p.EnrolStandIn(1)
	p.EnrolStandIn(3)
	pooltest.WantError(t, pooltest.ErrorOf(pass(t, p, 1, securing(Checks{}), allowed)), "regions [2 4] have not enrolled")
	pooltest.WantError(t, pooltest.ErrorOf(pass(t, p, 1, securing(allowed), Checks{})), "no consent: these contingencies")
	must(pass(t, p.Fork(), 1, securing(allowed), allowed))
	p.EnrolStandIn(2)
	p.EnrolStandIn(4)
	must(pass(t, p, 1, securing(Checks{}), Checks{}))
}

func TestNoNewcomerIsProposedWhoseStandInIsSureToBreakAHardLimit(t *testing.T) {
	admit := func(market grid.Market, ratingMW float64, checks Checks) error {
		p := pooltest.New(7, 2)
		p.SetMarket(market)
		p.Remove(7)
		f := p.Pool.Founding
		f.Members, f.Settings = p.Pool.Current().Members(), p.Pool.Current().Settings
		p.Pool = must(pool.Found(f))
		r := p.Regions[6]
		r.Lines[0].LimitMW = 1 // other regions can relieve this one
		r.Buses = append(r.Buses, grid.Bus{ID: 99})
		r.Gens = append(r.Gens, grid.Gen{ID: 99, Bus: 99, InService: true, MaxMW: 200, C1: 900})
		r.Lines = append(r.Lines, grid.Branch{ID: 99, From: 7, To: 99, InService: true, MWPerRad: 800, LimitMW: ratingMW})
		file := enrolled(t, r, EnrolOptions{PoolName: f.Name})
		return pooltest.ErrorOf(pass(t, p, 1, Proposal{Enrolments: []string{file}, Settings: withDeadline(60_000), Checks: checks}, Checks{}))
	}
	pooltest.WantError(t, admit(grid.Market{}, 4, Checks{}), "overloads its branch 99 by 6.000 MW")
	pooltest.Expect(t, "a line that is just full", admit(grid.Market{}, 10, Checks{}), "")
	pooltest.Expect(t, "penalty prices", admit(grid.DefaultMarket(), 4, Checks{}), "")
	pooltest.Expect(t, "refusals that are accepted", admit(grid.Market{}, 4, Checks{AllowRefusals: true}), "")
}
