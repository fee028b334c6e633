package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// punctual is a calm pool of four regions with some attacks in it.
func punctual(faults ...Fault) Scenario {
	s := Calm(1)
	s.Regions, s.Prompt, s.Faults = 4, true, faults
	return s
}

// byLeader makes the leader a traitor as it sends out a round of interval 2.
func byLeader(round uint64, what Harm) Fault {
	return Fault{At: Moment{Interval: 2, Message: "Round", Round: round}, Whom: Leader, What: what}
}

func TestLieCostsAtMostFourRoundsAndASecond(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, round := range []int{2, 140} {
		s := Calm(1)
		s.Regions, s.Intervals, s.Prompt = 10, 1, true
		if s.Settings.DeadlineMs = 60_000; round > 2 {
			s.Settings.MinRounds = 150
		}
		clean := play(t, s).Intervals[1]
		for _, victims := range []int{1, 5, 6, 10} {
			t.Run(fmt.Sprintf("round %d, %d of 10 agents", round, victims), func(t *testing.T) {
				t.Parallel()
				s, lie := s, Drill(workload.Equivocate, 1, workload.Round(round), []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}[:victims]...)
				if victims == s.Regions {
					lie = Drill(workload.Skew, 1, workload.Round(round))
				}
				s.Faults = []Fault{{Whom: Leader, What: lie}}
				r := play(t, s, allSaved, namesTheLiars)
				lied := r.Intervals[1]
				if rounds, lost := lied.Rounds-clean.Rounds, lied.Took()-clean.Took(); rounds > 4 || lost > time.Second {
					t.Errorf("the lie cost %d rounds and %v of simulated time", rounds, lost)
				}
			})
		}
	}
}

func TestDishonestLeader(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		harm  Harm
		named bool // a proof exists
	}{
		{OtherRounds, true}, {OtherTurns, false}, {OtherParents, false}, {OneRoot, false}, {AlteredReport, false},
		{Collusion, true}, {DroppedReports, false}, {SplitLog, false}, {FalseOutcome, false}, {TwoFaced, false}, {Denier, false},
		{Squatter, false}, {Slowpoke, false}, {Hoarder, false}, {Refuser, false}, {Decoy, false}, {NonceThief, false},
		{WrongNonces, false}, {Leaper, false}, {Spendthrift, false}, {Deaf(1), false}, {Boaster, false},
	} {
		for _, round := range []uint64{2, finalRound} {
			t.Run(fmt.Sprintf("%s in round %d", c.harm.name, round), func(t *testing.T) {
				t.Parallel()
				s := punctual(byLeader(round, c.harm))
				s.Owed = true
				if r := play(t, s, allSaved); c.named {
					namesTheLeader(t, r)
				}
			})
		}
	}
}

func namesTheLeader(t *testing.T, r *Result) {
	t.Helper()
	for party := range r.Dishonest {
		if party.IsReplica() && !r.Named[party] {
			t.Errorf("%s lied, and %v were named", party, r.Named)
		}
	}
}

func TestCollusionWithJustUnderAThirdCertifiesNoLie(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(byLeader(2, Collusion))
	s.Regions, s.Replicas = 10, 5
	if r := play(t, s, allSaved); len(r.Dishonest) != 4 || len(r.Named) != 1 {
		t.Errorf("%v were dishonest, and %v named", r.Dishonest, r.Named)
	}
}

// With this much jitter the victim's header often comes after a quorum's shares.
func TestLieToOneAgentIsCaughtInItsRoundWhoeverAnswersFirst(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, 8, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Intervals, s.Jitter = 10, 1, 30*time.Millisecond
		s.Faults = []Fault{{Whom: Leader, What: Drill(workload.Equivocate, 1, 1, int(seed%10))}}
		return s
	}, namesTheLiars)
}

func TestLieToAnAgentLeftOutOfTheCertificateIsProvenOnceItIsHeard(t *testing.T) {
	t.Parallel()
	s := punctual(
		Fault{Whom: Leader, What: Drill(workload.Equivocate, 2, 3, 0)},
		Fault{At: Moment{Interval: 2, Message: "Round", Round: 3}, Whom: Agents(0), For: 2 * time.Second, What: Cut(Outbound)})
	play(t, s, allSaved, namesTheLiars)
}

func TestAgentIgnoresCounterfeitCertificates(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, c := range Counterfeits {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := punctual(byLeader(1, Passing(c)))
			s.Replicas = 5
			play(t, s, allSaved, namesNobody)
		})
	}
}

