package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAReportThatBreaksItsRegionsPledgeIsGarbage(t *testing.T) {
	p := pooltest.NewOn(pooltest.Compensated(-0.2), grid.DefaultMarket())
	run := p.Open()
	e := run.Finish().Equivalents[0]
	rep, topology, free := run.Reports[0], run.Topologies[0], p.Pool.Current()
	disclosed := pooltest.Changed(rep, func(rep *signed.Report) {
		rep.Values.Disclosure = &model.Disclosure{Region: *p.Regions[0].Clone()}
	})
	p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Pledge = new(pool.Pledge) })
	for _, c := range []struct {
		roster *pool.Roster
		want   error
	}{{free, nil}, {p.Pool.Newest(), pool.ErrOvercompensated}, {p.Pool.Newest(), pool.ErrOvercompensated}} {
		_, byLines := rep.Whole(c.roster, topology)
		if byLinks := rep.Fits(c.roster, e); byLinks != c.want || byLines != c.want {
			t.Errorf("by its links: %v; by its lines: %v; want %v", byLinks, byLines, c.want)
		}
	}

	calm := pooltest.NewOn(pooltest.Compensated(-0.05), grid.DefaultMarket()).Open().Finish().Equivalents[0]
	disclosed.Equivalent = calm.Digest()
	if err := disclosed.Fits(p.Pool.Newest(), calm); err != pool.ErrOvercompensated {
		t.Errorf("by its disclosure: %v", err)
	}
}
