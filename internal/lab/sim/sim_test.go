package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

var (
	seedsFlag = flag.String("seeds", "", "run these seeds, as `N` or `FIRST-LAST`, and not the usual few")
	logFlag   = flag.Int("log", 0, "print each run's faults and events (1), or its frames too (2)")
)

// seeds returns the seeds that the flag names, or else the first few.
func seeds(t *testing.T, usual uint64) (first, last uint64) {
	if *seedsFlag == "" {
		return 0, usual - 1
	}
	from, to, isRange := strings.Cut(*seedsFlag, "-")
	if !isRange {
		to = from
	}
	first, errFirst := strconv.ParseUint(from, 10, 64)
	last, errLast := strconv.ParseUint(to, 10, 64)
	if errFirst != nil || errLast != nil {
		t.Fatalf("-seeds %q: write N or FIRST-LAST", *seedsFlag)
	}
	return first, last
}

// traced applies the flags -admm and -log. Every scenario that a test runs passes through it.
func traced(s Scenario) Scenario {
	if *plainFlag {
		s = s.Plain()
	}
	if *logFlag > 0 {
		s.Trace, s.Frames = os.Stdout, *logFlag > 1
	}
	return s
}

// slots are shared by all campaigns. More runs at once than cores would only crowd the caches and the heap.
var slots = make(chan struct{}, runtime.GOMAXPROCS(0))

// campaign runs many seeds on all cores, and logs what they came across. The
// judge, if any, has further demands on a run that kept every promise.
func campaign(t *testing.T, usual uint64, draw func(seed uint64) Scenario, judge func(Scenario, *Result) error) {
	first, last := seeds(t, usual)
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		counts = map[string]int{}
	)
	for seed := first; seed <= last; seed++ {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			s := traced(draw(seed))
			result := Run(s)
			err := result.Failure
			if err == nil && judge != nil {
				err = judge(s, result)
			}
			if err != nil {
				t.Errorf("seed %d: %v %v", seed, err, result.Plots)
			}
			mu.Lock()
			defer mu.Unlock()
			for what, n := range result.Counts {
				counts[what] += n
			}
		})
	}
	wg.Wait()
	if t.Failed() {
		t.Logf("replay one with: go test ./internal/lab/sim -run '^%s$' -seeds N -log 1 -admm=%v", t.Name(), *plainFlag)
	} else if *seedsFlag != "" {
		for _, what := range slices.Sorted(maps.Keys(counts)) {
			t.Logf("%9d %s", counts[what], what)
		}
	}
}

// play runs one scenario, which must keep every promise and meet the demands.
func play(t *testing.T, s Scenario, demands ...func(Scenario, *Result) error) *Result {
	t.Helper()
	return judged(t, s, Run(held(traced(s))), demands...)
}

func judged(t *testing.T, s Scenario, r *Result, demands ...func(Scenario, *Result) error) *Result {
	t.Helper()
	if r.Failure != nil {
		t.Fatalf("%v\nwith the faults %v", r.Failure, s.Faults)
	}
	for _, f := range s.Faults {
		if r.Counts["fault: "+f.What.name] == 0 {
			t.Fatalf("the fault %q never struck", f.What.name)
		}
	}
	for _, demand := range demands {
		if err := demand(s, r); err != nil {
			t.Fatalf("%v\nwith the faults %v", err, s.Faults)
		}
	}
	return r
}

func namesTheLiars(_ Scenario, r *Result) error {
	if len(r.Named) == 0 || !maps.Equal(r.Named, r.Dishonest) {
		return fmt.Errorf("%v lied, and %v were named", r.Dishonest, r.Named)
	}
	return nil
}

func namesNobody(_ Scenario, r *Result) error {
	if len(r.Named) > 0 {
		return fmt.Errorf("%v were named", r.Named)
	}
	return nil
}

// allSaved demands a dispatch with no region absent for every interval.
func allSaved(s Scenario, r *Result) error {
	for n := uint64(1); n <= s.Intervals; n++ {
		if o := r.Intervals[n].Outcome; !o.Saved() {
			return fmt.Errorf("interval %d is refused: %s", n, o.Refusal.Reason)
		} else if len(o.Head.Absent) > 0 {
			return fmt.Errorf("regions %v are absent from interval %d", o.Head.Absent, n)
		}
	}
	return nil
}

