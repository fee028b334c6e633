package sim

import (
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// In this grid the first region's reports are up to 72 kB, and its lines 347 kB. The
// other six regions' reports are 4 to 12 kB.
var (
	lopsided = sync.OnceValue(func() *workload.Workload {
		return must(synth.Generate(synth.Options{Seed: 2, Regions: 7, Buses: 2100}))
	})
	largeRegion = pool.Agent(1)
)

// untold lines have no limit, but their agents do not know that. So large reports are still passed on.
var untold = Bandwidth{Untold: true}

// withLargeRegion is a pool on that grid, with agents on the slowest link that it allows for.
func withLargeRegion(replicas int, intervals uint64, faults ...Fault) Scenario {
	s := audited(replicas, intervals, faults...)
	s.Regions, s.Data = 7, func(interval uint64) []*grid.Region { return lopsided().Regions(int(interval)) }
	s.Bandwidth = Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
	return s
}

func TestColdStartOfALargeRegionFitsAThinLine(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s, receivers := withLargeRegion(replicas, 1), map[string]map[pool.Party]bool{}
		unlimited := s
		unlimited.Bandwidth = Bandwidth{}
		needed := play(t, unlimited, allSaved).Intervals[1].Rounds
		s.Tap = func(from, to pool.Party, frame []byte) {
			if from == largeRegion && len(frame) > 20_000 && message.PeekName(frame) != "Equivalent" {
				if receivers[string(frame)] == nil {
					receivers[string(frame)] = map[pool.Party]bool{}
				}
				receivers[string(frame)][to] = true
			}
		}
		it := play(t, s, allSaved, savedWithin(12*time.Second)).Intervals[1]
		if t.Logf("%d rounds in %v", it.Rounds, it.Took()); it.Rounds > needed+1 {
			t.Errorf("it takes %d with no limit on the lines, so some used old reports", needed)
		}
		for frame, replicas := range receivers {
			if len(replicas) > 1 {
				t.Errorf("a %s of %d bytes went to %v", message.PeekName([]byte(frame)), len(frame), replicas)
			}
		}
	})
}

// A round waits for a large report, but 150 waits of a second do not fit the deadline.
func TestLargeRegionThatIsSlowDoesNotKeepThePoolFromItsRounds(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := withLargeRegion(replicas, 2, from2(0, Slow(Outbound, limits.SlowRegion)))
		s.Bandwidth, s.Settings.MinRounds, s.Owed = untold, 150, true
		play(t, s, allSaved)
	})
}

// swallows is a replica that takes what the large region sends, and passes none of it on.
func swallows(kind string) Harm {
	return treachery("swallows "+kind, pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			_, lent := p.Message.(*signed.Objects)
			if name := message.Name(p.Message); p.From == t.party && (name == kind || lent && kind == "Report") {
				return nil
			}
			return []packet{p}
		}
	})
}

// The referee fails a run in which a sound replica would leave out a sound region.
func TestReplicasThatPassNothingOnCannotMakeALargeRegionLate(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, kind := range []string{"Report", "Lines"} {
			// As many as may be faulty, and the first that the agent would send a copy.
			s := withLargeRegion(replicas, 1)
			for turns := range replicas / 2 {
				s.Faults = append(s.Faults, Fault{At: Moment{Interval: 1}, Whom: Next(turns), What: swallows(kind)})
			}
			it := play(t, s, allSaved).Intervals[1]
			t.Logf("without the %s: %d rounds in %v", kind, it.Rounds, it.Took())
		}
	})
}

func TestWitnessesThatKeepAskingForCopiesCannotFillALargeRegionsLine(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	greedy := treachery("asks for everything", pool.ReplicaRole, func(t traitor) plot {
		need := new(message.GetByDigest)
		return func(p packet) []packet {
			switch m := p.Message.(type) {
			case *signed.Equivalent:
				if p.From == largeRegion {
					need.Digests = []pool.Hash{m.Digest(), m.Lines}
				}
			case *message.AgentStatus:
				if p.From == largeRegion {
					back := packet{From: t.party, To: largeRegion}
					return append(carrying(back, need, &message.StatusToAgent{Progress: m.Progress, Probe: m.Echo, LacksReport: true}), p)
				}
			}
			return []packet{p}
		}
	})
	t.Log(play(t, withLargeRegion(5, 1, Fault{Whom: Replicas(4, 5), What: greedy}), allSaved).Intervals[1].Took())
}

func TestLargeReportOutlivesTheLeaderThatItWasSentTo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := withLargeRegion(5, 1, Fault{At: Moment{Interval: 1, Message: "Update", Round: 3, Delay: 200 * time.Millisecond}, Whom: Leader, What: gone})
	t.Log(play(t, s, allSaved, savedWithin(14*time.Second)).Intervals[1].Took())
}

// While the line is narrow the witnesses ask for copies. Those must not make the next
// report late too, and so on for the rest of the interval.
func TestCopiesOfOneLateReportDoNotDelayAllTheRest(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		const spell = 2 * time.Second
		s := withLargeRegion(replicas, 1, Fault{At: Moment{Interval: 1, Message: "Update", Round: 3}, Whom: Agents(0), For: spell, What: Throttle(20_000)})
		t.Log(play(t, s, allSaved, savedWithin(12*time.Second+spell)).Intervals[1].Took())
	})
}

func TestLargeRegionThatSignsTwoReportsIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := withLargeRegion(3, 1, Fault{Whom: Agents(0), What: Drill(workload.DoubleSign, 1, 2, 0)})
	if r := play(t, s); !r.Named[largeRegion] {
		t.Error("the witnesses did not compare their copies with the one that the leader passed on")
	}
}

func TestAgentThatNeverConvergesCannotHaveALargeRegionLeftOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	// It is slow as well, so the large region's last reports are due when the pool hurries.
	s := withLargeRegion(5, 1, Fault{Whom: Agents(1), What: Churner}, Fault{Whom: Agents(1), What: Slow(Outbound, time.Second)})
	s.TiesOpen = true // the next test holds the liar's region as it enrolled
	t.Log(play(t, s, carriesOn).Intervals[1].Took())
}

func TestAFounderThatNeverConvergesCannotStopAPoolWithHardLimits(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	play(t, withLargeRegion(5, 1, Fault{Whom: Agents(1), What: Churner}, Fault{Whom: Agents(1), What: Slow(Outbound, time.Second)}), carriesOn)
}

func TestLargeRegionThatCannotReachTheLeaderReportsThroughAWitness(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	t.Log(play(t, withLargeRegion(5, 1, Fault{Whom: Agents(0), What: Cut(ToLeader)}), allSaved).Intervals[1].Took())
}

func TestAgentThatOnlyPretendsToBeSendingCannotUseUpTheInterval(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	pretender := treachery("always sending", pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			switch m := p.Message.(type) {
			case *message.AgentStatus:
				m.ReportBytes = 70_000
			case *signed.Report:
				// It stays just within its allowed delay, both before the pool hurries and after.
				delay := 150 * time.Millisecond
				if t.w.now-t.w.interval(m.Interval).Opened < 33*time.Second {
					delay = 2900 * time.Millisecond
				}
				t.later(delay, p)
				return nil
			}
			return []packet{p}
		}
	})
	second := Moment{Interval: 2}
	s := withLargeRegion(5, 2, Fault{At: second, Whom: Agents(0), What: Churner}, Fault{At: second, Whom: Agents(0), What: pretender})
	s.Bandwidth = untold
	t.Log(play(t, s, carriesOn).Intervals[2].Took())
}
