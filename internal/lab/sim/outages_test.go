package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Each situation in this file once stopped the pool until a person acted. Here the
// faults last to the end of the run, and nobody is called.

var gone = Crash(PowerLost, KeptDisk)

// outage is a pool of seven regions, in which something lasts from interval 2 through 3.
func outage(replicas int, faults ...Fault) Scenario { return audited(replicas, 3, faults...) }

// away takes as many witnesses away, from interval 2 on, as still leaves a majority.
func away(replicas int) (faults []Fault) {
	for turns := 1; turns <= replicas/2; turns++ {
		faults = append(faults, Fault{At: Moment{Interval: 2}, Whom: Next(turns), What: gone})
	}
	return faults
}

func keepsItsLeader(s Scenario, r *Result) error {
	for n := uint64(1); n <= s.Intervals; n++ {
		if turns := r.Intervals[n].Turns; turns > 0 {
			return fmt.Errorf("the leader changed %d times in interval %d", turns, n)
		}
	}
	return nil
}

func TestLeaderThatAsksOnlySomeAgentsToSealIsFollowedByOneThatSaves(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for seed := range uint64(3) {
			for _, step := range []string{"Final", "Lock"} {
				s := outage(replicas, byLeader(1, Deserter(step)))
				s.Seed = seed
				play(t, s, allSaved, savedWithin(10*time.Second))
			}
		}
	})
}

var atTheSeal = Moment{Interval: 2, Message: "Final"}

func TestAgentThatDiesInSealingIsLeftOutOfThatInterval(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, outage(replicas, Fault{At: atTheSeal, Whom: Agents(1), What: gone}), onlyAbsent(2, 1), savedWithin(10*time.Second))
	})
}

func TestAgentThatDiesAfterItsShareIsNotNeededAgain(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, outage(replicas, Fault{At: Moment{Interval: 2, Message: "Lock"}, Whom: Agents(1), What: gone}), onlyAbsent(2), savedWithin(10*time.Second))
	})
}

func TestAgentThatFailsAtTheSealWhileAReplicaIsAwayIsLeftOutToo(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, failure := range []Harm{gone, NoWrites} {
			s := outage(replicas, append(away(replicas), Fault{At: atTheSeal, Whom: Agents(1), What: failure})...)
			play(t, s, onlyAbsent(2, 1), onlyAbsent(3, 1), savedWithin(15*time.Second))
		}
	})
}

func TestSiteWithAReplicaAndThreeAgentsIsLostDuringSealing(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, replica := range []Target{Leader, Next(1)} {
			for _, message := range []string{"Final", "Lock"} {
				at := Moment{Interval: 2, Message: message}
				s := outage(replicas, Fault{At: at, Whom: replica, What: gone}, Fault{At: at, Whom: Agents(1, 2, 3), What: gone})
				s.Regions, s.Data = 10, meshed(10)
				play(t, s, onlyAbsent(3, 1, 2, 3), savedWithin(15*time.Second))
			}
		}
	})
}

func TestOneReplicaIsAwayAndOthersRestart(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, message := range []string{"Report", "Certificate", "Final", "Lock", "Decision"} {
			for _, first := range []int{0, 2} { // the leader, or only witnesses
				s := outage(replicas, Fault{At: Moment{Interval: 2}, Whom: Next(1), What: gone})
				for _, turns := range []int{first, 3}[:replicas/2] {
					s.Faults = append(s.Faults, Fault{At: Moment{Interval: 2, Message: message}, Whom: Next(turns), For: time.Second, What: gone})
				}
				play(t, s, allSaved, namesNobody, savedWithin(10*time.Second))
			}
		}
	})
}

func TestEverythingLosesPowerAndOneReplicaDoesNotComeBack(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, message := range []string{"Certificate", "Final", "Lock", "Confirmation", "Outcome", "Decision"} {
			for _, lost := range []Target{Leader, Next(1)} {
				at := Moment{Interval: 2, Message: message, Round: 3}
				s := outage(replicas, Fault{At: at, Whom: lost, What: gone}, Fault{At: at, Whom: Everyone, For: 3 * time.Second, What: gone})
				s.Regions = 4
				play(t, s, allSaved, namesNobody, savedWithin(15*time.Second))
			}
		}
	})
}

