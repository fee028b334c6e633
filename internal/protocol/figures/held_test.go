package figures_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAWitnessPassesNoMalformedFiguresOfAHeldRegion(t *testing.T) {
	p := pooltest.NewSecure()
	last := p.Open().Save().Head
	r, run := p.Pool.Current(), p.Open(3)
	final := run.Finish().Final()
	_, m := run.Inputs()
	q := dispatch.RequestOf(r, final.Header.Digest(), 3)
	held := []dispatch.Held{*run.AuditReply(final, q).Held}

	m.StandIns[0] = pooltest.Copy(m.StandIns[0])
	m.StandIns[0].BusMW = nil
	pooltest.WantError(t, figures.CheckResults(final, m, run.Last), "not from the same round")
	pooltest.WantError(t, pooltest.ErrorOf(figures.CheckGrades(final.Draft, r, nil, pool.Hash{}, m)), "needs one sane injection")

	_, m = run.Inputs()
	final.Draft.Boundaries[2].Angles = []float64{1e30, 1e30}
	pooltest.WantError(t, figures.CheckDraft(final.Draft, p.Pool, r, last, held, m), "at region 3: "+final.Draft.Boundaries[2].Validate().Error())
}
