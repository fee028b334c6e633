package admin

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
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
