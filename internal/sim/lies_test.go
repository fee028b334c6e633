package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
	"tieline.dev/tieline/internal/wire"
	"tieline.dev/tieline/internal/workload"
)

// punctual is a calm pool of four regions with some attacks in it.
func punctual(faults ...Fault) Scenario {
	s := Calm(1)
	s.Regions, s.Punctual, s.Faults = 4, true, faults
	return s
}

// byLeader makes the leader a traitor as it sends out a round of interval 2.
func byLeader(round uint64, what Harm) Fault {
	return Fault{At: Moment{Interval: 2, Message: "Round", Round: round}, Whom: Sender, What: what}
}

const finalRound = 1000

func TestLieCostsAtMostFourRoundsAndASecond(t *testing.T) {
	t.Parallel()
	for _, round := range []int{2, 140} {
		s := Calm(1)
		s.Regions, s.Intervals, s.Punctual = 10, 1, true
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
		{OtherRounds, false}, {OtherSalts, false}, {OtherTerms, false}, {OneRoot, false}, {AlteredReport, false},
		{Collusion, true}, {DroppedReports, false}, {SplitLog, false}, {FalseOutcome, false}, {TwoFaced, false},
	} {
		for _, round := range []uint64{2, finalRound} {
			t.Run(fmt.Sprintf("%s in round %d", c.harm.name, round), func(t *testing.T) {
				t.Parallel()
				r := play(t, punctual(byLeader(round, c.harm)), allSaved)
				if c.named && !r.Named[pool.Replica(1)] {
					t.Error("the leader is not named")
				}
			})
		}
	}
}

func TestCollusionWithJustUnderAThirdCertifiesNoLie(t *testing.T) {
	t.Parallel()
	s := punctual(byLeader(2, Collusion))
	s.Regions, s.Replicas = 10, 5
	if r := play(t, s, allSaved); len(r.Dishonest) != 4 || len(r.Named) != 1 {
		t.Errorf("%v were dishonest, and %v named", r.Dishonest, r.Named)
	}
}

func TestLieToAnAgentLeftOutOfTheCertificateIsProvenOnceItIsHeard(t *testing.T) {
	t.Parallel()
	s := punctual(
		Fault{Whom: Leader, What: Drill(workload.Equivocate, 2, 3, 0)},
		Fault{At: Moment{Interval: 2, Message: "Round", Round: 3}, Whom: Agents(0), For: 2 * time.Second, What: Cut(Outbound)})
	s.Punctual = false
	play(t, s, allSaved, namesTheLiars)
}

func TestAgentIgnoresCounterfeitCertificates(t *testing.T) {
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
	t.Parallel()
	for _, round := range []workload.Round{1, 3, workload.Final} { // round 1 replays the interval before
		play(t, punctual(Fault{Whom: Leader, What: Drill(workload.Replay, 2, round, 0)}), allSaved, namesNobody)
	}
}

// The other pool has the same members, keys and grid, and differs in a setting.
func TestNobodyHeedsAnotherPoolOrAStranger(t *testing.T) {
	t.Parallel()
	s := punctual()
	s.Settings.DeadlineMs++
	other := newWorld(s)
	other.run()
	foreign := Harm{"another pool", func(w *world, _ *node) func() {
		for _, blank := range blanks {
			for _, m := range other.wiretap.recent[protocol.Name(blank)] {
				hand(w, m, pool.Replica(4), pool.Replica(5), pool.Agent(9999))
				switch m.(type) {
				case *protocol.Update, *protocol.Final, *protocol.Certificate, *protocol.Notice:
					hand(w, m, w.leader().party)
				}
			}
		}
		return func() {}
	}}
	for _, at := range []Moment{{Interval: 1, Message: "Report"}, {Interval: 1, Message: "Certificate"}, {Interval: 2, Message: "SealRequest"}} {
		play(t, punctual(Fault{At: at, Whom: Leader, What: foreign}), allSaved, namesNobody)
	}
}

// hand gives every node a message, as if its links had let these senders in.
func hand(w *world, m protocol.Message, senders ...pool.Party) {
	for _, from := range senders {
		for _, n := range w.nodes {
			if _, err := protocol.Decode(protocol.Encode(m), from.Role, n.party.Role); err == nil && (from.IsReplica() || n.party.IsReplica()) {
				w.after(0, func() { w.input(n, n.process, func() { w.receive(from, n, protocol.Encode(m)) }) })
			}
		}
	}
}

func TestWitnessCannotFrameTheLeader(t *testing.T) {
	t.Parallel()
	r := play(t, punctual(Fault{At: Moment{Interval: 1}, Whom: Witness, What: Framing}), allSaved, namesNobody)
	if r.Counts[string(protocol.Rejected)] == 0 || r.Counts[string(protocol.Deposed)] > 0 {
		t.Errorf("the false proofs should be rejected, and depose nobody: %v", r.Counts)
	}
}