func TestCalmPoolSavesEveryInterval(t *testing.T) {
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Owed, s.Replicas = true, 3+2*int(seed%2)
		if seed%4 >= 2 {
			s.Settings.DeadlineMs, s.Settings.PeriodMs = 10_000, 10_000
		}
		return s
	}, allSaved)
}

func TestMixedFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 40), Mixed, nil)
}

func TestSavingRacesRefusing(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 20), Endgame, nil)
}

func TestSeedReplaysExactly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 4, Mixed, func(s Scenario, first *Result) error {
		if again := Run(traced(Mixed(s.Seed))); again.Checksum != first.Checksum {
			return fmt.Errorf("the frames' checksum is %08x, and then %08x", first.Checksum, again.Checksum)
		}
		return nil
	})
}

// sparesTheHonest demands that a dispatch leave out dishonest regions only.
func sparesTheHonest(s Scenario, r *Result) error {
	for n := uint64(1); n <= s.Intervals; n++ {
		if o := r.Intervals[n].Outcome; o.Saved() && slices.ContainsFunc(o.Head.Absent, func(region int) bool { return !r.Dishonest[pool.Agent(region)] }) {
			return fmt.Errorf("regions %v are absent from interval %d, and not all are dishonest", o.Head.Absent, n)
		}
	}
	return nil
}

// savedWithin demands a dispatch for every interval, each within some simulated time.
func savedWithin(limit time.Duration) func(Scenario, *Result) error {
	return func(s Scenario, r *Result) error {
		for n := uint64(1); n <= s.Intervals; n++ {
			if it := r.Intervals[n]; !it.Outcome.Saved() {
				return fmt.Errorf("interval %d is refused: %s", n, it.Outcome.Refusal.Reason)
			} else if it.Took() > limit {
				return fmt.Errorf("interval %d took %v, and %v should do", n, it.Took(), limit)
			}
		}
		return nil
	}
}

// carriesOn demands that an attack cost the pool nothing but time and, at most,
// the attackers' own regions.
func carriesOn(s Scenario, r *Result) error {
	return errors.Join(savedWithin(s.Settings.Deadline())(s, r), sparesTheHonest(s, r))
}

// withThreeAndFive runs a test with three replicas and, among the long tests, with five too.
func withThreeAndFive(t *testing.T, test func(t *testing.T, replicas int)) {
	t.Parallel()
	for _, replicas := range longtest.Choose([]int{3}, []int{3, 5}) {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			test(t, replicas)
		})
	}
}

func TestRandomAttacksAreCaughtAndSurvived(t *testing.T) {
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 24), Attack, sparesTheHonest)
}

func TestNoOnePartyStopsThePoolWhileOthersCrash(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 40), Siege, nil)
}

func TestFuzzingMemberCrashesNobody(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, 9, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Replicas = 4, 3+2*int(seed%5/4)
		s.Faults = []Fault{{Whom: []Target{Agents(0), Replicas(1), Replicas(2)}[seed%3], What: Fuzzer([]float64{0.02, 0.1, 0.5}[seed/3%3])}}
		s.Owed = true
		return s
	}, nil)
}

func TestAllReplicasTogetherSealNoSkewedOrSecondDispatch(t *testing.T) {
	t.Parallel()
	schemes := []Scheme{TwoDispatches, DeratedTies, PhantomPower, RaisedPrices}
	campaign(t, 8, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Intervals = 4+int(seed%3), 1
		s.Faults = []Fault{{At: Moment{Interval: 1, Message: "Equivalent"}, Whom: Sender, For: 10 * time.Second, What: Coup(schemes[seed%4])}}
		return s
	}, func(s Scenario, r *Result) error {
		// The scheme that stays honest shows that the attacker could seal too, if
		// only the agents let it. Its first dispatch is the one that is saved.
		if o := r.Intervals[1].Outcome; schemes[s.Seed%4] == TwoDispatches && (!o.Saved() || o.Head.OpenedMs != 0) {
			return errors.New("the dispatch that the agents confirmed during the coup is not the interval's outcome")
		}
		return nil
	})
}

func TestReplicasRefuseByThemselvesWhileOneOfThemReachesAll(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 20, Exodus, nil)
}
