package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/sim/referee"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func faulty(faults ...Fault) Scenario {
	s := Calm(1)
	s.Regions, s.Faults = 4, faults
	return s
}

func TestRoundTakesAtMostTenMessagesAnAgent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	perRound := func(regions int) float64 {
		s := punctual()
		s.Regions, s.Intervals, s.Settings.MinRounds = regions, 1, 25
		short := play(t, s).Intervals[1]
		s.Settings.MinRounds += 10
		long := play(t, s).Intervals[1]
		if all := float64(short.Messages) / float64(short.Rounds*regions); all > 10 {
			t.Errorf("%d agents: %.1f messages an agent a round, with opening and sealing", regions, all)
		}
		return float64(long.Messages-short.Messages) / float64((long.Rounds-short.Rounds)*regions)
	}
	if few, many := perRound(4), perRound(40); few > 10 || many > 10 {
		t.Errorf("a round takes %.1f messages an agent with 4 agents, and %.1f with 40", few, many)
	}
}

func TestSlowOrBrieflyGoneAgentIsNotAbsent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, f := range []Fault{
		{What: Slow(Outbound, time.Second)},
		{What: Cut(Both), For: 2 * time.Second},
		{What: Pause, For: 2 * time.Second},
		{What: Crash(PowerLost, EmptyDisk), For: 2 * time.Second},
	} {
		for _, message := range []string{"Report", "Certificate", "Final", "Lock"} {
			t.Run(f.What.name+" at "+message, func(t *testing.T) {
				t.Parallel()
				f := f
				f.At, f.Whom = Moment{Interval: 2, Message: message}, Agents(1)
				play(t, faulty(f), allSaved)
			})
		}
	}
}

func TestOneSlowLinkToTheLeaderHoldsUpNoStep(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const late = 2 * time.Second
	clean := play(t, punctual()).Intervals[2].Took()
	r := play(t, punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(1), What: Slow(ToLeader, late)}), allSaved)
	if lost := r.Intervals[2].Took() - clean; lost > late/2 {
		t.Errorf("it cost %v of simulated time, although the witnesses had every answer", lost)
	}
}

func TestSlowLeaderIsReplaced(t *testing.T) {
	longtest.Medium(t)
	for _, replicas := range []int{3, 5} {
		s := punctual(Fault{At: Moment{Interval: 2, Message: "Round"}, Whom: Leader, What: Slow(Outbound, 700*time.Millisecond)})
		s.Replicas, s.Settings.MinRounds = replicas, 12
		if took := play(t, s, allSaved, namesNobody).Intervals[2].Took(); took > 5*time.Second {
			t.Errorf("%d replicas: 12 rounds took %v of simulated time", replicas, took)
		}
	}
}

func TestAbsentRegionIsTakenBackIfThereIsNoDispatchWithoutIt(t *testing.T) {
	s := punctual(Fault{At: Moment{Interval: 2, Message: "Round"}, Whom: Agents(0), For: 7 * time.Second, What: Cut(Both)})
	s.Seed, s.Twists = 2, map[uint64]Twist{2: Reliance} // a grid whose first region has a generator
	if r := play(t, s, allSaved); r.Counts["returned"] == 0 {
		t.Errorf("the region should have been absent, and have returned: %v", r.Counts)
	}
}

func TestRefusalKeepsItsWordsThroughARestartOfAllReplicas(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for skip := range 12 {
		s := punctual(Fault{At: Moment{Interval: 2, Message: "Proposal", Delay: time.Duration(skip) * 10 * time.Millisecond}, Whom: AllReplicas, For: 30 * time.Second, What: Crash(Killed, KeptDisk)})
		s.Replicas, s.Twists = 5, map[uint64]Twist{2: Shortage}
		s.Intervals++ // the latest of these moments come after the refusal, and the run must last until then
		play(t, s)
	}
}

func TestAgentWhoseClockIsPutBackTakesPartAgain(t *testing.T) {
	s := punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(1), For: time.Second, What: ClockJump(50 * time.Second)})
	s.Settings.DeadlineMs, s.Settings.PeriodMs = 10_000, 10_000
	if o := play(t, s).Intervals[2].Outcome; !o.Saved() || len(o.Head.Absent) > 0 {
		t.Error("the region sat out an interval after its clock was right again")
	}
}

