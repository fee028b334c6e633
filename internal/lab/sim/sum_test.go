package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// These tests play "The sum" of docs/protocol.md, and pools that are slower than it allows for.

// everyJobTakes makes all the solves and checks of the second interval so long.
func everyJobTakes(each time.Duration) Fault {
	return Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: LongJobs(each)}
}

// ordinaryFaults are those of the sum. They strike so long after the second interval opens.
func ordinaryFaults(after time.Duration) []Fault {
	at := Moment{Interval: 2, Delay: after}
	return []Fault{
		{At: at, Whom: Agents(0), For: 3 * time.Second, What: Crash(Killed, KeptDisk)},
		{At: at, Whom: Leader, For: time.Minute, What: Pause},
		{At: at, Whom: Agents(0), What: Cut(Both)},
	}
}

// The agent draws the ADMM rounds out until the pool hurries, and signs none of them. It then starts over,
// and uses up its allowance. The 24 jobs that may follow the hurry take what the sum allows for eight.
func TestHostileAgentAFaultAndASlowRegionLeaveTheMargin(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 17, func(seed uint64) Scenario {
		regions, fault := []int{10, 4, 7}[seed/3%3], seed%3
		if regions == 4 { // which cannot do without two of them
			fault %= 2
		}
		after := 21*time.Second + time.Duration(seed*7%13)*time.Second
		s := audited(3+2*int(seed%2), 2, from2(1, timeWaster{restarts: 1}.harm()), from2(1, abstainer),
			from2(2, Slow(Outbound, limits.SlowRegion)), everyJobTakes(200*time.Millisecond), ordinaryFaults(after)[fault])
		s.Seed, s.Regions, s.Data = seed, regions, meshed(regions)
		return s.Plain()
	}, leavesTheMargin)
}

// leavesTheMargin demands a dispatch in time, with the slow region in it.
func leavesTheMargin(s Scenario, r *Result) error {
	if o := r.Intervals[2].Outcome; !o.Saved() || slices.Contains(o.Head.Absent, r.Pool.Current().Region(2)) {
		return errors.New("the interval was refused, or the slow region left out")
	}
	return savedWithin(limits.TimingOf(r.Pool.Current()).GiveUp-limits.Margin)(s, r)
}

// A pool that is held to 200 rounds is still at them when it hurries. A hostile leader then has its turn.
func TestHostileLeaderAFaultAndASlowRegionLeaveTheMargin(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	campaign(t, 3, func(seed uint64) Scenario {
		after := 24*time.Second + time.Duration(seed*5%9)*time.Second
		faults := append(ordinaryFaults(after), Fault{At: Moment{Interval: 2, Delay: after}, Whom: Next(1), For: time.Second, What: Crash(Killed, KeptDisk)})
		s := audited(3, 2, Fault{At: Moment{Interval: 2, Delay: 22 * time.Second}, Whom: Leader, What: []Harm{sluggard, timekeeper}[seed%2]},
			from2(2, Slow(Outbound, limits.SlowRegion)), faults[[]int{0, 2, 3}[seed%3]])
		s.Seed, s.Regions, s.Data, s.Settings.MinRounds = seed, 10, meshed(10), 200
		return s
	}, leavesTheMargin)
}

func TestPoolWhoseEveryJobIsLongIsSavedAndSaysSo(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	liar := func(whom Target) []Fault {
		return []Fault{{At: Moment{Interval: 2}, Whom: whom, What: Deserter("Final")}}
	}
	for _, c := range []struct {
		method string
		job    time.Duration
		liar   []Fault
	}{
		{"", 12 * time.Second, nil}, {"", 6 * time.Second, liar(Leader)}, {"", 3500 * time.Millisecond, liar(Leader)},
		{"", 6500 * time.Millisecond, liar(Leader)}, // at 7 s, the liar's four jobs and its successor's take all 56 s
		{"admm", 6 * time.Second, nil}, {"admm", 4 * time.Second, liar(Leader)}, {"admm", 4 * time.Second, liar(Next(1))},
	} {
		t.Run(fmt.Sprint(c.method, c.job, c.liar), func(t *testing.T) {
			s := inRing(3, append(c.liar, everyJobTakes(c.job))...)
			if c.method != "" {
				s = s.Plain()
			} else if *plainFlag {
				t.Skip("ADMM rounds need more jobs")
			}
			if r := play(t, s, allSaved); r.Counts[string(machine.Slow)] == 0 {
				t.Error("no replica warned that it is slow")
			}
		})
	}
}

// The leader hands over as it leaves the agent out, a moment before its successor would have. The successor
// once made another dispatch with the agent, and waited again for its seal.
func TestNextLeaderDoesNotWaitAgainForAnAgentThatWasJustLeftOut(t *testing.T) {
	longtest.Medium(t)
	if *plainFlag {
		t.Skip("the timing is that of bids")
	}
	play(t, inRing(5, from2(1, timeWaster{returns: true}.harm())), carriesOn, savedWithin(21*time.Second))
}

// An agent could be at fault at one replica alone, which would then spend a second of each of
// its turns on a round that the witnesses do not sign.
func TestAgentThatStartsOverAtOneReplicaIsAtFaultAtAll(t *testing.T) {
	flickers := treachery("starts over at one replica", pool.AgentRole, func(t traitor) plot {
		restarts := uint64(0)
		im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) { rep.BornMs = 1000 + restarts })
		return func(p packet) []packet {
			packets := im.Intercept(p)
			if rep, ok := p.Message.(*signed.Report); !ok || rep.Round > 0 || p.To.ID != 1 {
				return []packet{p} // the others are shown a later incarnation
			}
			for restarts < limits.MaxIncarnations-1 {
				restarts++
				packets = append(packets, im.Reopen()...)
			}
			var toFirst []packet
			for _, q := range packets {
				if q.To.ID == 1 {
					toFirst = append(toFirst, q)
				}
			}
			return toFirst
		}
	})
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := inRing(replicas, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(1), What: flickers})
		play(t, s, onlyAbsent(2, 1), keepsItsLeader, savedWithin(time.Second))
	})
}

// The six smaller regions' copies once took 0.36 s of each round with five replicas. And under ADMM the rounds
// outran the large region, until the witnesses' requests for copies had filled its line.
func TestRoundsThatAPoolIsHeldToFitThinLines(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := withLargeRegion(replicas, 1)
		s.Settings.MinRounds = 150
		t.Log(play(t, s, allSaved).Intervals[1].Took())
	})
}
