package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The readers' copies are large, and their lines the slowest that may be. So the leader sends a second, beside the witness's or in its place.
func TestALargeCopyThatIsLeftToAWitnessMakesNobodyLate(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, faults := range map[string][]Fault{
		"it is sent":     nil,
		"it is withheld": {{At: Moment{Interval: 2}, Whom: Next(2), What: Shirkers[0]}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, left := withLongBriefs(3, 200, append(faults, from2(1, Throttle(limits.SlowestLinkBytesPerS)))...), 0
			s.Tap = func(from, to pool.Party, frame []byte) {
				m, _ := message.Decode(frame, from.Role, to.Role)
				if short, ok := m.(*message.ShortRound); ok && short.Header.Interval == 2 && to == pool.Replica(3) && short.Agents.Has(1) {
					left++
				}
			}
			play(t, s, allSaved, sparesTheHonest)
			if left == 0 {
				t.Error("the copy was not left to that witness")
			}
		})
	}
}
