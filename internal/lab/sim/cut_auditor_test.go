package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
)

// Its requests are lost, and so are its first reminders.
func TestAnAuditorThatIsCutOffForLessThanThePatienceIsCovered(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for regions, absent := range map[int][]int{7: {0}, 40: {0, 3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33}} {
			for _, away := range longtest.Choose([]time.Duration{2000}, []time.Duration{1100, 2000, 3000, 4000}) {
				s := inRing(replicas, Fault{At: Moment{Interval: 2}, Whom: Agents(absent...), What: Cut(Both)},
					Fault{At: Moment{Interval: 2, Message: "AuditRequest"}, Whom: Sender, For: away * time.Millisecond, What: Cut(Both)})
				s.Regions, s.Data = regions, meshed(regions)
				play(t, s, onlyAbsent(2, absent...))
			}
		}
	})
}
