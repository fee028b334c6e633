package sim

import (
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

func traced(s Scenario) Scenario {
	if *logFlag > 0 {
		s.Trace, s.Frames = os.Stdout, *logFlag > 1
	}
	return s
}

// campaign runs many seeds on all cores, and logs what they came across. The
// judge, if any, has further demands on a run that kept every promise.
func campaign(t *testing.T, usual uint64, draw func(seed uint64) Scenario, judge func(Scenario, *Result) error) {
	first, last := seeds(t, usual)
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		counts = map[string]int{}
		slots  = make(chan struct{}, runtime.GOMAXPROCS(0))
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
				t.Errorf("seed %d: %v", seed, err)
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
		t.Logf("replay one with: go test ./internal/sim -run '^%s$' -seeds N -log 1", t.Name())
	} else if *seedsFlag != "" {
		for _, what := range slices.Sorted(maps.Keys(counts)) {
			t.Logf("%9d %s", counts[what], what)
		}
	}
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
	campaign(t, 4, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Punctual, s.Replicas = true, 3+2*int(seed%2)
		if seed%4 >= 2 {
			s.Settings.DeadlineMs, s.Settings.PeriodMs = 10_000, 10_000
		}
		return s
	}, allSaved)
}

func TestMixedFaultsBreakNoPromise(t *testing.T) { campaign(t, 60, Mixed, nil) }

func TestSeedReplaysExactly(t *testing.T) {
	campaign(t, 8, Mixed, func(s Scenario, first *Result) error {
		if again := Run(Mixed(s.Seed)); again.Checksum != first.Checksum {
			return fmt.Errorf("the frames' checksum is %08x, and then %08x", first.Checksum, again.Checksum)
		}
		return nil
	})
}