func TestOpeningsFromClocksThatWereAheadAreForgotten(t *testing.T) {
	longtest.Medium(t)
	s := punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0, 1, 2, 3), For: time.Second, What: ClockJump(15 * time.Second)})
	s.Settings.DeadlineMs, s.Settings.PeriodMs, s.Intervals = 3000, 3000, 7
	for n, it := range play(t, s).Intervals {
		if 2 < n && n <= s.Intervals && !it.Outcome.Saved() {
			t.Errorf("interval %d is refused, long after the clocks were put right: %s", n, it.Outcome.Refusal.Reason)
		}
	}
}

func TestDeafLeaderIsReplacedHoweverShortTheDeadline(t *testing.T) {
	s := punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0, 1, 2, 3), For: time.Minute, What: Cut(ToLeader)})
	s.Settings.DeadlineMs, s.Settings.PeriodMs, s.Intervals = 3000, 3000, 4
	if r := play(t, s); !r.Intervals[4].Outcome.Saved() {
		t.Errorf("the leader was still in place two intervals later: %s", r.Intervals[4].Outcome.Refusal.Reason)
	}
}

func TestRegionThatDoesNotOpenCostsThePatienceAndNoMore(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	costsOnePatience(t, punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0), For: 10 * time.Second, What: Cut(Both)}))
}

// A region may come back at any moment, so the time for which it was gone before the opening does not count against it.
func TestRegionThatWasGoneBeforeTheOpeningHasTheWholePatience(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := punctual(Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0), What: Cut(Both)})
	s.Settings.PeriodMs = s.Settings.DeadlineMs
	costsOnePatience(t, s)
}

// costsOnePatience demands that interval 2 waits the whole patience for the first region, and then ends at once without it.
func costsOnePatience(t *testing.T, s Scenario) {
	t.Helper()
	calm := s
	calm.Faults = nil
	patience, rounds := limits.PatienceOf(s.Settings), play(t, calm, allSaved).Intervals[2].Took()
	// The rounds may run during the wait. But no dispatch is signed before its end, and that takes two round trips to save.
	least, most := patience+4*s.Latency, patience+400*time.Millisecond
	if *plainFlag {
		// Plain rounds are many. To those of a calm interval come the tick at which the
		// patience is found to be up, and the round trip in which the absent region is audited.
		most = patience + rounds + limits.Tick + 2*s.Latency
	}
	if took := play(t, s, onlyAbsent(2, 0)).Intervals[2].Took(); took < least || took > most {
		t.Errorf("it took %v of simulated time, and should take from %v to %v with a patience of %v", took, least, most, patience)
	}
}

func TestLeaderThatDiesAtAnyStepCostsUnderTwoSeconds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	clean := play(t, faulty()).Intervals[2].Took()
	for _, message := range []string{"Update", "Certificate", "Final", "Lock", "Outcome"} {
		for _, death := range []Death{Killed, InSend} {
			t.Run(fmt.Sprintf("%s at %s", death, message), func(t *testing.T) {
				t.Parallel()
				r := play(t, faulty(Fault{At: Moment{Interval: 2, Message: message}, Whom: Leader, What: Crash(death, OldDisk)}), allSaved)
				if lost := r.Intervals[2].Took() - clean; lost > 2*time.Second {
					t.Errorf("it cost %v of simulated time", lost)
				}
			})
		}
	}
}

func TestInfeasibleIntervalIsRefusedFastWithAReplicaDown(t *testing.T) {
	t.Parallel()
	s := faulty(Fault{At: Moment{Interval: 2}, Whom: Witness, What: Crash(Killed, KeptDisk)})
	s.Twists = map[uint64]Twist{2: Shortage}
	second := play(t, s).Intervals[2]
	if o := second.Outcome; o.Saved() || o.Confirmed == nil || o.Refusal.InForce != 1 || second.Took() > 5*time.Second {
		t.Errorf("after %v: %+v", second.Took(), o)
	}
}

func TestPowerLossOfTheWholePoolKeepsEveryDispatchAndNamesNobody(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, message := range []string{"Certificate", "Final", "Lock", "Confirmation", "Outcome", "Decision"} {
		at := Moment{Interval: 2, Message: message, Round: 3}
		play(t, faulty(Fault{At: at, Whom: Everyone, For: time.Second, What: Crash(PowerLost, KeptDisk)}), allSaved, namesNobody)
	}
}