// The referee sees that the rounds which agents act on still rise.
func TestRoundsRiseThroughAPowerLossAtAnyMoment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, death := range []Death{PowerLost, InWrite, AfterWrite, InSend, AfterSend} {
			for _, round := range []uint64{6, limits.RoundsReserved} {
				s := audited(replicas, 1, Fault{At: Moment{Interval: 1, Message: "Certificate", Round: round}, Whom: Everyone, For: 1500 * time.Millisecond, What: Crash(death, KeptDisk)})
				s.Regions, s.Settings.MinRounds = 4, limits.RoundsReserved+4
				play(t, s, allSaved, namesNobody)
			}
		}
	})
}

func TestSiteWithFourteenOfFortyAgentsIsLost(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		site := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
		at := Moment{Interval: 2, Message: "Certificate"}
		s := outage(replicas, Fault{At: at, Whom: Agents(site...), What: gone})
		for turns := range replicas / 2 {
			s.Faults = append(s.Faults, Fault{At: at, Whom: Next(turns), What: gone})
		}
		s.Regions, s.Data, s.Settings.Quorum = 40, meshed(40), 26
		play(t, s, onlyAbsent(2, site...), onlyAbsent(3, site...), savedWithin(15*time.Second))
	})
}

// With the usual quorum the pool cannot save, but all the replicas refuse on time.
func TestIntervalIsRefusedOnTimeWithoutAQuorumOfAgents(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := faulty(Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Agents(0, 1), What: gone})
		s.Replicas = replicas
		if it := play(t, s).Intervals[2]; it.Outcome.Saved() || it.Took() > s.Settings.Deadline() {
			t.Errorf("after %v: %+v", it.Took(), it.Outcome)
		}
	})
}

// Of three replicas, a liar and an old disk are no minority. There the old disk
// comes back while the liar is an agent.
func TestLiarAndOldDiskDoNotSplitThePool(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		liars := []Fault{from2(1, FalseConfirmer), from2(1, Boaster), from2(1, Partisan)}
		if replicas == 5 {
			liars = []Fault{byLeader(1, TwoFaced), byLeader(1, Denier), byLeader(1, Hoarder), byLeader(1, SplitLog), byLeader(1, Splitter(1, false))}
		}
		for _, liar := range liars {
			for _, message := range []string{"Final", "Lock", "Outcome"} {
				at := Moment{Interval: 2, Message: message, Delay: 30 * time.Millisecond}
				play(t, outage(replicas, liar, Fault{At: at, Whom: Next(1), For: 100 * time.Millisecond, What: Crash(Killed, OldDisk)}), carriesOn)
			}
		}
	})
}

// One honest replica does not hear from the other honest ones for a while, and so
// has only the liars and the agents to ask. The referee judges each read.
func TestReplicaThatLiesAboutWhatIsNewestMakesNoReadStale(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		isolate := Harm{"isolated among liars", func(w *world, n *node) func() {
			w.after(6*time.Second, w.trouble(n))
			var ask func()
			ask = func() {
				if w.read(n); !w.calm {
					w.after(30*time.Millisecond, ask)
				}
			}
			ask()
			return w.hatch(func(p packet) []packet {
				_, agentStatus := p.Message.(*message.AgentStatus)
				if p.To == n.party && !w.result.Dishonest[p.From] && !agentStatus {
					return nil
				}
				return []packet{p}
			})
		}}
		s := outage(replicas, Fault{At: Moment{Interval: 2}, Whom: Next(replicas - 1), For: 6 * time.Second, What: isolate})
		for turns := 1; turns <= replicas/2; turns++ {
			s.Faults = append(s.Faults, Fault{At: Moment{Interval: 2}, Whom: Next(turns), What: Denier})
		}
		if r := play(t, s, allSaved); r.Counts["read"] == 0 {
			t.Error("no read was answered")
		}
	})
}

