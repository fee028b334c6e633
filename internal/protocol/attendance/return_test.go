package attendance

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

func TestARegionThatTalksButDoesNotAnswerIsNotTakenBack(t *testing.T) {
	b := opened(4)
	b.Owe(slow, 1, 0)
	for range 8 {
		b.wait(time.Second).Heard(slow, b.now)
	}
	if !b.out("round 1") || len(b.Changes()) != 1 || b.NeedsHelp(slow) {
		t.Error("it gets a second patience, or is still sent rounds")
	}
}

func TestOnlyARegionThatHasBeenHeardSinceIsRecalled(t *testing.T) {
	b := opened(3).wait(timing.Patience)
	b.Heard(0, b.now)
	if b.Recall(b.now); !b.out("") || len(b.Changes()) != 1 {
		t.Error("the leader would wait again for a region that is still silent")
	}
}

func TestARegionThatIsTakenBackOwesNothingForItsAbsence(t *testing.T) {
	b := opened(4)
	b.Owe(slow, 1, 0)
	if b.wait(timing.Patience).Heard(slow, b.now); b.wait(2 * timing.Patience).out("") {
		t.Error("it is left out again, though it was asked nothing")
	}
}

func TestARegionThatWasNotGoneGetsItsFullPatienceInTheNextInterval(t *testing.T) {
	for name, before := range map[string]*bench{"was in": opened(4).wait(timing.Patience * 3 / 4), "has been heard": opened(3).wait(timing.Patience)} {
		if name == "has been heard" {
			before.Fault(slow, "it lied", before.now)
			before.Heard(slow, before.now)
		}
		b := &bench{New(roster, before.Register, before.now), before.now}
		for i := range 3 {
			b.Reported(i, 0, true, b.now)
		}
		if b.wait(2 * timing.GoneWait()).out("") {
			t.Errorf("one that %s is left out at once", name)
		}
	}
}

func TestARegionIsNotGoneBecauseTheReplicaHeardNobody(t *testing.T) {
	before := New(roster, nil, 0)
	now := 2 * timing.Patience
	before.Tick(now, 0)
	b := &bench{New(roster, before, now), now}
	for i := range 3 {
		b.Heard(i, b.now)
		b.Reported(i, 0, true, b.now)
	}
	if b.wait(2 * timing.GoneWait()).out("") {
		t.Error("it is left out at once")
	}
}

func TestRestartsAreLimitedFurtherOnlyNearTheDeadline(t *testing.T) {
	for _, c := range []struct {
		age      time.Duration
		restarts int
		out      bool
	}{{0, 3, false}, {timing.Hurry + time.Second, 1, false}, {timing.Hurry + time.Second, 2, true}} {
		b := opened(4).wait(c.age)
		for range c.restarts {
			b.Reported(slow, 0, true, b.now)
		}
		if b.out("") != c.out {
			t.Errorf("%+v", c)
		}
	}
}

func TestASealThatIsPaidIsNoLongerOwedAndOneThatIsNotKeepsItsAge(t *testing.T) {
	for _, paid := range []bool{true, false} {
		b := opened(4)
		b.OweSeal(slow, 1, true, 0)
		for b.now < timing.Patience {
			b.wait(limits.Heartbeat).OweSeal(slow, 1, !paid, b.now)
		}
		if b.out("seal") == paid {
			t.Errorf("paid: %t", paid)
		}
	}
}

func TestAnswersThatARestartOrADeclineRepeatsGetNoAllowedDelay(t *testing.T) {
	for name, setBack := range map[string]func(*bench){
		"restart": func(b *bench) { b.Reported(slow, 0, true, b.now) },
		"decline": func(b *bench) { b.Declined(slow) },
	} {
		b := opened(4)
		setBack(b)
		if b.Owe(slow, 1, b.now); !b.hearing(timing.Allowance() + timing.AllowedDelay/2).out("round 1") {
			t.Errorf("a %s has bought the agent time", name)
		}
	}
}

