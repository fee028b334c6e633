package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// fedEvery is an operator that changes an input so often.
func fedEvery(gap time.Duration) Harm {
	return Harm{"a feed", func(w *world, n *node) func() {
		feeding := true
		var feed func()
		feed = func() {
			if feeding {
				n.desk.change()
				w.after(gap, feed)
			}
		}
		w.after(gap*time.Duration(n.party.ID%13)/13, feed)
		return func() { feeding = false }
	}}
}

func slowAndFed(whom Target, sync time.Duration) Scenario {
	from := Moment{Interval: 2}
	s := audited(3, 3,
		Fault{At: from, Whom: whom, What: syncsTake(sync)},
		Fault{At: from, Whom: Agents(0, 1, 2, 3, 4, 5, 6), What: fedEvery(3 * time.Second)})
	s.Regions, s.Data, s.Settings.PeriodMs, s.Desks = 7, meshed(7), 60_000, true
	return s
}

func TestAgentsWithSlowDisksAndSteadyFeedsHaveTheirIntervalsSaved(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, slowAndFed(Agents(0, 1, 2, 3, 4, 5, 6), 3500*time.Millisecond), allSaved, savedWithin(time.Minute))
}

// Which speeds show it depends on where the opening falls among an agent's syncs.
func TestNoRegionWithASlowDiskAndASteadyFeedIsLeftOut(t *testing.T) {
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `regions \[[\d ]+\] are absent from interval`) {
		return
	}
	for sync := 3600 * time.Millisecond; sync <= 5200*time.Millisecond && !t.Failed(); sync += 100 * time.Millisecond {
		play(t, slowAndFed(Agents(0, 1, 2, 3, 4, 5, 6), sync), allSaved)
	}
}

func TestReplicasWithSlowDisksSaveTheirIntervalsUnderSteadyFeeds(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, slowAndFed(AllReplicas, 4*time.Second), allSaved, savedWithin(time.Minute))
}

func TestAPoolThatIsTooSlowToSaveGivesItsVerdictByTheDeadline(t *testing.T) {
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `the verdict took`) {
		return
	}
	for _, sync := range []time.Duration{5 * time.Second, 6 * time.Second, 7 * time.Second} {
		s := slowAndFed(Everyone, sync)
		s.Intervals, s.Owed = 2, false
		if took := play(t, s).Intervals[2].Took(); took > time.Minute || took < 0 {
			t.Fatalf("with syncs of %v the verdict took %v", sync, took)
		}
	}
}

func TestReplicasWithSlowDisksOutlastAnAgentsRestartUnderSteadyFeeds(t *testing.T) {
	t.Parallel()
	needsBids(t)
	if openbug.Expect(t, `interval 3 is feasible and its faults are tolerable, but`) {
		return
	}
	// Which runs show it depends on where the restart falls among the syncs.
	for run := uint64(0); run < 24 && !t.Failed(); run++ {
		s := slowAndFed(AllReplicas, []time.Duration{3800 * time.Millisecond, 2 * time.Second}[run%2])
		s.Seed = 1 + run/2
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: 3, Message: "Update"}, Whom: Agents(0), For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)})
		play(t, s)
	}
}
