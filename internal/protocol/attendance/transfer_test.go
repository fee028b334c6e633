package attendance

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// large returns an open register in which the slow region has enrolled so many lines,
// ten ties, and a hundred buses and generators.
func large(lines int) *bench {
	grown, member := *roster, *roster.Agents[slow]
	member.Territory = pool.Territory{Buses: make([]int, 100), Gens: make([]int, 100), Lines: make([]int, lines), Ties: make([]pool.Tie, 10)}
	grown.Agents = slices.Clone(roster.Agents)
	grown.Agents[slow] = &member
	b := opened(4)
	b.roster = &grown
	return b
}

const reportBytes = 100_000 // 0.8 s on the slowest link

func TestOnlyALargeRegionsLargeReportEarnsTime(t *testing.T) {
	b := large(1000)
	for bytes, want := range map[int]time.Duration{1000: 0, reportBytes / 2: 700 * time.Millisecond, 5 * reportBytes: timing.AllowedDelay, 1 << 62: 0} {
		if b.Sending(slow, bytes); b.Transfer(slow) != want {
			t.Errorf("%d bytes earn %v, want %v", bytes, b.Transfer(slow), want)
		}
	}
	if b.Sending(0, reportBytes); b.Transfer(0) != 0 {
		t.Error("a region of two buses can claim a large one's time")
	}
}

func TestACopyThatALeaderSwallowsCostsTheAgentNothingUntilTheDeadlineNears(t *testing.T) {
	b := large(1000)
	b.Sending(slow, reportBytes)
	delay := timing.AllowedDelay + b.Transfer(slow)
	round := uint64(1)
	for ; b.now < timing.Hurry-delay; round++ {
		b.answer(round, delay)
	}
	if b.Agrees(slow) {
		t.Fatal("a leader can make the region look late")
	}
	for range timing.Patience/b.Transfer(slow) + 2 { // it uses up its patience for bytes
		b.answer(round, delay)
		round++
	}
	// From here on it must fare no better than a small region that is just as late.
	small := opened(4).wait(b.now)
	for _, b := range []*bench{b, small} {
		for round := round; !b.out("not answered") && b.now < timing.Deadline; round++ {
			b.answer(round, delay)
		}
	}
	if b.now > small.now || 2*b.Transfer(slow) > timing.AllowedDelay {
		t.Errorf("an agent that is always sending held the interval up for %v, and any other for %v", b.now, small.now)
	}
}

func TestAVeryLargeRegionHasTimeToWorkEvenOnceThePoolHurries(t *testing.T) {
	for buses, late := range map[int]bool{1000: true, 16_000: false} {
		b := large(buses)
		b.roster.Agents[slow].Territory.Buses = make([]int, buses)
		for round := uint64(1); b.now < timing.GiveUp; round++ {
			b.answer(round, 3*time.Second)
		}
		if b.Agrees(slow) != late {
			t.Errorf("a region of %d buses is late: %t", buses, !late)
		}
	}
}

func TestOnceThePoolHurriesAllOfAnAgentsBytesShareOnePatience(t *testing.T) {
	b := large(1 << 20).wait(timing.Hurry + time.Second)
	b.Sending(slow, reportBytes)
	began := b.now
	b.answer(1, timing.AllowedDelay+b.Transfer(slow))
	b.OweSeal(slow, 2, true, b.now)
	b.Briefed(slow, reportBytes)
	b.wait(time.Second).OweSeal(slow, 2, false, b.now)
	b.Owe(slow, 3, b.now)
	for !b.out("") && b.now < timing.Deadline {
		b.Excuse(slow)
		b.wait(limits.Tick)
	}
	gained := b.now - began - timing.AllowedDelay - timing.Patience // which any agent has for those answers
	if (gained - timing.Patience).Abs() > 4*limits.Tick {
		t.Errorf("its bytes have earned it %v", gained)
	}
}

func TestOnlyALargeRegionPaysNothingForRoundsThatOthersDragOn(t *testing.T) {
	const delay = 2700 * time.Millisecond
	for bytes, late := range map[int]bool{100: true, reportBytes: false} {
		b, round := large(1000), uint64(1)
		b.Sending(slow, bytes)
		for ; b.now < timing.Hurry-delay; round++ {
			b.answer(round, delay)
		}
		if b.Agrees(slow) != late || !late && b.TimeHeldUp() > 10*limits.Tick {
			t.Errorf("with %d bytes it is late: %t, and has put off the central solve by %v", bytes, b.Agrees(slow), b.TimeHeldUp())
		}
		for ; b.now < timing.Hurry+8*delay; round++ {
			b.answer(round, delay)
		}
		if !b.Agrees(slow) {
			t.Errorf("with %d bytes it can use up the reserve", bytes)
		}
	}
}

