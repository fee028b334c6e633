package limits_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

func rosterWith(deadline, patience time.Duration, replicas int) *pool.Roster {
	return &pool.Roster{
		Settings: pool.Settings{DeadlineMs: deadline.Milliseconds(), PatienceMs: patience.Milliseconds()},
		Agents:   make([]*pool.Member, 40), Replicas: make([]*pool.Member, replicas),
	}
}

// largestRegion is about that of Westmark.
var largestRegion = pool.Extent{Buses: 1200, Gens: 250, Lines: 1525, Ties: 48}

// largestStandIn is that of Westmark.
var largestStandIn = limits.StandInBytes(1525, 48)

// A term is a row of the sum in docs/protocol.md, with a hostile agent and with a hostile leader.
type term struct {
	name          string
	agent, leader time.Duration
}

// theSum works out that table from the limits, without Timing.Reserve.
func theSum(t limits.Timing) []term { return theSumWith(t, limits.LongGrace, t.Rejoining()) }

// theSumWith is that table if an audit's stand-ins take so long to travel, and an agent that restarts is given so long to rejoin.
func theSumWith(t limits.Timing, travel, rejoining time.Duration) []term {
	answer := answerOf(t)
	silentParty, audit := t.Patience+2*answer, answer+travel
	// Each of three audits may take an Objection, and what they take beyond that comes out of one patience.
	audits := 3*answer + 3*min(travel, t.Objection) + min(3*max(travel-t.Objection, 0), t.Patience)
	terms := []term{
		{name: "until the pool hurries", agent: t.Hurry, leader: t.Hurry},
		{name: "the last four answers", agent: 4 * answer, leader: 4 * answer},
		{name: "the hostile party", agent: 4*answer + t.Allowance(), leader: t.Turn},
		{name: "the ordinary fault", agent: silentParty, leader: max(silentParty, t.Turn-audit)},
		{name: "audits", agent: audits, leader: audit},
	}
	// The first turn may be about to end, and then each lasts until its last call.
	work := sumOf(terms[1:])
	changes := 1 + max(work.agent, work.leader)/t.LastCall()
	// A faulty agent that rejoins is not absent, so there is an audit fewer. No share runs while the pool waits for it.
	returning := max(rejoining-answer-limits.LongGrace, 0)
	terms = append(terms,
		term{name: "time to rejoin", agent: rejoining + returning, leader: returning},
		term{name: fmt.Sprintf("%d changes of leader", changes), agent: changes * limits.RoundTime, leader: changes * limits.RoundTime},
		term{name: "four central solves", agent: 4 * t.LongestSolve(), leader: 4 * t.LongestSolve()})
	return append(terms, sumOf(terms))
}

func answerOf(t limits.Timing) time.Duration {
	if t.Small {
		return 3*t.AllowedDelay + limits.RoundTime
	}
	return t.AllowedDelay + limits.RoundTime
}

func sumOf(terms []term) term {
	total := term{name: "in all"}
	for _, row := range terms {
		total.agent += row.agent
		total.leader += row.leader
	}
	return total
}

func addsUp(t limits.Timing) bool {
	terms := theSum(t)
	total := terms[len(terms)-1]
	finishes := t.LastCall()+4*answerOf(t) <= t.Turn // or a change of leader would repeat answers
	return max(total.agent, total.leader)+time.Second <= t.GiveUp && t.AllowedDelay > limits.SlowRegion && finishes
}

func TestTheTimeLimitsAddUpFromTheShortestDeadlineOn(t *testing.T) {
	for _, size := range []struct{ agents, replicas int }{{40, 3}, {40, 5}, {10, 3}, {9, 3}, {4, 5}} {
		roster := rosterWith(time.Minute, 0, size.replicas)
		roster.Agents = roster.Agents[:size.agents]
		shortest := limits.ShortestDeadline(roster)
		if small := size.agents < 10; limits.TimingOf(roster).Small != small || (shortest > time.Minute) != small {
			t.Errorf("%+v: the shortest deadline is %v", size, shortest)
		}
		for deadline := time.Second; deadline <= 10*time.Minute; deadline += time.Second {
			roster.Settings.DeadlineMs = deadline.Milliseconds()
			timing := limits.TimingOf(roster)
			if want := deadline >= shortest; addsUp(timing) != want || timing.Fits() != want {
				t.Errorf("%+v, %v: the sum holds: %t, and Fits says %t, with %v the shortest", size, deadline, addsUp(timing), timing.Fits(), shortest)
			}
		}
	}
}

