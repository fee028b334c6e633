package attendance

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
)

var (
	roster = pooltest.New(4, 2).Pool.Current()
	timing = limits.TimingOf(roster)
)

// The agent at this index is the one in trouble. The other three are a quorum.
const slow = 3

// A bench is a register with a clock, which starts as the interval opens.
type bench struct {
	*Register
	now time.Duration
}

// opened returns a register in which the first so many agents have opened the interval.
func opened(agents int) *bench {
	b := &bench{Register: New(roster, nil, 0)}
	for i := range agents {
		b.Reported(i, 0, true, 0)
	}
	return b
}

func (b *bench) wait(d time.Duration) *bench {
	for end := b.now + d; b.now < end; {
		b.now += 25 * time.Millisecond
		b.Tick(b.now, b.now)
	}
	return b
}

func (b *bench) out(words string) bool {
	out, reason := b.Out(slow)
	return out && strings.Contains(reason, words)
}

// answer has the agent answer a round so long after the quorum.
func (b *bench) answer(round uint64, after time.Duration) {
	b.Owe(slow, round, b.now)
	b.wait(after).Reported(slow, round, false, b.now)
}

func TestNobodyIsLateUntilAQuorumHasAnswered(t *testing.T) {
	if b := opened(2).wait(30 * time.Second); b.out("") || b.Agrees(slow) {
		t.Error("a slow network made a region absent")
	}
}

func TestAWitnessAgreesBeforeTheLeaderAsksAndDoesNotTakeItBack(t *testing.T) {
	b := opened(3)
	if b.wait(3500 * time.Millisecond); b.Agrees(slow) {
		t.Fatal("a machine that restarts has lost its place")
	}
	if b.wait(time.Second); !b.Agrees(slow) || b.out("") {
		t.Error("a witness must agree to the dispatch before the leader would issue it")
	}
	if b.wait(500 * time.Millisecond); !b.out("has not opened") {
		t.Error("the region is not left out after the patience")
	}
	if b.Reported(slow, 0, true, b.now); b.out("") || !b.Agrees(slow) {
		t.Error("the region must be taken back, and a dispatch already issued must still pass")
	}
}

func TestAnswersWithinTheAllowedDelayCostNothing(t *testing.T) {
	b := opened(4)
	for round := uint64(1); b.now < timing.Hurry-timing.AllowedDelay; round++ {
		b.answer(round, timing.AllowedDelay)
	}
	if b.Agrees(slow) {
		t.Error("a region on a slow link may be left out")
	}
}

func TestAnAgentThatIsAlwaysNearlyTooLateIsLeftOut(t *testing.T) {
	b := opened(4)
	for round := uint64(1); !b.out("not answered") && b.now < timing.Deadline; round++ {
		b.answer(round, timing.Patience*3/4)
	}
	if b.now > timing.Hurry+timing.Patience {
		t.Errorf("it held the interval up for %v", b.now)
	}
}

func TestAnOldAnswerDoesNotPayForALaterRound(t *testing.T) {
	b := opened(4)
	b.Owe(slow, 1, 0)
	b.Owe(slow, 2, 0)
	if b.Reported(slow, 1, false, 0); !b.wait(timing.Patience).out("round 2") {
		t.Error("the agent is still in")
	}
}

func TestHelpComesBeforeAStarvedAgentIsCharged(t *testing.T) {
	b := opened(4)
	if b.Owe(slow, 1, 0); b.NeedsHelp(slow) || !b.wait(timing.AllowedDelay/2).NeedsHelp(slow) {
		t.Error("a witness must send the round well within the allowed delay, but not at once")
	}
}

func TestARestartOrANewDispatchDoesNotRenewThePatience(t *testing.T) {
	b := opened(4)
	b.Owe(slow, 1, 0)
	b.wait(timing.Patience*3/4).Reported(slow, 0, true, b.now)
	if b.Owe(slow, 2, b.now); !b.wait(timing.Patience / 2).out("round 2") {
		t.Error("an agent can start its clock afresh by restarting")
	}
	b = opened(4)
	for round := range uint64(2) {
		b.OweSeal(slow, round+1, true, b.now)
		b.wait(timing.Patience * 3 / 4)
	}
	if !b.out("seal") {
		t.Error("an agent can withhold one seal after another")
	}
}

