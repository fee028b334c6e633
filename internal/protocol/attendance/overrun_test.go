package attendance

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
)

var (
	tenAgents   = pooltest.New(10, 2).Pool.Current()
	timingOfTen = limits.TimingOf(tenAgents)
)

// openedByTen returns a register in which ten agents have opened the interval.
func openedByTen() *bench {
	b := &bench{Register: New(tenAgents, nil, 0)}
	for i := range tenAgents.Agents {
		b.Reported(i, 0, true, 0)
	}
	return b
}

// beat lets time pass until some age, while every agent sends its heartbeats.
func (b *bench) beat(age time.Duration) *bench {
	for b.now < age {
		for i := range b.agents {
			b.Heard(i, b.now)
		}
		b.wait(limits.Tick)
	}
	return b
}

func TestTheLastWaitCutsThePatienceOnlyBeyondTheSum(t *testing.T) {
	last := timingOfTen.LastWait()
	for _, c := range []struct {
		name       string
		others     int // that have started over
		from, late time.Duration
		out        bool
	}{
		{"two others", 2, last, 2 * time.Second, true},
		{"one other", 1, last, 3 * time.Second, false},
		{"time is left", 2, last - 4*time.Second, 3 * time.Second, false},
		{"merely slow", 3, last, timingOfTen.AllowedDelay + limits.Tardy*3/4, false},
	} {
		b := openedByTen()
		for i := range c.others {
			b.Reported(i, 0, true, 0)
		}
		b.beat(c.from).OweSeal(slow, 1, true, b.now)
		if b.beat(b.now + c.late); b.out("seal") != c.out || b.Agrees(slow) != c.out {
			t.Errorf("%s: left out: %v; a witness agrees: %v", c.name, b.out(""), b.Agrees(slow))
		}
	}
}

func TestAnAgentThatRestartsInTheHurryIsGivenTimeToRejoinOnce(t *testing.T) {
	b := openedByTen().beat(timingOfTen.Hurry + time.Second)
	due := b.now + timingOfTen.Patience + timingOfTen.Rejoining()
	b.OweSeal(slow, 1, true, b.now)
	for range 2 {
		b.beat(b.now+time.Second).Starting(slow, b.now)
	}
	if b.beat(due - limits.Retry).out("") {
		t.Error("it has had no time to rejoin")
	}
	if !b.beat(due + limits.Retry).out("seal") {
		t.Error("it has had more time than the sum holds")
	}
}

// Otherwise a slow region would make the third, beside the hostile party and the fault that the sum holds.
func TestARegionThatTrailsQuickRoundsHasNotHeldTheIntervalUp(t *testing.T) {
	b := openedByTen()
	b.Reported(0, 0, true, 0)
	b.Reported(1, 0, true, 0)
	for round := uint64(1); b.now < 2*limits.SlowRegion-limits.RoundTime; round++ {
		b.Owe(slow, round, b.now)
		b.beat(b.now + limits.RoundTime)
	}
	if b.overrun() {
		t.Error("it counts, although the rounds ran on without it")
	}
}