func TestAPatienceCanBeTooLongOrTooShortForTheSum(t *testing.T) {
	long, short := rosterWith(time.Minute, 20*time.Second, 3), rosterWith(time.Minute, time.Second, 3)
	if limits.TimingOf(long).Fits() || limits.ShortestDeadline(long) <= time.Minute {
		t.Error("two such patiences do not fit a minute")
	}
	if limits.TimingOf(short).Fits() || limits.ShortestDeadline(short) != 0 {
		t.Error("no deadline makes room for a slow region within that patience")
	}
}

func TestOneBadLeaderCannotWasteTheTimeUntilTheCentralSolve(t *testing.T) {
	for deadline := 15 * time.Second; deadline <= 10*time.Minute; deadline += time.Second {
		if timing := limits.TimingOf(rosterWith(deadline, 0, 3)); timing.Turn >= min(timing.Hurry, timing.HurryToAudit(largestStandIn))-timing.ClockError() {
			t.Errorf("%v: a turn of %v, and a central solve after %v", deadline, timing.Turn, timing.HurryToAudit(largestStandIn))
		}
	}
}

func TestTheDocumentedTimeLimitsAreTheRealOnes(t *testing.T) {
	page, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	roster := rosterWith(time.Minute, 0, 3)
	timing := limits.TimingOf(roster)
	seconds := func(d time.Duration) string { return fmt.Sprintf("%g s", float64(d.Milliseconds())/1000) }
	small := *roster
	small.Agents = roster.Agents[:9]
	large, usual := withBuses(70_000), withBuses(9000)
	usual.Extents.Widest = largestRegion
	want := []string{
		"**" + seconds(limits.TimingOf(large).LongestSolve()) + "** at 70,000", "a deadline of **" + seconds(limits.ShortestDeadline(large)) + "**",
		"a deadline of **" + seconds(limits.ShortestDeadline(roster)) + "**", "needs **" + seconds(limits.ShortestDeadline(&small)) + "**",
		"rounds end at **" + seconds(limits.TimingOf(usual).HurryToAudit(largestStandIn)) + "**",
		"hurries at **" + seconds(limits.TimingOf(usual).Hurry) + "**", "needs **" + seconds(limits.ShortestDeadline(usual)) + "**",
		"**" + seconds(timing.LongestSolve()) + "** each", "**last call**, " + seconds(timing.LastCall()),
	}
	for name, limit := range map[string]time.Duration{
		"GiveUp": timing.GiveUp, "Hurry": timing.Hurry, "Turn": timing.Turn, "Patience": timing.Patience, "AllowedDelay": timing.AllowedDelay,
		"Silence": timing.Silence, "Idle": timing.Idle, "Objection": timing.Objection,
		"LongGrace": limits.LongGrace, "ShortGrace": limits.ShortGrace, "Tick": limits.Tick, "Heartbeat": limits.Heartbeat,
		"IdleHeartbeat": limits.IdleHeartbeat, "InFlight": limits.InFlight, "Retry": limits.Retry,
	} {
		want = append(want, fmt.Sprintf("| `%s` | %s |", name, seconds(limit)))
	}
	for _, row := range theSum(timing) {
		want = append(want, fmt.Sprintf("| %s | %s | %s |", row.name, seconds(row.agent), seconds(row.leader)))
	}
	for _, text := range want {
		if !strings.Contains(string(page), text) {
			t.Errorf("the page should say %q", text)
		}
	}
}

// A central solve shows the replicas everything, and is slower than a few rounds. A pool whose jobs are
// quick must not turn to it early, however short its deadline.
func TestAPoolWithQuickJobsHurriesNoSoonerThanAThirdOfItsDeadlineOrThanTheSumNeeds(t *testing.T) {
	for _, deadline := range []time.Duration{3 * time.Second, 10 * time.Second, 20 * time.Second, 30 * time.Second, time.Minute} {
		timing := limits.TimingOf(rosterWith(deadline, 0, 3))
		soonest := deadline / 3
		if terms := theSum(timing); addsUp(timing) {
			soonest = min(soonest, timing.GiveUp-limits.Margin-sumOf(terms[1:len(terms)-1]).agent)
		}
		if hurry := timing.HurryWith(deadline / 100); hurry < soonest {
			t.Errorf("with a deadline of %v it hurries after %v", deadline, hurry)
		}
	}
}

