package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// Capacitors that all but cancel give a line such a share.
func TestANoteOnASheetThatIsOutOfRangeIsGarbageEveryTime(t *testing.T) {
	p := pooltest.NewSecure()
	run := p.Open()
	run.Topologies[0].Sheet()[0].Self = 1e9
	for range 2 {
		pooltest.WantError(t, pooltest.ErrorOf(run.Reports[0].Whole(p.Pool.Current(), run.Topologies[0])), "out of range")
	}
}
