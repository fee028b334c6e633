package attendance

import (
	"testing"
	"time"
)

func TestAnAgentIsNotChargedWhileTheOthersKeepItsClaimWaiting(t *testing.T) {
	b := opened(3)
	b.Claiming(slow, 7)
	if b.withHeartbeats(2 * timing.Patience); b.Agrees(slow) {
		t.Fatal("it has paid for the others")
	}
	b.Claiming(slow, 0)
	if b.withHeartbeats(timing.Patience / 2); b.Agrees(slow) || !b.withHeartbeats(timing.Patience).out("has not opened") {
		t.Error("it does not then have just its own time")
	}
}

func TestAnAgentThatKeepsClaimingGainsOnlyOneWait(t *testing.T) {
	b := opened(3)
	for run := uint64(1); b.now < timing.Patience+2*time.Second; run++ {
		b.Claiming(slow, run)
		b.withHeartbeats(time.Second)
	}
	if !b.out("has not opened") {
		t.Error("it is still waited for")
	}
}

func TestAClaimBuysNoneOfTheReserve(t *testing.T) {
	b := opened(3)
	b.Claiming(slow, 7)
	if !b.withHeartbeats(timing.Hurry+timing.Patience+time.Second).out("has not opened") || b.TimeHeldUp() > timing.Patience {
		t.Error("it has held the interval up for", b.TimeHeldUp())
	}
}

// withHeartbeats is hearing, with the agent in trouble heard too.
func (b *bench) withHeartbeats(d time.Duration) *bench {
	for end := b.now + d; b.now < end; {
		b.hearing(100*time.Millisecond).Heard(slow, b.now)
	}
	return b
}