func TestOnlyALargeRegionMayTrailAndOnlyInTheRoundsThatAPoolIsHeldTo(t *testing.T) {
	for _, c := range []struct {
		bytes int
		round uint64
		owes  bool
	}{{reportBytes, 9, false}, {reportBytes, 10, true}, {100, 9, true}} {
		b := large(1000)
		b.roster.Settings.MinRounds = 10
		b.Sending(slow, c.bytes)
		b.Owe(slow, c.round, b.now)
		b.Reported(slow, 1, false, b.now)
		if b.Progressed(slow, c.round); b.Owes(slow) != c.owes {
			t.Errorf("%+v: it owes: %t", c, b.Owes(slow))
		}
	}
}

func TestAWitnessAsksForALargeReportByItsAnnouncementOrByTheAgentsDebt(t *testing.T) {
	b := large(1000)
	b.Sending(slow, reportBytes)
	wait := b.Transfer(slow)
	if b.MayAskForReport(slow, 1, wait/2) || !b.MayAskForReport(slow, 2, wait) {
		t.Error("of three replicas, each must wait for one copy and no longer")
	}
	if b.Owe(slow, 1, 0); !b.wait(wait).MayAskForReport(slow, 1, 0) {
		t.Error("a leader that keeps the agent announcing new reports keeps the witness from asking")
	}
}

func TestARollWaitsForALargeReportButNotForEver(t *testing.T) {
	b, roll, all := large(1000), new(AnswerSet), func(int) bool { return true }
	b.Sending(slow, reportBytes)
	for i := range 3 {
		b.Answer(roll, i, 0)
	}
	if wait := timing.AllowedDelay + b.Transfer(slow); !b.InTransit(roll, all, wait-1) || b.InTransit(roll, all, wait) {
		t.Errorf("the wait must last %v", wait)
	}
	if b.InTransit(roll, func(int) bool { return false }, 0) {
		t.Error("it waits for a report that has come")
	}
}

func TestTimeToSendANewTopologyIsGivenOnceAndBounded(t *testing.T) {
	for lines, want := range map[int]time.Duration{2500: 6 * time.Second, 1 << 20: timing.LinesWait()} {
		b := large(lines)
		b.Owe(slow, 1, b.now)
		sending := func(d time.Duration) *bench {
			for end := b.now + d; b.now < end; b.wait(time.Millisecond) {
				b.Excuse(slow)
			}
			return b
		}
		if b.MayAskForLines(slow, 2, want/4) || !b.MayAskForLines(slow, 2, want/2) {
			t.Errorf("a witness must wait for one copy of %d lines, and leave time for its own", lines)
		}
		if sending(want).Agrees(slow) {
			t.Errorf("a region that has %d lines to send is charged for them", lines)
		}
		b.Reported(slow, 1, false, b.now)
		b.Owe(slow, 2, b.now)
		if !sending(timing.Patience).out("has not answered") {
			t.Errorf("one that claims to be sending %d lines gets more than %v", lines, want)
		}
	}
}

func TestTheRoundsEndSoonerOnlyOnceALargeRegionIsLeftOut(t *testing.T) {
	b := large(5000)
	b.timing = limits.TimingOf(&pool.Roster{Settings: pool.Settings{DeadlineMs: 60_000}, Agents: make([]*pool.Member, 40), Replicas: roster.Replicas})
	usual := b.timing.Hurry
	if b.EndOfRounds(false) != usual || b.EndOfRounds(true) != usual {
		t.Error("it hurries a large region that is present")
	}
	if b.agents[slow].mayBeOut = true; b.EndOfRounds(false) != usual || b.EndOfRounds(true) >= usual {
		t.Error("only a witness may go by a region that is nearly out")
	}
	b.Fault(slow, "it is wrong", 0)
	if b.EndOfRounds(false) >= usual-time.Second {
		t.Error("it leaves no time for the region's audits")
	}
	if b.Tick(0, usual-time.Second); b.Hurried() {
		t.Error("one region's absence takes the others' second chances away")
	}
}

func TestOnceThePoolHurriesASwollenBriefCostsItsReaderNothing(t *testing.T) {
	if openbug.Expect(t, `it is left out before its line could carry the brief`) {
		return
	}
	const briefBytes = 1_500_000
	b := large(1 << 20).wait(timing.Hurry + time.Second)
	b.OweSeal(slow, 2, true, b.now)
	b.Briefed(slow, briefBytes)
	if b.wait(limits.TransferTime(briefBytes)).out("share of the seal") {
		t.Error("it is left out before its line could carry the brief")
	}
}
