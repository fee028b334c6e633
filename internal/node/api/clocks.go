package api

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// WrongClocks lists the parties whose clocks are far from the pool's, each with its offset from that, and says how far
// off the worst of the rest is. The pool's clock is the median of all that a replica hears.
// Measured against its own, a wrong replica would blame everyone else.
func WrongClocks(s *replica.Snapshot) (wrong []replica.ClockOffset, restWithinMs int64) {
	const closeEnoughMs, furthestMs = 1000, 1 << 50
	clocks := append([]replica.ClockOffset{{Party: pool.Replica(s.Replica)}}, s.Clocks...)
	var aheadMs []int64
	for _, c := range clocks {
		aheadMs = append(aheadMs, min(max(c.AheadMs, -furthestMs), furthestMs)) // a liar's figure must not overflow
	}
	medianMs := slices.Sorted(slices.Values(aheadMs))[len(aheadMs)/2]
	wrong = []replica.ClockOffset{}
	for i, c := range clocks {
		c.AheadMs = aheadMs[i] - medianMs
		if offMs := max(c.AheadMs, -c.AheadMs); offMs < closeEnoughMs {
			restWithinMs = max(restWithinMs, offMs)
		} else if c.Party.ID != 0 { // a mirror may not know which replica it hears
			wrong = append(wrong, c)
		}
	}
	return wrong, restWithinMs
}