func TestLiarThatLeadsBadlyLosesItsTurnAndCannotTakeItBack(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, harm := range []Harm{usurper, Squatter, Refuser, WrongNonces} {
			s := audited(replicas, 4, byLeader(1, harm))
			r := play(t, s, allSaved, savedWithin(20*time.Second))
			if r.Intervals[2].Turns != 1 || r.Intervals[3].Turns+r.Intervals[4].Turns > 0 {
				t.Errorf("%s: the leader changed %d, %d and %d times", harm.name, r.Intervals[2].Turns, r.Intervals[3].Turns, r.Intervals[4].Turns)
			}
		}
	})
}

func TestHonestLeadersLongSolveIsNotAStall(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, at := range []Moment{{Interval: 2}, {Interval: 2, Message: "Certificate"}} {
			s := audited(replicas, 2, Fault{At: at, Whom: AllReplicas, For: 8 * time.Second, What: LongJobs(9 * time.Second)})
			if took := play(t, s, allSaved, keepsItsLeader).Intervals[2].Took(); took < 9*time.Second {
				t.Errorf("the interval took %v, so no job was long", took)
			}
			// A solve that outlasts a whole share is not thrown away either.
			s = audited(replicas, 2, Fault{At: at, Whom: AllReplicas, For: 15 * time.Second, What: LongJobs(20 * time.Second)})
			it := play(t, s, allSaved, savedWithin(21*time.Second)).Intervals[2]
			if it.Turns > 1 || it.Turns > 0 && !*plainFlag { // ADMM needs further rounds, which are the next leader's
				t.Errorf("the leader changed %d times", it.Turns)
			}
		}
	})
}

func TestLeaderThatAMajorityCanReachKeepsItsTurn(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, c := range []struct {
			way     Way
			victims int
		}{{WithLeader, replicas / 2}, {ToLeader, replicas / 2}, {Both, replicas / 2}, {PastLeader, replicas - 1}} {
			s := audited(replicas, 4)
			for turns := 1; turns <= c.victims; turns++ {
				s.Faults = append(s.Faults, Fault{At: Moment{Interval: 2}, Whom: Next(turns), What: Cut(c.way)})
			}
			s.Regions, s.Settings.MinRounds = 4, 40
			play(t, s, allSaved, keepsItsLeader)
		}
	})
}

func TestAgentRejoinsWhileTheReplicasReachOnlyTheirLeader(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Agents(1), For: time.Second / 2, What: gone})
		for turns := 1; turns < replicas; turns++ {
			s.Faults = append(s.Faults, Fault{At: Moment{Interval: 2}, Whom: Next(turns), What: Cut(PastLeader)})
		}
		play(t, s, allSaved, keepsItsLeader, onlyAbsent(2))
	})
}

func TestShortDeadlineSavesWhatALongOneSaves(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		round := Moment{Interval: 2, Message: "Certificate"}
		for name, faults := range map[string][]Fault{
			"an agent dies":                   {{At: round, Whom: Agents(1), What: gone}},
			"an agent dies in sealing":        {{At: atTheSeal, Whom: Agents(1), What: gone}},
			"an agent withholds its result":   {from2(1, Shy)},
			"an agent withholds its share":    {from2(1, Spoilers[0])},
			"the leader dies":                 {{At: round, Whom: Leader, What: gone}},
			"the leader squats":               {byLeader(1, Squatter)},
			"the leader deserts":              {byLeader(1, Deserter("Final"))},
			"the leader censors":              {byLeader(1, Deaf(1))},
			"the leader and an agent die":     {{At: atTheSeal, Whom: Leader, What: gone}, {At: atTheSeal, Whom: Agents(1), What: gone}},
			"one is away, and one is started": {{At: round, Whom: Next(1), What: gone}, {At: atTheSeal, Whom: Leader, For: time.Second, What: gone}},
		} {
			for _, deadline := range []time.Duration{12 * time.Second, 20 * time.Second, 60 * time.Second} {
				t.Run(fmt.Sprint(name, " in ", deadline), func(t *testing.T) {
					s := audited(replicas, 2, faults...)
					s.Regions, s.Settings = 4, pool.Settings{DeadlineMs: deadline.Milliseconds(), MaxAbsent: 1}
					play(t, s, savedWithin(deadline))
				})
			}
		}
	})
}
