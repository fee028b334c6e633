package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// startsWithClockOff restarts a node with a wrong clock, so that it cannot notice a step.
func startsWithClockOff(by time.Duration) Harm {
	return Harm{"starts with a wrong clock", func(w *world, n *node) func() {
		w.stop(n, false)
		mend := ClockJump(by).begin(w, n)
		w.start(n)
		return mend
	}}
}

// onTheClock is a pool with the usual deadline, in which one agent suffers from just after
// interval 1 for so long.
func onTheClock(what Harm, lasts time.Duration) Scenario {
	s := punctual(Fault{At: Moment{Interval: 1, Message: "Decision", Delay: time.Second}, Whom: Agents(1), For: lasts, What: what})
	s.Settings.DeadlineMs, s.Settings.PeriodMs, s.Intervals = 60_000, 75_000, 4
	return s
}

func TestAgentWithAWrongClockCostsNoMoreThanASilentOneAndSaysWhy(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const twoIntervals = 170 * time.Second
	silent := onTheClock(Cut(Both), twoIntervals)
	cost := play(t, silent, savedWithin(time.Minute)).Intervals
	for by, cause := range map[time.Duration]string{-30 * time.Second: "clock is behind", 70 * time.Second: "clock is ahead", time.Hour: "clock is ahead"} {
		t.Run(by.String(), func(t *testing.T) {
			t.Parallel()
			s, said := onTheClock(startsWithClockOff(by), twoIntervals), ""
			s.Events = func(_ pool.Party, e machine.Event) {
				if e.Kind == machine.LeftOut {
					said = e.Detail
				}
			}
			r := play(t, s, savedWithin(time.Minute))
			for n := uint64(2); n <= 3; n++ {
				took := r.Intervals[n].Took()
				t.Logf("interval %d took %v, and %v with a silent agent", n, took, cost[n].Took())
				if took > cost[n].Took()+glance {
					t.Errorf("interval %d took longer than with a silent agent", n)
				}
			}
			if absent := r.Intervals[4].Outcome.Head.Absent; len(absent) > 0 || !strings.Contains(said, cause) {
				t.Errorf("%v are absent once the clock is right; the agent said %q", absent, said)
			}
		})
	}
}

func TestAgentThatOpenedEarlyOpensAgainOnceItsClockIsRight(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s, openings := onTheClock(startsWithClockOff(46*time.Second), 40*time.Second), map[pool.Party]int{}
	s.Intervals = 2
	s.Events = func(party pool.Party, e machine.Event) {
		if e.Kind == machine.Opened && e.Interval == 2 {
			openings[party]++
		}
	}
	it := play(t, s, allSaved).Intervals[2]
	if len(it.Outcome.Head.Absent) > 0 || it.Took() > time.Second || !slices.Contains(slices.Collect(maps.Values(openings)), 2) {
		t.Errorf("it took %v, without %v; the openings were %v", it.Took(), it.Outcome.Head.Absent, openings)
	}
}

// A witness takes a step of its clock that stays within the period. By that clock each interval's
// time is up as it opens, and the leader needs no other witness for a refusal.
func TestLiarAndAClockThatIsAheadRefuseNoInterval(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := audited(3, 3, Fault{At: Moment{Interval: 1}, Whom: Next(1), What: leap(time.Minute)},
		Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: Refuser})
	s.Regions, s.Settings.PeriodMs = 4, 75_000
	play(t, s, allSaved)
	// Agents that are kept busy with rounds must still say what their clocks show.
	s.Intervals, s.Settings.MinRounds = 2, 90
	play(t, s, allSaved)
}

// limpet is a leader that sends nothing but heartbeats, and never says that it is done with its turn.
var limpet = treachery("clings to its turn", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		if genuine, ok := p.Message.(*message.ReplicaStatus); ok && p.From == t.party {
			s := *genuine
			s.Turn, s.NewView = 1, signed.NewView{}
			return carrying(p, &s)
		} else if p.From == t.party {
			return nil
		}
		return []packet{p}
	}
})

// By one witness's clock the interval has not opened, and it takes that witness to end the turn.
func TestLiarAndAClockThatIsBehindStopNoInterval(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := audited(3, 2, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Next(1), What: leap(-time.Minute)},
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: limpet})
	s.Regions, s.Settings.PeriodMs = 4, 75_000
	play(t, s, allSaved)
}

// A pool that runs on demand takes its clocks as they are, so a leap ages the open interval.
func TestLiarAndALeapRefuseNoIntervalOnDemand(t *testing.T) {
	t.Parallel()
	s := audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: Refuser},
		Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Next(1), For: 20 * time.Second, What: leap(time.Minute)})
	s.Regions = 4
	play(t, s, allSaved)
}

func TestRegionWhoseClockIsSetRightASecondAfterTheOpeningIsInTheDispatch(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := onTheClock(startsWithClockOff(-30*time.Second), 75*time.Second) // it begins just over a second after the first opening
	s.Intervals = 2
	play(t, s, allSaved)
}
