package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// Line 5 is at its price cap after an outage with a factor of 90,000, which makes prices of 10⁸.
func TestALineAtItsCapAfterAMagnifiedOutageIsPricedToTheCent(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p := newTestPool().centrally()
	for _, absent := range []map[int]bool{nil, {1: true}, {2: true}, {1: true, 2: true}} {
		data := besideARow(90_000, true)
		data[1].Lines[1].EmergencyMW, p.absent = 50, absent
		p.wantEveryPairPriced(t, data)
	}
}
