package attendance

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

func TestAnAgentWhoseClockRulesTheIntervalOutHasThePatienceAndIsToldWhy(t *testing.T) {
	opening, deadline := roster.Settings.Opening(1), roster.Settings.Deadline()
	for shows, ruledOut := range map[time.Time]bool{
		opening: false, opening.Add(-timing.Patience): false, opening.Add(deadline / 2): false,
		opening.Add(-3 * timing.Patience): true, opening.Add(deadline): true, time.UnixMilli(0): true, time.UnixMilli(math.MaxInt64): true,
	} {
		b := opened(3)
		b.Clock(slow, 1, shows, b.now)
		if b.wait(timing.Patience-limits.Tick).out("") || !b.wait(limits.Tick).out("") {
			t.Errorf("with its clock at %v, it does not have exactly the patience", shows)
		}
		if b.out("its own clock") != ruledOut {
			t.Errorf("with its clock at %v, blaming that is not %v", shows, ruledOut)
		}
	}
}

func TestAReportOverrulesWhatAnAgentSaidOfItsClock(t *testing.T) {
	b := opened(3)
	b.Clock(slow, 1, time.UnixMilli(0), b.now)
	b.Reported(slow, 0, true, b.now)
	if b.wait(timing.Patience-time.Second).Heard(slow, b.now); b.wait(2 * time.Second).out("") {
		t.Error("the region is out, though its clock was put right in time")
	}
}
