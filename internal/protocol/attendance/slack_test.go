package attendance

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
)

var twelve = pooltest.New(12, 2).Pool.Current()

// openedApart returns a register in which twelve agents have opened the interval, each so long after the last.
func openedApart(gap time.Duration) *bench {
	b := &bench{Register: New(twelve, nil, 0)}
	for index := range twelve.Agents {
		b.wait(gap).Reported(index, 0, true, b.now)
	}
	return b
}

// round has all but one agent answer a step, each so long after the last.
func (b *bench) round(gap func(rank int) time.Duration) {
	var answers AnswerSet
	for rank := range len(b.agents) - 1 {
		index := (slow + 1 + rank) % len(b.agents)
		b.wait(gap(rank)).Answer(&answers, index, b.now)
		b.Heard(index, b.now)
	}
}

func apart(gap time.Duration) func(int) time.Duration { return func(int) time.Duration { return gap } }

func TestTheLastAnswersOfASlowPoolCostNothingAndDrawNoHelp(t *testing.T) {
	b := openedApart(0)
	b.round(apart(150 * time.Millisecond))
	b.Owe(slow, 1, b.now)
	if b.wait(1500 * time.Millisecond); b.NeedsHelp(slow) || b.agents[slow].late > 0 {
		t.Errorf("with a slack of %v, the agent is helped or charged", b.Slack())
	}
}

func TestAThirdOfTheAgentsCannotMakeSlack(t *testing.T) {
	b := openedApart(0)
	b.round(func(rank int) time.Duration {
		if rank == 1 || rank >= 7 { // one is early, and four are late
			return time.Second
		}
		return 0
	})
	if b.Slack() > 0 {
		t.Errorf("the slack is %v", b.Slack())
	}
}

func TestTheSlowestPoolWaitsOnlyOnePatienceMore(t *testing.T) {
	b := openedApart(0)
	b.round(apart(time.Second))
	b.Owe(slow, 1, b.now)
	for end := b.now + 2*timing.Patience + limits.Tick; b.now < end; {
		b.wait(limits.Tick).Heard(slow, b.now)
	}
	if !b.out("has not answered") {
		t.Error("an agent that only sends heartbeats is still in")
	}
}

func TestSlackThatALeaderMayHaveMadeEndsWithItsTurn(t *testing.T) {
	for gap, kept := range map[time.Duration]bool{0: false, 150 * time.Millisecond: true} {
		b := openedApart(gap)
		b.round(apart(150 * time.Millisecond))
		b.Owe(slow, 1, b.now)
		b.EndTurn(b.now)
		if b.wait(time.Second); (b.Slack() > 0) != kept || b.NeedsHelp(slow) == kept {
			t.Errorf("the openings came %v apart, and the next turn has a slack of %v", gap, b.Slack())
		}
	}
}

func TestAStepThatOutlastsItsTurnMakesNoSlackInTheNext(t *testing.T) {
	b := openedApart(0)
	b.round(func(rank int) time.Duration {
		if rank == 3 {
			b.wait(2 * time.Second).EndTurn(b.now)
		}
		return 0
	})
	if b.Slack() > 0 {
		t.Errorf("the slack is %v", b.Slack())
	}
}

// pass lets time go by, in which all but one are heard.
func (b *bench) pass(d time.Duration) {
	for end := b.now + d; b.now < end; b.wait(limits.Tick) {
		for index := range slow {
			b.Heard(index, b.now)
		}
	}
}