func TestAnAgentThatComesBackGetsNoNewAllowance(t *testing.T) {
	b := opened(4)
	b.Owe(slow, 1, 0)
	b.hearing(timing.Patience).Heard(slow, b.now)
	if b.Owe(slow, 2, b.now); b.out("") || !b.hearing(2*timing.AllowedDelay).out("round 2") {
		t.Error("it must be taken back, with little more than its allowed delay")
	}
}

func TestAnAgentPaysForOneDelayOnlyOnceWhileTheRoundsRunOn(t *testing.T) {
	const behind = 12 // rounds, which is a little more than the allowed delay
	b := opened(4)
	for round := uint64(1); round <= 200; round++ {
		b.Owe(slow, round, b.now)
		b.hearing(limits.RoundTime)
		if round >= behind {
			b.Reported(slow, round-behind+1, false, b.now)
		}
	}
	if b.Agrees(slow) {
		t.Error("a region that holds nobody up may be left out")
	}
}

func TestLongBriefsEarnBoundedTimeAndOnePatienceOnceThePoolHurries(t *testing.T) {
	const bytes = 100 * limits.SlowestLinkBytesPerS
	owe := func(b *bench, round uint64) *bench {
		b.OweSeal(slow, round, true, b.now)
		b.Briefed(slow, bytes)
		return b
	}
	b := owe(opened(4), 1)
	if b.wait(timing.LinesWait()).MaySendBrief(slow, bytes, 1, b.now) || b.Agrees(slow) {
		t.Error("the agent's time runs while its brief is on the way")
	}
	if !owe(b, 2).wait(limits.Heartbeat).MaySendBrief(slow, bytes, 1, 0) || !b.wait(timing.Patience).out("seal") {
		t.Error("it is charged for a copy that was not sent, or a second dispatch has earned it more time")
	}
	for _, age := range []time.Duration{timing.Hurry - time.Second, timing.Hurry + time.Second} {
		b = owe(opened(4).wait(age.Round(limits.Tick)), 1)
		if b.wait(max(timing.Hurry-b.now, 0)+2*timing.Patience-limits.Tick).out("") || !b.wait(limits.Tick).out("seal") {
			t.Errorf("a brief that is sent after %v must earn one patience beyond the hurry, and no more", age)
		}
	}
}

func TestLongAuditsEarnOnePatienceInAnIntervalEvenOnceItHurries(t *testing.T) {
	b := opened(4).hearing(timing.Hurry + time.Second)
	long := timing.Objection + timing.Patience*3/5
	for i, c := range []struct {
		round       uint64
		needs, want time.Duration
	}{
		{1, limits.LongGrace, limits.LongGrace},
		{2, long, long},
		{2, long, long},
		{3, long, timing.Objection + timing.Patience*2/5},
		{4, long, timing.Objection},
	} {
		if got := b.Auditing(slow, c.round, c.needs); got != c.want {
			t.Errorf("call %d gives %v, want %v", i+1, got, c.want)
		}
	}
}

func TestAnAgentThatHasJustStartedHasItsTimeAfreshOnceAndNotInTheHurry(t *testing.T) {
	const most = 3 * time.Second
	starts := func(b *bench, round uint64) *bench {
		b.Owe(slow, round, b.now)
		b.wait(most).Starting(slow, b.now)
		return b
	}
	b := starts(opened(4), 1)
	if b.TimeHeldUp() != 0 {
		t.Error("time that was given back still puts off the central solve")
	}
	if b.wait(most).Agrees(slow) {
		t.Error("the time that it was down is held against it")
	}
	if b.Starting(slow, b.now); !b.wait(most).out("round 1") {
		t.Error("it has had its time afresh twice")
	}
	if !starts(opened(4).wait(timing.Hurry), 1).wait(timing.Patience + timing.Rejoining() - most + limits.Retry).out("round 1") {
		t.Error("it has had its time afresh although the pool hurries")
	}
}