func TestAPoolHurriesSoonEnoughForTheAuditsOfAnAbsentRegion(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for bytes := 0; bytes < 2_000_000; bytes += 10_000 {
			timing := limits.TimingOf(rosterWith(time.Minute, 0, replicas))
			rejoining := timing.Rejoining()
			timing.Hurry = timing.HurryToAudit(bytes)
			terms := theSumWith(timing, min(max(limits.TransferTime(bytes), limits.LongGrace), timing.LongestAudit()), rejoining)
			total := terms[len(terms)-1]
			spare, secondFault := timing.GiveUp-max(total.agent, total.leader)-limits.Margin, timing.Patience+2*answerOf(timing)
			if limits.TransferTime(bytes) <= limits.LongGrace {
				secondFault = 0
			}
			if spare < 0 || spare > secondFault {
				t.Fatalf("with %d bytes to audit, it hurries after %v, and the sum is %+v", bytes, timing.Hurry, total)
			}
		}
	}
}

func TestAPoolThatIsHeldToManyRoundsOrShortOfTimeHurriesNoSoonerForLongAudits(t *testing.T) {
	held := rosterWith(time.Minute, 0, 3)
	held.Settings.MinRounds = 150
	for _, roster := range []*pool.Roster{held, rosterWith(30*time.Second, 0, 3)} {
		if timing := limits.TimingOf(roster); timing.HurryToAudit(largestStandIn) != timing.Hurry {
			t.Errorf("with %+v it hurries after %v", roster.Settings, timing.HurryToAudit(largestStandIn))
		}
	}
}

// withBuses is a pool with contingencies and the usual deadline.
func withBuses(buses int) *pool.Roster {
	roster := rosterWith(time.Minute, 0, 3)
	roster.Settings.Market.Contingencies.All, roster.Extents.Total.Buses = true, buses
	return roster
}

// A test in offline/solve holds the solves themselves to LongestSolve.
func TestALargePoolsDefaultDeadlineHasRoomForItsCentralSolves(t *testing.T) {
	for _, buses := range []int{9000, 25_000, 70_000, 100_000} {
		roster := withBuses(buses)
		if fits := limits.TimingOf(roster).Fits(); fits != (buses == 9000) {
			t.Errorf("%d buses fit a minute: %t", buses, fits)
		}
		roster.Settings.PeriodMs = (5 * time.Minute).Milliseconds()
		roster.Settings.DeadlineMs = limits.DefaultDeadline(roster).Milliseconds()
		if timing := limits.TimingOf(roster); !addsUp(timing) {
			t.Errorf("with %d buses the limits do not add up to %v", buses, timing.Deadline)
		}
	}
}

// A cold start's rounds take about as long as one central solve.
func TestOneBadLeaderLeavesALargeGridTimeForItsRounds(t *testing.T) {
	roster := withBuses(70_000)
	roster.Settings.DeadlineMs = limits.DefaultDeadline(roster).Milliseconds()
	if timing := limits.TimingOf(roster); timing.Hurry-timing.Turn < timing.LongestSolve() {
		t.Errorf("a turn of %v, and a central solve after %v", timing.Turn, timing.Hurry)
	}
}

// An agent's bytes may take one patience once the pool hurries: see attendance.Register.Briefed.
func TestTheSumAllowsForLongBriefs(t *testing.T) {
	for _, size := range []struct{ agents, replicas int }{{40, 3}, {40, 5}, {400, 3}, {400, 5}} {
		roster := withBuses(9000)
		roster.Agents, roster.Replicas = make([]*pool.Member, size.agents), make([]*pool.Member, size.replicas)
		roster.Extents.Widest = largestRegion
		timing := limits.TimingOf(roster)
		terms := theSum(timing)
		left := timing.GiveUp - limits.Margin - terms[len(terms)-1].agent
		if left < timing.Patience || !timing.Fits() {
			t.Errorf("%+v: the sum leaves briefs %v, and fits a minute: %t", size, left, timing.Fits())
		}
	}
}

