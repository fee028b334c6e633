package drill

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/cputime"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// built is the real program, built once for all tests.
var built string

func binary(t *testing.T) string {
	childtest.ReadsProgram(t)
	return built
}

// poolsAtOnce is how many tests play side by side, unless -parallel says otherwise. A pool is seven processes, and
// this one is the network of them all. With a pool for each core it holds frames for so long that leaders are deposed.
func poolsAtOnce() int {
	if cputime.Inflated {
		return max(1, runtime.GOMAXPROCS(0)/4)
	}
	return max(2, runtime.GOMAXPROCS(0)/2)
}

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(poolsAtOnce())); err != nil { // before the command line is read
		panic(err)
	}
	dir, err := os.MkdirTemp("", "drill-test-")
	if err != nil {
		panic(err)
	}
	built = filepath.Join(dir, "tieline")
	status := 1
	if out, err := exec.Command("go", "build", "-o", built, "tieline.dev/tieline/cmd/tieline").CombinedOutput(); err != nil {
		fmt.Printf("building tieline: %v\n%s", err, out)
	} else {
		status = pooltest.UnderBothMethods(m)
	}
	os.RemoveAll(dir)
	os.Exit(status)
}

// small is a workload of seven regions, so that two may be absent.
func small(t *testing.T, intervals int, faults ...workload.Fault) *workload.Workload {
	t.Helper()
	w, err := synth.Generate(synth.Options{Buses: 140, Regions: 7, Intervals: intervals, Seed: 1, AgentsPerProcess: 2})
	if err != nil {
		t.Fatal(err)
	}
	w.Scenario.Faults, w.Scenario.Method = faults, pooltest.Method()
	return w
}

// A result is a drill that has been played and checked.
type result struct {
	*workload.Report
	t   *testing.T
	dir string
}

// play runs a drill with its record. It checks what must hold of every one:
// each dispatch is genuine, chained and optimal, and each proof names whom the
// report says.
func play(t *testing.T, w *workload.Workload, options Options) result {
	t.Helper()
	options.Out, options.Binary, options.Progress, options.Record = resultFolder(t), binary(t), t.Output(), true
	if err := Run(t.Context(), w, options); err != nil {
		t.Fatal(err)
	}
	report := new(workload.Report)
	data, err := os.ReadFile(filepath.Join(options.Out, "report.json"))
	if err == nil {
		err = json.Unmarshal(data, report)
	}
	if err != nil || len(report.Intervals) != w.Scenario.Intervals || len(report.Crashes) > 0 {
		t.Fatalf("the report is %+v: %v", report, err)
	}
	r := result{report, t, options.Out}
	p, err := folder.ReadPool(filepath.Join(r.dir, "pool.json"), pool.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	var previous pool.Hash
	for _, entry := range report.Intervals {
		if runtime.GOOS == "linux" && slices.Max(slices.Collect(maps.Values(entry.PeakMemoryBytes))) < 1<<20 {
			t.Errorf("interval %d has no figures for memory: %v", entry.Interval, entry.PeakMemoryBytes)
		}
		if entry.Status == workload.Saved {
			previous = r.checkDispatch(w, p, entry, previous)
		}
		for _, a := range entry.Accused {
			if proof, err := document.ReadProof(p, r.file(a.Proof)); err != nil || proof.Accused().String() != a.Party {
				t.Errorf("%s is no proof against %s: %v", a.Proof, a.Party, err)
			}
		}
	}
	r.checkNoProcessIsLeft()
	return r
}

// resultFolder is like t.TempDir, but outlasts a test that fails. A failure on real processes may never come again.
func resultFolder(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "drill-result-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the logs are kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func (r result) file(name string) []byte {
	r.t.Helper()
	data, err := os.ReadFile(filepath.Join(r.dir, name))
	if err != nil {
		r.t.Fatal(err)
	}
	return data
}

func (r result) checkDispatch(w *workload.Workload, p *pool.Pool, entry workload.IntervalReport, previous pool.Hash) pool.Hash {
	v, err := document.ReadOutcome(p, r.file(fmt.Sprintf("dispatches/%d.json", entry.Interval)))
	if err != nil || v.Dispatch.Previous != previous {
		r.t.Fatalf("dispatch %d is not genuine, or not chained: %v", entry.Interval, err)
	}
	d := gridtest.NewDispatch()
	for _, g := range v.Dispatch.Generators {
		d.MW[g.Gen] = g.MW
	}
	for _, b := range v.Dispatch.Buses {
		d.LMP[b.Bus] = b.LMP
	}
	for _, c := range v.Dispatch.Constraints {
		d.Shadow[c.Branch] = c.ShadowPrice
	}
	if len(entry.Absent) == 0 {
		if err := gridtest.CheckOptimal(w.Regions(entry.Interval), d); err != nil {
			r.t.Errorf("dispatch %d: %v", entry.Interval, err)
		}
	}
	return v.Dispatch.Digest
}

// checkNoProcessIsLeft looks, on Linux, for any that names the result folder.
func (r result) checkNoProcessIsLeft() {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), r.dir+"/") {
			r.t.Errorf("a process is left: %q", command)
		}
	}
}

// expect checks that an interval was saved without just these regions, and with
// just these parties named. "replica" stands for any replica.
func (r result) expect(interval int, absent []int, named ...string) {
	r.t.Helper()
	entry := r.Intervals[interval-1]
	ok := slices.EqualFunc(entry.Accused, named, func(a workload.Accusation, party string) bool { return strings.HasPrefix(a.Party, party) })
	if !ok || entry.Status != workload.Saved || !slices.Equal(entry.Absent, absent) {
		r.t.Errorf("interval %d should be saved, with %v absent and %v named, but is %+v", interval, absent, named, entry)
	}
}

func (r result) expectClean(intervals ...int) {
	r.t.Helper()
	for _, n := range intervals {
		r.expect(n, nil)
	}
}
