package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// The first region is down for interval 3, in which an amendment brings in penalty prices. That lets its stand-in lapse.
func TestARampWindowDoesNotWidenAfterItsRegionWasUndispatched(t *testing.T) {
	if openbug.Expect(t, `went from 5 MW to \d\d+`) {
		return
	}
	s := climbing(3, nil,
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Agents(0), What: Crash(Killed, KeptDisk)},
		Fault{At: Moment{Interval: 3, Message: "Report"}, Whom: Leader, What: NewMarket(grid.Market{RampMinutes: 5, Penalties: usualPenalties})})
	s.Prompt = true
	r := play(t, s, covered(1, 2, 0, 4))
	fromMW, toMW := r.Intervals[2].Outcome.Parts[0].Outputs.Gens[0].MW, r.Intervals[4].Outcome.Parts[0].Outputs.Gens[0].MW
	if toMW > fromMW+5.01 {
		t.Errorf("a generator that gains 5 MW an interval went from %.0f MW to %.0f MW", fromMW, toMW)
	}
}
