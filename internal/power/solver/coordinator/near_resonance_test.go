package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestALongPriceIsRightToTheCent(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the fall in price is`) {
		return
	}
	data := besideATuner()
	capacitor := &data[0].Lines[0]
	capacitor.ShiftMW = 2000
	lmp := newTestPool().playUnjudged(t, data).dispatch.LMP
	wantNear(t, "the fall in price", lmp[1]-lmp[2], exactFall(capacitor.MWPerRad), 0.01)
}

// The loop does not cancel exactly at either reactance, so the outage leaves a power flow.
func TestAnOutageThatMagnifiesOverAHundredThousandTimesIsGuardedAgainst(t *testing.T) {
	t.Parallel()
	shedMW := func(capacitorPU float64) float64 {
		return newTestPool().solve(t, nearlySingular(capacitorPU, 0)).dispatch.Shortage[3]
	}
	wantNear(t, "the load that is shed for that outage's sake", shedMW(-0.171274), shedMW(-0.1712736), 0.1)
}