func TestAgentIgnoresReplayedRounds(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, round := range []workload.Round{1, 3, workload.Final} { // round 1 replays the interval before
		play(t, punctual(Fault{Whom: Leader, What: Drill(workload.Replay, 2, round, 0)}), allSaved, namesNobody)
	}
}

// The other pool has the same members, keys and grid, and differs in a setting.
func TestNobodyHeedsAnotherPoolOrAStranger(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual()
	s.Settings.DeadlineMs++
	other := newWorld(traced(s))
	other.run()
	foreign := Harm{"another pool", func(w *world, _ *node) func() {
		for _, blank := range blanks {
			for _, m := range other.wiretap.recent[message.Name(blank)] {
				hand(w, m, pool.Replica(4), pool.Replica(5), pool.Agent(9999))
				switch m.(type) {
				case *signed.Update, *message.Final, *signed.Certificate, *signed.Lock, *message.Decision, *signed.NewView:
					hand(w, m, w.leader().party)
				}
			}
		}
		return func() {}
	}}
	for _, at := range []Moment{{Interval: 1, Message: "Report"}, {Interval: 1, Message: "Certificate"}, {Interval: 2, Message: "Lock"}} {
		play(t, punctual(Fault{At: at, Whom: Leader, What: foreign}), allSaved, namesNobody)
	}
}

// hand gives every node a message, as if its links had let these senders in.
func hand(w *world, m message.Message, senders ...pool.Party) {
	for _, from := range senders {
		for _, n := range w.nodes {
			if _, err := message.Decode(message.Encode(m), from.Role, n.party.Role); err == nil && (from.IsReplica() || n.party.IsReplica()) {
				w.after(0, func() { w.input(n, n.process, func() { w.receive(from, n, message.Encode(m)) }) })
			}
		}
	}
}

func TestWitnessCannotFrameTheLeader(t *testing.T) {
	t.Parallel()
	r := play(t, punctual(Fault{At: Moment{Interval: 1}, Whom: Witness, What: Framing}), allSaved, namesNobody)
	if r.Counts[string(machine.Rejected)] == 0 || r.Intervals[1].Turns+r.Intervals[2].Turns > 0 {
		t.Errorf("the false proofs should be rejected, and depose nobody: %v", r.Counts)
	}
}

func TestWitnessCannotUseUpTheRoundNumbers(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(Fault{At: Moment{Interval: 1}, Whom: Witness, What: BurntRounds})
	s.Intervals, s.Settings.MinRounds = 1, 20
	r := play(t, s, allSaved)
	if rounds := r.Intervals[1].Rounds; rounds < 20 {
		t.Errorf("20 rounds were asked for, and %d were run", rounds)
	}
}

func TestDishonestAgentCostsOnlyItsOwnRegion(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const unprovable = 4 // the first few sign nothing that could convict them
	for i, harm := range append([]Harm{Decliner, Parrot, Absurd, Flood, Shy, Churner, Restless, Dawdler, Partisan, FalseConfirmer, Boaster}, Spoilers...) {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: harm})
			s.Intervals, s.Owed = 3, true
			if r := play(t, s, carriesOn); i < unprovable && len(r.Named) > 0 {
				t.Errorf("%v were named", r.Named)
			}
		})
	}
}

func TestRegionThatSpoiledManySealsIsBackAsSoonAsItBehaves(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: Spoilers[0]})
	s.Intervals, s.Owed = 6, true
	if o := play(t, s, carriesOn, namesNobody).Intervals[7].Outcome; !o.Saved() || len(o.Head.Absent) > 0 {
		t.Error("the region is not in the first dispatch after its last fault")
	}
}

// The victim is first sent a header that seems newer than any that will follow.
func TestLeaderCannotShutAnAgentOutWithADecoy(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, message := range []string{"Certificate", "Final", "Lock"} {
		s := punctual(Fault{At: Moment{Interval: 2, Message: message, Round: 2}, Whom: Leader, What: Decoy})
		play(t, s, allSaved)
	}
}

func TestDrillsFaultsAreSurvivedAndNameOnlyWhomTheyProve(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for kind, names := range map[workload.Kind]func(Scenario, *Result) error{
		workload.Equivocate: namesTheLiars, workload.DoubleSign: namesTheLiars,
		workload.Censor: namesNobody, workload.FalseReport: namesNobody, workload.BadShare: namesNobody,
		workload.Usurp: namesNobody, workload.Desert: namesNobody, workload.Spoil: namesNobody, workload.Churn: namesNobody, workload.Inflate: namesTheLiars,
	} {
		for _, round := range []workload.Round{1, 2, workload.Final} {
			t.Run(fmt.Sprint(kind, " in round ", round), func(t *testing.T) {
				t.Parallel()
				play(t, punctual(Fault{Whom: Leader, What: Drill(kind, 2, round, 1)}), carriesOn, names)
			})
		}
	}
}

