package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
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