func TestAnAgentCannotStartOverForEver(t *testing.T) {
	b := opened(4)
	for incarnation := range uint64(limits.MaxIncarnations) {
		if b.AtFault(slow) {
			t.Fatalf("the agent is out after %d incarnations", incarnation)
		}
		b.Incarnated(slow, incarnation, b.now)
		b.Incarnated(slow, 0, b.now) // a replay is none
	}
	if !b.out("over") || !b.AtFault(slow) {
		t.Error("the agent is still in")
	}
}

func TestARegionCannotComeAndGoUntilTheDeadline(t *testing.T) {
	b := opened(3)
	b.wait(timing.Patience).Heard(slow, b.now)
	if b.out("") || !b.wait(timing.Patience).out("") {
		t.Fatal("a region must be taken back when it is heard, and left out again if it does not open")
	}
	if b.Heard(slow, b.now+1); !b.out("") || len(b.Changes()) != 3 {
		t.Error("it was taken back twice")
	}
	if b.Recall(b.now); b.out("") {
		t.Error("a leader that cannot do without the region cannot have it back")
	}
}

func TestARegionAtFaultStaysOut(t *testing.T) {
	b := opened(4)
	b.Fault(slow, "it lied", 0)
	b.wait(timing.Patience).Heard(slow, b.now)
	if b.Recall(b.now); !b.out("it lied") || !b.Agrees(slow) {
		t.Error("it is back")
	}
}

// reopened begins the next interval, which all but the slow agent open at once.
func (b *bench) reopened() *bench {
	b.Register = New(roster, b.Register, b.now)
	for i := range 3 {
		b.Reported(i, 0, true, b.now)
	}
	return b
}

// wantWait checks for how long the leader and a witness wait for the slow agent.
func (b *bench) wantWait(t *testing.T, wait time.Duration) {
	t.Helper()
	if b.hearing(wait*witnessPercent/100 - limits.Tick).Agrees(slow) {
		t.Errorf("a witness does not wait for its part of %v", wait)
	}
	if b.hearing(wait*(100-witnessPercent)/100).out("") || !b.Agrees(slow) || !b.hearing(limits.Tick).out("has not opened") {
		t.Errorf("the interval must wait for %v, and no longer", wait)
	}
}

func TestARegionThatStaysAwayIsWaitedForOnlyBriefly(t *testing.T) {
	b := opened(3).hearing(timing.Patience)
	for range 3 {
		b.reopened().wantWait(t, 1500*time.Millisecond)
	}
}

func TestAnyWordGivesARegionThatWasAwayTheWholePatience(t *testing.T) {
	b := opened(3).hearing(timing.Patience)
	b.Register = New(roster, b.Register, b.now)
	b.Heard(slow, b.now)
	b.hearing(2 * timing.Patience)
	for i := range 3 {
		b.Reported(i, 0, true, b.now)
	}
	b.wantWait(t, timing.Patience)
}

func TestARegionThatTookPartHasTheWholePatienceHoweverLongItHasBeenSilent(t *testing.T) {
	b := opened(4)
	b.now += time.Minute
	b.reopened().wantWait(t, timing.Patience)
}

func TestARegionThatWasLeftOutWhileItSpokeIsNotAway(t *testing.T) {
	b := opened(4)
	b.Fault(slow, "it lied", 0)
	b.Register = New(roster, b.Register, b.now)
	b.hearing(2 * timing.Patience)
	for i := range 3 {
		b.Reported(i, 0, true, b.now)
	}
	b.wantWait(t, timing.Patience)
}

func TestARollWaitsForTheLastAgentOnlyWhileItKeepsUp(t *testing.T) {
	b := opened(4)
	// waited is how long a roll stays open after the quorum.
	waited := func(l *AnswerSet) time.Duration {
		for i := range 3 {
			if b.Close(l, func(int) bool { return true }, b.now+time.Hour) {
				t.Fatal("a roll closed without a quorum")
			}
			b.Answer(l, i, b.now)
			b.Answer(l, i, b.now)
		}
		start := b.now
		for !b.Close(l, func(int) bool { return true }, b.now) {
			b.now += time.Millisecond
		}
		return b.now - start
	}
	// Each time the agent falls behind, is not waited for, and then catches up.
	for _, want := range []time.Duration{limits.LongGrace, limits.LongGrace, limits.ShortGrace} {
		var second AnswerSet
		if first, next := waited(new(AnswerSet)), waited(&second); first != want || next != 0 {
			t.Errorf("two rolls waited %v and %v, want %v and 0", first, next, want)
		}
		b.Answer(&second, slow, b.now)
	}
}