// The leader signs a header that only the agents get, and loses its disk. One replica is
// cut off, one denies all that it knows, and one is kept from hearing of the restart. So
// too few depose the leader, and it catches up in its own turn, which it has forgotten.
func TestLeaderWithAnEmptyDiskCannotBeMadeToEquivocate(t *testing.T) {
	t.Parallel()
	headers := map[pool.Hash]bool{} // that replica 1 signs in turn 1
	amnesia := treachery("amnesia", pool.ReplicaRole, func(tr traitor) plot {
		return func(p packet) []packet {
			if p.From != tr.party {
				return []packet{p}
			}
			switch m := p.Message.(type) {
			case *message.ReplicaStatus:
				return carrying(p, &message.ReplicaStatus{Progress: signed.Progress{Version: 1}, Founded: true, Echo: m.Echo})
			case *signed.NewView:
				return nil
			}
			return []packet{p}
		}
	})
	unaware := Harm{"hears of no restart", func(w *world, n *node) func() {
		return w.hatch(func(p packet) []packet {
			if status, ok := p.Message.(*message.ReplicaStatus); ok && p.To == n.party && status.Recovering {
				return nil
			}
			return []packet{p}
		})
	}}
	signed := Moment{Interval: 1, Message: "Round"}
	s := faulty(
		Fault{At: signed, Whom: Leader, For: time.Millisecond, What: Cut(PastLeader)},
		Fault{At: signed, Whom: Next(1), What: Cut(Both)},
		Fault{At: signed, Whom: Next(2), What: amnesia},
		Fault{At: signed, Whom: Next(3), What: unaware})
	signed.Delay = time.Microsecond
	s.Faults = append(s.Faults,
		Fault{At: signed, Whom: Leader, For: time.Millisecond, What: Crash(Killed, EmptyDisk)},
		Fault{At: signed, Whom: Agents(0), For: time.Millisecond, What: Crash(Killed, KeptDisk)})
	s.Replicas, s.Intervals = 5, 1

	var restarted, tempted bool
	s.Tap = func(from, to pool.Party, frame []byte) {
		if h, ok := message.PeekHeader(frame); ok && h.Leader == 1 && h.Turn == 1 {
			headers[h.Digest()] = true
		}
		m, _ := message.Decode(frame, from.Role, to.Role)
		if status, ok := m.(*message.ReplicaStatus); ok && from == pool.Replica(1) && len(headers) > 0 {
			restarted = restarted || status.Recovering
			tempted = tempted || restarted && !status.Recovering && status.Turn == 1
		}
	}
	play(t, s, allSaved, namesNobody)
	if !tempted {
		t.Error("the attack missed: replica 1 should have caught up while the turn was still its own")
	}
	if len(headers) != 1 {
		t.Errorf("replica 1 signed %d headers in turn 1, where it should sign none after its restart", len(headers))
	}
}

// Each leader restarts as it signs its first header, which reaches nobody. So the
// lead comes round to one that has signed in this interval, and has forgotten what.
func TestLeaderThatLeadsTwiceInAnIntervalDoesNotEquivocate(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		jinx := Harm{"leaders restart", func(w *world, _ *node) func() {
			struck := map[uint64]bool{}
			return w.hatch(func(p packet) []packet {
				h := headerOf(p.Message)
				if h == nil || h.Turn > uint64(replicas) {
					return []packet{p}
				}
				if !struck[h.Turn] {
					struck[h.Turn] = true
					w.after(0, func() {
						w.strike(Fault{Whom: Sender, For: time.Millisecond, What: Crash(Killed, KeptDisk)}, w.byParty[p.From])
					})
				}
				return nil
			})
		}}
		s := faulty(Fault{Whom: Leader, What: jinx})
		s.Replicas, s.Intervals = replicas, 1
		if turns := play(t, s, allSaved, namesNobody).Intervals[1].Turns; turns < replicas {
			t.Errorf("the leader changed only %d times", turns)
		}
	})
}

func TestLeaderCannotCallARegionAbsentFromTheOpening(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 2, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: Deaf(1)}), allSaved)
	})
}

func TestLeaderCannotMakeAgentsDeclineByMisstatingTheOpening(t *testing.T) {
	t.Parallel()
	s := punctual(byLeader(1, Backdater))
	s.Settings.PeriodMs, s.Owed = s.Settings.DeadlineMs, true
	play(t, s, allSaved)
}
