package drill

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
)

// centres is a workload in which each copy has a process of its own.
func centres(t *testing.T, count, intervals int, faults ...workload.Fault) *workload.Workload {
	t.Helper()
	w, err := synth.Generate(synth.Options{Buses: 20 * count, Regions: count, Intervals: intervals, Seed: 1, AgentsPerProcess: 1})
	if err != nil {
		t.Fatal(err)
	}
	w.Scenario.Faults, w.Scenario.Method = faults, pooltest.Method()
	return w
}

// expectAllClean demands the optimum for every input, with nobody absent or named.
func (r result) expectAllClean() {
	for _, entry := range r.Intervals {
		r.expectClean(entry.Interval)
	}
}

// In a pool of three every region is needed. Each first copy speaks when it is first struck, and follows the next time.
func TestEitherCopyIsLostAtEachStep(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, kind := range []workload.Kind{workload.Kill, workload.Pause, workload.Cut} {
		for _, standbys := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, " standbys ", standbys), func(t *testing.T) {
				t.Parallel()
				var faults []workload.Fault
				for i, round := range []workload.Round{1, workload.Final, workload.Confirm, workload.Final, workload.Confirm, 1} {
					faults = append(faults, scripted{Kind: kind, Interval: 2 + i, Round: round, Agents: regions{1 + i%3}})
				}
				play(t, centres(t, 3, 1+len(faults), faults...), Options{Standbys: true, strikesStandbys: standbys}).expectAllClean()
			})
		}
	}
}

// The side that is left has every replica, which is the most that lying replicas could do for it.
func TestNeitherAllFirstCopiesNorAllStandbysSaveAnything(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const apartS = 6 // far longer than a takeover
	for _, standbys := range []bool{false, true} {
		w := centres(t, 4, 3, scripted{Kind: workload.Cut, Interval: 2, Round: 1, Agents: regions{1, 2, 3, 4}, ForS: apartS})
		r := play(t, w, Options{Standbys: true, strikesStandbys: standbys})
		if r.expectAllClean(); r.Intervals[1].Seconds < apartS {
			t.Errorf("one side has saved the interval, after %g s", r.Intervals[1].Seconds)
		}
	}
}

func TestAThirdOfTheCentresAndTheLeaderAreLostAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for count, lost := range map[int]regions{3: {2}, 7: {1, 4, 6}} {
		w := centres(t, count, 3,
			scripted{Kind: workload.Kill, Interval: 2, Round: 1, Agents: lost, UntilInterval: 3},
			scripted{Kind: workload.Kill, Interval: 2, Round: 1, Replica: workload.Leader, UntilInterval: 3})
		play(t, w, Options{Standbys: true}).expectAllClean()
	}
}