func TestEmptyDisksNeverStartASecondHistory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, whom := range map[string]Target{"replicas": AllReplicas, "all parties": Everyone} {
		var workBefore int
		work := func(r *Result) int {
			return r.Counts[string(machine.Certified)] + r.Counts[string(machine.Receipted)]
		}
		wipe := Harm{"wipe", func(w *world, n *node) func() {
			workBefore = work(w.result)
			w.trouble(n)
			w.stop(n, true)
			n.disk = disktest.New()
			w.after(time.Second, func() { w.start(n) })
			return func() {}
		}}
		w := newWorld(traced(faulty(Fault{At: Moment{Interval: 2}, Whom: whom, What: wipe})))
		r := w.run()
		if v, _ := r.Failure.(*referee.Violation); v == nil || v.Check != "liveness" {
			t.Fatalf("%s: the pool should wait for ever, but: %v", name, r.Failure)
		}
		if work(r) > workBefore ||
			slices.ContainsFunc(w.replicas, func(n *node) bool { return n.ledger.Last() > 0 || !n.replica.Snapshot().Recovering }) {
			t.Errorf("%s: replicas with empty disks went to work", name)
		}
	}
}

// A member sends thousands of well-signed mutants of every kind, while a cut keeps
// the interval open, since its end would clear most of what they pile up.
func TestFloodDoesNotMakeANodeGrowWithoutBound(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, flooder := range []Target{Agents(0), Leader} {
		var sizes []int
		flood := Harm{"flood of mutants", func(w *world, n *node) func() {
			w.corrupt(n.party)
			for range 4 {
				for range 3000 {
					tr := traitor{w, n}
					frame, to := message.Encode(tr.fuzz(tr.anyMessage())), pick(w.rng, w.replicas[2], w.agents[1])
					if to.party.Role != n.party.Role || to.replica != nil {
						w.receive(n.party, to, frame)
						w.step(to, to.process)
					}
				}
				sizes = append(sizes, weigh(w.replicas[2].replica)+weigh(w.agents[1].agent))
			}
			return func() {}
		}}
		play(t, faulty(Fault{At: Moment{Interval: 2, Message: "Certificate", Round: 2, Delay: 1}, Whom: flooder, What: flood}))
		if first, last := sizes[0], sizes[len(sizes)-1]; last > 2*first {
			t.Errorf("a replica and an agent together grow to %v bytes", sizes)
		}
	}
}

// weigh estimates the memory that a state machine holds, but for what it shares.
func weigh(machine any) (bytes int) {
	shared := []reflect.Type{reflect.TypeFor[*pool.Pool](), reflect.TypeFor[*pool.Roster](), reflect.TypeFor[*ledger.Ledger]()}
	type object struct { // a struct and its first field have one address
		address uintptr
		of      reflect.Type
	}
	seen := map[object]bool{}
	var walk func(v reflect.Value)
	walk = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			if !v.IsNil() && !seen[object{v.Pointer(), v.Type()}] && !slices.Contains(shared, v.Type()) {
				seen[object{v.Pointer(), v.Type()}], bytes = true, bytes+int(v.Type().Elem().Size())
				walk(v.Elem())
			}
		case reflect.Interface:
			walk(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case reflect.Slice, reflect.Array:
			if v.Kind() == reflect.Slice {
				bytes += v.Len() * int(v.Type().Elem().Size())
			}
			for i := 0; i < v.Len() && v.Type().Elem().Size() > 1; i++ {
				walk(v.Index(i))
			}
		case reflect.Map:
			bytes += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
			for it := v.MapRange(); it.Next(); {
				walk(it.Value())
			}
		}
	}
	walk(reflect.ValueOf(machine))
	return bytes
}

func TestAgentDoesNotSealPastTheDeadlineByItsOwnClock(t *testing.T) {
	t.Parallel()
	r := play(t, faulty(Fault{At: Moment{Interval: 2, Message: "Final"}, Whom: Agents(1), For: 2 * time.Second, What: ClockJump(31 * time.Second)}))
	if took := r.Intervals[2].Took(); took < 2*time.Second {
		t.Errorf("interval 2 was committed after %v, while that clock was still past the deadline", took)
	}
}
