package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The lies in this file are never acted on, but their evidence is late, or hard to come by.

// lieToTheFirst has the leader tell the first agent another round 1 of interval 2.
var lieToTheFirst = Fault{Whom: Leader, What: Drill(workload.Equivocate, 2, 1, 0)}

// afterTheLie is so long after that round is sent.
func afterTheLie(delay time.Duration) Moment {
	return Moment{Interval: 2, Message: "Round", Round: 1, Delay: delay}
}

func TestFaultsAloneNameNobody(t *testing.T) {
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		if seed%4 == 3 {
			return Secured(Unlucky(seed))
		}
		return Unlucky(seed)
	}, namesNobody)
}

func TestARoundWithALieToAStragglerIsNotCertified(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the round of the lie is certified`) {
		return
	}
	s, certified := punctual(lieToTheFirst, Fault{Whom: Agents(0), What: Slow(Outbound, 500*time.Millisecond)}), false
	s.Events = func(_ pool.Party, e machine.Event) {
		certified = certified || e.Kind == machine.Certified && e.Interval == 2 && e.Round == 1
	}
	if play(t, s, allSaved, namesTheLiars); certified {
		t.Error("the round of the lie is certified")
	}
}

var carriesNoDetours = treachery("carries no detours", pool.ReplicaRole, func(traitor) plot {
	return func(p packet) []packet {
		if _, detour := p.Message.(*message.Detour); detour {
			return nil
		}
		return []packet{p}
	}
})

// The victim's links to the witnesses may be the only slow ones, so that the liar gets its answers first and passes them on.
func TestALieToAStragglerIsProvedBeforeADispatchCoversIt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, way := range []Way{Outbound, Both, PastLeader} {
		for _, replicas := range []int{3, 5} {
			s := punctual(lieToTheFirst, Fault{At: afterTheLie(0), Whom: Agents(0), What: Slow(way, 4*time.Second)})
			s.Faults = append(s.Faults, byLeader(1, carriesNoDetours))
			s.Replicas, s.Prompt = replicas, false
			s.Intervals, s.Settings.PeriodMs = 3, 40_000
			proved, savedFirst := false, false
			s.Events = func(p pool.Party, e machine.Event) {
				proved = proved || p.IsReplica() && e.Kind == machine.Proved
				savedFirst = savedFirst || !proved && e.Kind == machine.Saved && e.Interval == 2
			}
			if r := play(t, s, namesTheLiars); savedFirst && len(r.Intervals[2].Outcome.Head.Absent) == 0 {
				t.Errorf("with %d replicas and a delay %s, a dispatch covers the victim before the lie is proved", replicas, way)
			}
		}
	}
}

func TestALieToAnAgentThatIsPausedUntilTheIntervalEndsIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(lieToTheFirst, Fault{At: afterTheLie(0), Whom: Agents(0), For: 12 * time.Second, What: Pause})
	s.Intervals, s.Settings.PeriodMs = 3, 40_000 // so that the run lasts until the lie has arrived
	play(t, s, namesTheLiars)
	// A real agent that wakes reads its links in any order. This has it read the leader's last.
	s.Faults = append(s.Faults, Fault{At: afterTheLie(0), Whom: Agents(0), For: time.Second, What: Slow(WithLeader, 12500*time.Millisecond)})
	play(t, s, namesTheLiars)
}

func TestALieThatReachesAPausedAgentInAnIdlePoolIsNamed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := punctual(lieToTheFirst,
		Fault{At: afterTheLie(0), Whom: Agents(0), For: 12 * time.Second, What: Pause},
		Fault{At: afterTheLie(0), Whom: Agents(0), For: time.Second, What: Slow(WithLeader, 12500*time.Millisecond)})
	w := newWorld(held(traced(s)))
	judged(t, s, w.runWith(func() {
		for len(w.result.Named) == 0 && w.now < 20*time.Second && w.result.Failure == nil {
			w.next() // a plain run ends once the pool has mended, which is before the lie arrives
		}
	}), namesTheLiars)
}

func TestALieIsNamedThoughItsVictimRestartsBeforeItIsHeard(t *testing.T) {
	t.Parallel()
	play(t, punctual(lieToTheFirst,
		Fault{At: afterTheLie(0), Whom: Agents(0), For: 3 * time.Second, What: Cut(Outbound)},
		Fault{At: afterTheLie(30 * time.Millisecond), Whom: Agents(0), For: 3 * time.Second, What: Cut(Inbound)},
		Fault{At: afterTheLie(2500 * time.Millisecond), Whom: Agents(0), For: time.Second, What: Crash(Killed, KeptDisk)},
	), namesTheLiars)
}

func TestAnAgentsProofOutlastsItsRestart(t *testing.T) {
	t.Parallel()
	s := punctual(lieToTheFirst,
		Fault{At: afterTheLie(0), Whom: Agents(0), For: 2 * time.Second, What: Cut(Outbound)},
		Fault{At: afterTheLie(1500 * time.Millisecond), Whom: Agents(0), For: time.Second, What: Crash(Killed, KeptDisk)})
	proved := map[pool.Role]bool{}
	s.Events = func(p pool.Party, e machine.Event) {
		proved[p.Role] = proved[p.Role] || e.Kind == machine.Proved
	}
	if play(t, s, allSaved); !proved[pool.AgentRole] {
		t.Fatal("the victim proved nothing")
	}
	if !proved[pool.ReplicaRole] {
		t.Error("no replica has the proof")
	}
}

func TestALieIsNamedThoughTheReplicasRestartBeforeItsVictimIsHeard(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(lieToTheFirst,
		Fault{At: afterTheLie(0), Whom: Agents(0), For: 3 * time.Second, What: Cut(Outbound)},
		Fault{At: afterTheLie(30 * time.Millisecond), Whom: Agents(0), For: 3 * time.Second, What: Cut(Inbound)})
	play(t, s, namesTheLiars)
	s.Faults = append(s.Faults, Fault{At: afterTheLie(1500 * time.Millisecond), Whom: AllReplicas, For: time.Second, What: Crash(Killed, KeptDisk)})
	play(t, s, namesTheLiars)
}

// Only the witnesses are sent all of a round, so the proof must be made of what the agents hand back.
func TestALieToAllIsNamedThoughEveryReplicaCrashesBeforeItIsChecked(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, round := range []uint64{1, 2} {
		sent := Moment{Interval: 2, Message: "Round", Round: round, Delay: 50 * time.Millisecond}
		s := punctual(Fault{Whom: Leader, What: Drill(workload.Skew, 2, workload.Round(round))},
			Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: LongJobs(100 * time.Millisecond)},
			Fault{At: sent, Whom: AllReplicas, For: time.Second, What: Crash(Killed, KeptDisk)})
		s.Prompt = false
		play(t, s, allSaved, namesTheLiars)
	}
}

func TestALieToAllTheAgentsIsNamedThoughNoWitnessIsSentItsRound(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, final := range []bool{false, true} {
		hiding := forgery("lies behind the witnesses' backs", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
			if genuine.Header.Final != final {
				return nil
			}
			stories := toAll(f.w.agents, f.sign(skewed(genuine, 1)))
			maps.Copy(stories, toAll(f.w.replicas, nil))
			return stories
		})
		for _, scenario := range []func(...Fault) Scenario{punctual, withLosses, withTowers} {
			s := scenario(Fault{At: Moment{Interval: 2}, Whom: Leader, What: hiding})
			s.Prompt = false
			proof := ""
			s.Events = func(_ pool.Party, e machine.Event) {
				if e.Kind == machine.Proved {
					proof = e.Detail
				}
			}
			if play(t, s, allSaved); proof != "miscomputation" {
				t.Errorf("the proof is %q, where the round is final: %v", proof, final)
			}
		}
	}
}

func TestALeaderThatGivesEachVictimAnotherRoundNumberIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, round := range []uint64{1, 2, finalRound} {
		play(t, punctual(byLeader(round, OtherRounds)), allSaved, namesTheLiars)
	}
}

func TestALeaderThatMisstatesANamedContingencyIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range Misnamers {
		play(t, withTowers(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved, namesTheLiars)
	}
}

func TestALeaderThatPublishesFalseReservesIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range Mispublishers {
		play(t, withReserves(Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved, namesTheLiars)
	}
}

func TestALeaderThatPublishesFalseExchangesIsNamed(t *testing.T) {
	t.Parallel()
	shifting := forgery("shifts a payment", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft == nil {
			return nil
		}
		lie := clone(genuine)
		shiftPayment(lie.Draft, 0)
		return toAll(f.w.nodes, f.sign(lie))
	})
	play(t, punctual(Fault{At: Moment{Interval: 2}, Whom: Leader, What: shifting}), allSaved, namesTheLiars)
}

// doubleReportAfter signs a second report for round 1, and sends it so long after the first.
func doubleReportAfter(delay time.Duration) Harm {
	return treachery("sends a second report", pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			if genuine, ok := p.Message.(*signed.Report); ok && genuine.Interval == 2 && genuine.Round == 1 {
				other := clone(genuine)
				other.Values.Residuals.Weighted++
				other.Sign(t.secret(other.Roster))
				t.later(delay, carrying(p, other)...)
			}
			return []packet{p}
		}
	})
}

func TestASecondReportThatComesAfterItsIntervalIsSavedIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, delay := range []time.Duration{time.Millisecond, 5 * time.Second} {
		s := audited(3, 3, from2(1, doubleReportAfter(delay)))
		s.Settings.PeriodMs = 60_000
		if len(play(t, s, carriesOn).Named) == 0 {
			t.Errorf("a second report after %v names nobody", delay)
		}
	}
}

func TestAReplicaOnANewDiskLearnsWhoWasLiedTo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := Calm(1)
	s.Regions, s.Replicas, s.Intervals, s.Jitter = 6, 5, 3, 0
	s.Faults = []Fault{
		{Whom: Leader, What: Drill(workload.Equivocate, 1, 1, 1, 4)},
		{At: Moment{Interval: 3}, Whom: Replicas(3), For: time.Second, What: Crash(Killed, EmptyDisk)},
	}
	w := newWorld(traced(s))
	judged(t, s, w.run(), allSaved, namesTheLiars)
	kept, fetched := w.replicas[1].replica.Incidents()[0], w.replicas[2].replica.Incidents()[0]
	for i, h := range kept.Proof.Told() {
		if got, want := fetched.Recipients[i].Regions(w.pool, &h), kept.Recipients[i].Regions(w.pool, &h); !slices.Equal(got, want) {
			t.Errorf("the new disk has it that a header went to %v, and not to %v", got, want)
		}
	}
}
