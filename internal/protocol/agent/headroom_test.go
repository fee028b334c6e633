package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAnAgentStatesItsHeadroomUnlessThatIsPrivate(t *testing.T) {
	for _, private := range []bool{false, true} {
		b := startedIn(t, pooltest.New(4, 2))
		b.cfg.PrivateHeadroom = private
		b.admit()
		b.open()
		b.close()
		result, wantMW := b.interval.candidates[0].result, 0.0
		for i, g := range b.interval.inputs.Gens {
			wantMW += g.MaxMW - result.Outputs.Gens[i].MW
		}
		if wantMW < 1 {
			t.Fatal("the region has no headroom to state")
		}
		if private {
			wantMW = 0
		}
		if result.HeadroomMW != uint64(wantMW) {
			t.Errorf("it states %d MW in place of %g", result.HeadroomMW, wantMW)
		}
	}
}

// Readers add up the regions' figures, and one of 9 × 10¹⁵ would leave nothing of the others'.
func TestNoRegionStatesMoreHeadroomThanAnHonestAgentCould(t *testing.T) {
	p := pooltest.New(4, 2)
	b := startedIn(t, p)
	b.admit()
	b.open()
	b.close()
	rep := *b.interval.report
	for mw, allowed := range map[uint64]bool{1e6: true, 1e6 + 1: false, 1<<53 - 1: false} {
		rep.Result.HeadroomMW = mw
		o := p.SaveAltered(func(parts []dispatch.Part) { parts[0].HeadroomMW = mw })
		if inReport, inDispatch := bounds.Check(p.Pool, &rep), o.Verify(p.Pool); (inReport == nil) != allowed || (inDispatch == nil) != allowed {
			t.Errorf("%d MW: in a report, %v; in a dispatch, %v", mw, inReport, inDispatch)
		}
	}
}