func TestAnAgentThatOpensAfterTheGraceGetsNoSecondOne(t *testing.T) {
	for late, want := range map[time.Duration]bool{limits.LongGrace / 2: true, 2 * limits.LongGrace: false} {
		b, roll := opened(3).wait(late), new(AnswerSet)
		b.Reported(slow, 0, true, b.now)
		for i := range 3 {
			b.Answer(roll, i, b.now)
		}
		if b.InGrace(roll, slow) != want {
			t.Errorf("one that opened %v late is waited for: %t", late, !want)
		}
	}
}

// hearing lets time pass, in which all but the slow agent are heard.
func (b *bench) hearing(d time.Duration) *bench {
	for end := b.now + d; b.now < end; b.wait(time.Millisecond) {
		for i := range slow {
			b.Heard(i, b.now)
		}
	}
	return b
}

func TestThePatienceRunsFromAnAgentsLastWord(t *testing.T) {
	b := opened(4).hearing(timing.Patience * 3 / 5)
	if b.OweSeal(slow, 1, true, b.now); b.hearing(timing.GoneWait()).Agrees(slow) {
		t.Fatal("the agent has not had its patience")
	}
	if !b.hearing(timing.Patience*2/5 - timing.GoneWait()).out("seal in round 1") {
		t.Error("the patience runs from the debt, and not from the last word")
	}
}

func TestAReplicaThatWasCutOffGivesTheLastToReconnectItsPatience(t *testing.T) {
	b := opened(4).wait(2 * timing.Patience)
	if b.Owe(slow, 1, b.now); b.hearing(timing.Patience / 3).Agrees(slow) {
		t.Error("the agent is charged for the replica's own outage")
	}
}

func TestARegionThatWasOnceNearlyTooLateIsNotGivenUpOnLater(t *testing.T) {
	b := opened(3).wait(timing.Patience * 9 / 10)
	b.Reported(slow, 0, true, b.now)
	b.Owe(slow, 1, b.now)
	if b.hearing(timing.AllowedDelay/2).Concur(slow, b.now); !b.Agrees(slow) || b.out("") {
		t.Fatal("a witness must go on agreeing, but a new leader must keep a region whose answer is not late")
	}
	if b.hearing(timing.AllowedDelay*3/4).Concur(slow, b.now); !b.out("given up") {
		t.Error("a new leader waits again for a region that is late")
	}
}

func TestANewLeaderUpholdsAnAbsenceOnlyInTheHurryAndIfItHadAgreed(t *testing.T) {
	b := opened(3).wait(timing.Patience * 9 / 10)
	b.Reported(slow, 0, true, b.now)
	if b.Uphold(slow, b.now); b.out("") {
		t.Fatal("the region has lost its second chance before the pool hurries")
	}
	if b.beat(timing.Hurry+time.Second).Uphold(slow, b.now); !b.out("the last leader") {
		t.Error("the region is back, because the leader has changed")
	}
	b = opened(4).beat(timing.Hurry + time.Second)
	if b.Uphold(slow, b.now); b.out("") {
		t.Error("a region that was never late is left out")
	}
}

func TestAReplicaIsAheadOfTheOthersOnlyWhileTheLastAnswerIsBarelyLate(t *testing.T) {
	b := opened(4)
	b.answer(1, timing.Patience-50*time.Millisecond)
	b.OweSeal(slow, 2, true, b.now)
	if b.wait(timing.AllowedDelay + 100*time.Millisecond); !b.out("seal") || !b.AheadOfOthers(b.now) {
		t.Error("the leader would hand over before its successor has charged the agent anything")
	}
	if b.wait(limits.LongGrace); b.AheadOfOthers(b.now) {
		t.Error("the leader still waits for the others")
	}
	if b = opened(3).wait(timing.Patience + 50*time.Millisecond); !b.out("") || !b.AheadOfOthers(b.now) {
		t.Error("the leader would hand over a moment before the others leave the region out too")
	}
	if b.wait(limits.RoundTime); b.AheadOfOthers(b.now) {
		t.Error("the leader waits for the others, though the answer is long overdue")
	}
}