func TestARegionThatWasSilentBeforeItOwedAReportIsMissingAfterHalfThePatience(t *testing.T) {
	b := opened(4)
	b.agents[slow].largeBytes = 1 << 20
	b.pass(1900 * time.Millisecond)
	var answers AnswerSet
	for index := range slow {
		b.Answer(&answers, index, b.now)
	}
	b.Owe(slow, 1, b.now)
	awaited := func() bool { return b.InTransit(&answers, func(index int) bool { return index == slow }, b.now) }
	if b.MayBeMissing(slow, b.now) || !awaited() {
		t.Error("it may only have restarted")
	}
	if b.pass(200 * time.Millisecond); !b.MayBeMissing(slow, b.now) || b.Missing(slow, b.now) {
		t.Error("a witness must agree before the leader asks")
	}
	if b.pass(400 * time.Millisecond); !b.Missing(slow, b.now) || awaited() {
		t.Error("the rounds still wait for its report")
	}
	if b.pass(2400 * time.Millisecond); b.out("") {
		t.Error("it has not had the whole patience")
	}
}

func TestAReportThatIsPassedOnLateDoesNotRenewThePatience(t *testing.T) {
	for _, heardSince := range []bool{true, false} {
		b := opened(4)
		if b.pass(100 * time.Millisecond); heardSince {
			b.Heard(slow, b.now)
		}
		b.pass(2 * time.Second)
		b.PassedOn(slow, 1, 50*time.Millisecond, b.now)
		if b.pass(3100 * time.Millisecond); b.out("silent") != heardSince {
			t.Errorf("it has been heard since the round began: %t, and is left out: %t", heardSince, !heardSince)
		}
	}
}

func TestARegionIsMissingOnlyWhileItIsSilentOwesAReportAndThePoolDoesNotHurry(t *testing.T) {
	b := opened(4)
	b.timing.AllowedDelay = 3500 * time.Millisecond // as a very large region's is
	if b.pass(3 * time.Second); b.MayBeMissing(slow, b.now) {
		t.Error("it owes nothing")
	}
	b.Heard(slow, b.now)
	b.Owe(slow, 1, b.now)
	if b.pass(2700 * time.Millisecond); b.MayBeMissing(slow, b.now) {
		t.Error("its answer is within the allowed delay")
	}
	if b.pass(400 * time.Millisecond); !b.MayBeMissing(slow, b.now) || b.Missing(slow, b.now) {
		t.Error("a witness must agree before the leader asks")
	}
	if b.pass(500 * time.Millisecond); !b.Missing(slow, b.now) {
		t.Error("it is silent and late")
	}
	if b.hurried = true; b.MayBeMissing(slow, b.now) {
		t.Error("the pool hurries")
	}
	b.hurried = false
	if b.Heard(slow, b.now); b.MayBeMissing(slow, b.now) {
		t.Error("it has spoken")
	}
}

func TestAnAgentThatSaysItLacksTheSkeletonGainsOnlyTheTimeOfItsCopies(t *testing.T) {
	for spent, excused := range map[bool]time.Duration{false: time.Duration(len(twelve.Replicas)) * time.Second, true: 0} {
		b := openedApart(0)
		b.Owe(slow, 1, b.now)
		began := b.now
		for !b.out("has not answered") && b.now-began < time.Minute {
			if spent {
				b.age, b.agents[slow].carried = timing.Hurry, timing.Patience
			}
			b.ExcuseSurvey(slow, limits.SlowestLinkBytesPerS)
			b.wait(limits.Tick).Heard(slow, b.now)
		}
		if took := b.now - began; (took - timing.Patience - excused).Abs() > 2*limits.Tick {
			t.Errorf("its time for bytes is spent: %t, and the agent is left out after %v", spent, took)
		}
	}
}

// The central solve is put off by that time, which is safe only if an allowance has paid for it.
func TestExcusedTimeDoesNotCountAsHeldUp(t *testing.T) {
	b := openedApart(0)
	b.Owe(slow, 1, b.now)
	b.wait(timing.AllowedDelay + 4*limits.Tick)
	before := b.TimeHeldUp()
	for range 80 {
		b.ExcuseSurvey(slow, limits.SlowestLinkBytesPerS)
		b.wait(limits.Tick).Heard(slow, b.now)
	}
	if before == 0 || b.TimeHeldUp() != before {
		t.Errorf("the pool was held up for %v before the excuse, and for %v after it", before, b.TimeHeldUp())
	}
}
