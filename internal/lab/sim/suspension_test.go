package sim

import (
	"errors"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// suspension stops a machine and its monotonic clock. It wakes with the right time of day, and
// the referee excuses it until that has been on probation.
func suspension(lasts time.Duration) Harm {
	return Harm{"suspension", func(w *world, n *node) func() {
		believed, wake := lasts+pool.Probation(lasts), Pause.begin(w, n)
		w.mended = max(w.mended, w.now+believed+convalescence)
		w.progress = w.now + lasts // or the run would take the halt for its end
		w.after(believed+respawn, w.trouble(n))
		w.after(lasts, func() {
			n.slept += lasts
			wake()
		})
		return func() {}
	}}
}

// The referee holds every seal to the deadline by the true time. Interval 2 opens at 65 s, and interval 5 at 260 s.
func TestSuspendedMachinesSealNothingLateAndRecoverByThemselves(t *testing.T) {
	longtest.Only(t)
	targets := map[string]Target{"all": Everyone, "the replicas": AllReplicas, "the agents": Agents(0, 1, 2, 3), "half the agents": Agents(0, 1)}
	moments := map[string]Moment{
		"between intervals": {Interval: 2, Message: "Decision", Delay: time.Second},
		"in the rounds":     {Interval: 2, Message: "Update"},
		"before the seal":   {Interval: 2, Message: "Final"},
	}
	for whom, target := range targets {
		for when, moment := range moments {
			t.Run(whom+" "+when, func(t *testing.T) {
				t.Parallel()
				s := audited(3, 6, Fault{At: moment, Whom: target, What: suspension(130 * time.Second)})
				s.Regions, s.Data, s.Settings.PeriodMs, s.Owed = 4, meshed(4), 65_000, false
				play(t, s, onTheTimetable, func(_ Scenario, r *Result) error {
					for _, it := range []*Interval{r.Intervals[4], r.Intervals[5]} {
						if it != nil && it.Outcome.Saved() && len(it.Outcome.Head.Absent) == 0 {
							return nil
						}
					}
					return errors.New("the first interval to open after they woke lacks a whole dispatch")
				})
			})
		}
	}
}

// Nobody can tell this from a day's suspension, so nothing is sealed while it lasts.
func TestALeapOfEveryClockThatLastsForPeriodsCostsOnlyThose(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	at := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
	unsure := Harm{"a leap of a day", func(w *world, n *node) func() {
		untroubled, mend := w.trouble(n), leap(24*time.Hour).begin(w, n)
		w.mended = max(w.mended, w.now+time.Minute)
		return func() {
			mend()
			untroubled()
		}
	}}
	s := periodic(audited(3, 5, Fault{At: at, Whom: Everyone, For: 57 * time.Second, What: unsure}))
	s.Owed = false
	r := play(t, s, onTheTimetable)
	for n, want := range map[uint64]bool{2: false, 4: true, 5: true} {
		if saved := r.Intervals[n].Outcome.Saved(); saved != want {
			t.Errorf("interval %d is saved: %t", n, saved)
		}
	}
}

// This pins a limit: see SECURITY.md. Until it is mended, this run is that of a suspension of ten minutes.
func TestALeapOfEveryClockThatOutlastsItsProbationUsesUpOnlyItsOwnLength(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const by = 10 * time.Minute
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	p.unjudged = true
	settings, first := p.pool.Current().Settings, p.replicas[0]
	skew := func(d time.Duration) {
		for _, n := range p.nodes {
			n.skew = d
		}
	}
	skew(by)
	if p.idle(pool.Probation(by) - time.Second); first.committed() > settings.IntervalAt(epoch.Add(p.now)) {
		t.Fatal("the future is refused while the leap is on probation")
	}
	p.idle(5 * time.Second)
	used := settings.IntervalAt(epoch.Add(p.now + by))
	if last := first.committed(); last+1 < used || last > used {
		t.Fatalf("the clocks show interval %d, and the ledger ends at %d", used, last)
	}
	skew(0)
	if p.untilDeadline(used + 1); first.committed() != used+1 || !p.outcomeAt(first, used+1).Saved() {
		t.Error("the first interval beyond the leap is not saved by its deadline")
	}
}
