package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
)

// The false times fall in the second half of interval 4. This is R45.
func TestAFollowerTakesOverJustBeforeAFalseTimeThatItWasTold(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, "interval 4 (does not cover every region|took)") {
		return
	}
	s := paired(1, 4)
	s.Desks, s.Owed, s.Intervals = false, false, 4
	s.Faults = []Fault{
		{At: Moment{Interval: 1, Message: "Decision"}, Whom: Replicas(2), For: 5 * time.Second, What: startsWithClockOff(225 * time.Second)},
		{At: Moment{Interval: 2, Message: "Decision"}, Whom: Replicas(3), For: 5 * time.Second, What: startsWithClockOff(165 * time.Second)},
		{At: Moment{Interval: 3, Message: "Decision"}, Whom: Agents(0), What: unfed},
	}
	play(t, s, coversAllWithin(5*time.Second), movesAtMost(1))
}
