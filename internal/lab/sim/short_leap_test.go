package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
)

// playLateAfterALeap has one agent's clock leap, and a later interval begin its rounds with 8 s left.
func playLateAfterALeap(t *testing.T, by time.Duration) {
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	p.unjudged = true
	p.agents[1].skew = by
	p.untilDeadline(2)
	for _, n := range p.replicas {
		p.after(12*time.Second, Pause.begin(p.world, n))
	}
	p.reach(3, p.replicas...)
	if o := p.outcomeAt(p.replicas[0], 3); !o.Saved() {
		t.Error("the interval is refused")
	} else if absent := o.Head.Absent; len(absent) > 0 {
		t.Errorf("regions %v are absent", absent)
	}
}

func TestAnIntervalThatNeedsItsLastSecondsCoversEveryRegion(t *testing.T) {
	t.Parallel()
	needsBids(t)
	playLateAfterALeap(t, 0)
}

func TestAnAgentWhoseClockLeapsNineSecondsStaysInAnIntervalThatNeedsThem(t *testing.T) {
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `regions \[2\] are absent`) {
		return
	}
	playLateAfterALeap(t, 9*time.Second)
}
