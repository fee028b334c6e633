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
	p.Upgrade()
	p.EnrolStandIn(1)
	p.EnrolStandIn(3)
	pooltest.WantError(t, pooltest.ErrorOf(pass(t, p, 1, securing(Checks{}), allowed)), "regions [2 4] have not enrolled")
	pooltest.WantError(t, pooltest.ErrorOf(pass(t, p, 1, securing(allowed), Checks{})), "no consent: these contingencies")
	must(pass(t, p.Fork(), 1, securing(allowed), allowed))
	p.EnrolStandIn(2)
	p.EnrolStandIn(4)
	must(pass(t, p, 1, securing(Checks{}), Checks{}))
}