// It gives four answers, and repeats two of them for each of three more dispatches.
func TestTheDefaultDeadlineAllowsForTheWorkOfAVeryLargeRegion(t *testing.T) {
	roster := withBuses(25_000)
	roster.Extents.Widest = pool.Extent{Buses: 16_000, Lines: 20_000}
	roster.Settings.DeadlineMs = limits.DefaultDeadline(roster).Milliseconds()
	timing := limits.TimingOf(roster)
	terms := theSum(timing)
	if left := timing.GiveUp - terms[len(terms)-1].agent; left < timing.Patience+10*timing.WorkTime(16_000) {
		t.Error("the sum leaves that region only", left)
	}
}

func TestThousandsOfRegionsGetTimeForTheirSurveysWithinThePeriod(t *testing.T) {
	few, crowd := withBuses(80_000), withBuses(80_000)
	crowd.Agents, crowd.Settings.PeriodMs = make([]*pool.Member, 4000), (5 * time.Minute).Milliseconds()
	crowd.Settings.DeadlineMs = limits.DefaultDeadline(crowd).Milliseconds()
	timing := limits.TimingOf(crowd)
	if !addsUp(timing) || timing.LongestSolve() < limits.TimingOf(few).LongestSolve()+7*time.Second {
		t.Errorf("a solve has %v of a deadline of %v", timing.LongestSolve(), timing.Deadline)
	}
}

// That size is the one in docs/deployment.md.
func TestTheSumFitsAPeriodAtTheLargestSupportedSize(t *testing.T) {
	if openbug.Expect(t, `the sum needs 10m\d+s, and the deadline is 5m0s`) {
		return
	}
	roster := withBuses(200_000)
	roster.Agents, roster.Settings.PeriodMs = make([]*pool.Member, 5000), (5 * time.Minute).Milliseconds()
	roster.Settings.DeadlineMs = limits.DefaultDeadline(roster).Milliseconds()
	if timing := limits.TimingOf(roster); !addsUp(timing) {
		t.Errorf("the sum needs %v, and the deadline is %v", limits.ShortestDeadline(roster), timing.Deadline)
	}
}

func TestThePromisedDeadlineFitsRegionsWithLargeMessages(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for deadline := 51 * time.Second; deadline <= 2*time.Minute; deadline += time.Second {
			roster := rosterWith(deadline, 0, replicas)
			roster.Extents.Widest = largestRegion
			timing := limits.TimingOf(roster)
			terms := theSum(timing)
			if left := timing.GiveUp - limits.Margin - terms[len(terms)-1].agent; left < timing.Patience || !timing.Fits() {
				t.Errorf("%d replicas, %v: the sum leaves their bytes %v, and fits: %t", replicas, deadline, left, timing.Fits())
			}
		}
	}
}

func TestTheLastRoundsCostNoCentralSolveThatThePoolHadRoomFor(t *testing.T) {
	postponed := 0
	for _, buses := range []int{9000, 25_000, 70_000, 100_000} {
		for deadline := 10 * time.Second; deadline <= 5*time.Minute; deadline += time.Second {
			r := withBuses(buses)
			r.Settings.DeadlineMs = deadline.Milliseconds()
			timing := limits.TimingOf(r)
			solvesFrom := func(age time.Duration) (solves int) {
				first := age + 4*answerOf(timing) + timing.LongestSolve()
				for end := first; end+limits.Margin <= timing.GiveUp; end += 2*answerOf(timing) + timing.LongestSolve() {
					solves++
				}
				return solves
			}
			last := timing.LastRounds()
			if last <= timing.Hurry {
				continue
			}
			if postponed++; timing.Fits() || last >= timing.GiveUp || solvesFrom(last) != solvesFrom(timing.Hurry) {
				t.Errorf("%d buses, %v: it hurries at %v, and the rounds go on until %v", buses, deadline, timing.Hurry, last)
			}
		}
	}
	if postponed == 0 {
		t.Error("no pool's rounds may go on")
	}
}