func TestWitnessCannotUseUpTheRoundNumbers(t *testing.T) {
	t.Parallel()
	s := punctual(Fault{At: Moment{Interval: 1}, Whom: Witness, What: BurntRounds})
	s.Intervals, s.Settings.MinRounds = 1, 20
	r := play(t, s, allSaved)
	if rounds := r.Intervals[1].Rounds; rounds < 20 {
		t.Errorf("20 rounds were asked for, and %d were run", rounds)
	}
}

func TestFalseLogDoesNotWedgeRaft(t *testing.T) {
	t.Parallel()
	campaign(t, 6, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Intervals = 4, 3
		s.Faults = []Fault{
			{Whom: Replicas(3), What: FalseLog},
			{At: Moment{Interval: 1}, Whom: Replicas(1, 2), For: time.Millisecond, What: Crash(Killed, KeptDisk)},
		}
		return s
	}, allSaved)
}

func TestDishonestAgentCostsOnlyItsOwnRegion(t *testing.T) {
	t.Parallel()
	for _, harm := range []Harm{Decliner, Parrot, Absurd, Flood} {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			play(t, punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: harm}), carriesOn, namesNobody)
		})
	}
}

func TestAgentThatSpoilsEverySealCannotVetoEveryInterval(t *testing.T) {
	t.Parallel()
	for _, harm := range Spoilers {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: harm})
			s.Intervals, s.Settings.DeadlineMs = 8, 20_000
			r, saved := play(t, s), 0
			for n := uint64(2); n <= s.Intervals; n++ {
				if r.Intervals[n].Outcome.Saved() {
					saved++
				}
			}
			if saved < 4 {
				t.Errorf("only %d of the 7 intervals that it took part in were saved", saved)
			}
		})
	}
}

// The victim is first sent a header that seems newer than any that will follow.
func TestLeaderCannotShutAnAgentOutWithADecoy(t *testing.T) {
	t.Parallel()
	for _, message := range []string{"Certificate", "SealRequest"} {
		s := punctual(Fault{At: Moment{Interval: 2, Message: message, Round: 2}, Whom: Leader, What: Decoy})
		s.Punctual = false
		play(t, s, allSaved)
	}
}

func TestDrillsFaultsAreSurvivedAndNameOnlyWhomTheyProve(t *testing.T) {
	t.Parallel()
	for kind, names := range map[workload.Kind]func(Scenario, *Result) error{
		workload.Equivocate: namesTheLiars, workload.DoubleSign: namesTheLiars,
		workload.Censor: namesNobody, workload.FalseReport: namesNobody, workload.BadShare: namesNobody,
	} {
		for _, round := range []workload.Round{2, workload.Final} {
			t.Run(fmt.Sprint(kind, " in round ", round), func(t *testing.T) {
				t.Parallel()
				play(t, punctual(Fault{Whom: Leader, What: Drill(kind, 2, round, 1)}), carriesOn, names)
			})
		}
	}
}

// Replica 1 is elected by replicas 2 and 3 alone, signs a header, and loses its
// disk. With replica 2 cut off and replica 3 denying all, it wins the same Raft
// term again, and signs another header for the same round.
func TestLeaderWithAnEmptyDiskCannotBeMadeToEquivocate(t *testing.T) {
	t.Parallel()
	denial := treachery("denial", pool.ReplicaRole, func(tr traitor) plot {
		return func(p packet) []packet {
			if answer, ok := p.Message.(*protocol.Answer); ok && p.From == tr.party {
				log := raftlog.Initial()
				return carrying(p, &protocol.Answer{Nonce: answer.Nonce, Founded: true, Log: wire.Encode(&log)})
			}
			if p.To == tr.party {
				return []packet{p}
			}
			return nil
		}
	})
	elected, signed := Moment{Message: "Raft"}, Moment{Interval: 1, Message: "Round"}
	s := faulty(
		Fault{At: elected, Whom: Replicas(4, 5), For: firstOpening - 200*time.Millisecond, What: Pause},
		Fault{At: elected, Whom: Replicas(4, 5), For: firstOpening - 200*time.Millisecond, What: Cut(Both)},
		Fault{At: signed, Whom: Replicas(1), For: time.Millisecond, What: Cut(Outbound)},
		Fault{At: signed, Whom: Replicas(2), What: Cut(Both)},
		Fault{At: signed, Whom: Replicas(3), What: denial})
	signed.Delay = time.Microsecond
	s.Faults = append(s.Faults,
		Fault{At: signed, Whom: Replicas(1), For: time.Millisecond, What: Crash(Killed, EmptyDisk)},
		Fault{At: signed, Whom: Agents(0), For: time.Millisecond, What: Crash(Killed, KeptDisk)})
	s.Replicas, s.Intervals = 5, 1
	terms := map[protocol.Term]bool{}
	s.Tap = func(_, _ pool.Party, frame []byte) {
		if h, ok := protocol.PeekHeader(frame); ok && h.Leader == 1 && h.Round == 1 && h.Term.Raft() == 2 {
			terms[h.Term] = true
		}
	}
	if play(t, s, allSaved, namesNobody); len(terms) != 2 {
		t.Errorf("replica 1 should have begun round 1 twice in one Raft term: %v", terms)
	}
}
