package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A report tells of each failure when it happens, and again at the end. It is safe for concurrent use.
type report struct {
	out   io.Writer
	began time.Time
	logs  string // a folder, which is kept if anything fails

	mu       sync.Mutex
	runs     int
	passed   int
	failures []string
	repeats  []string
	steps    map[string]*tally
}

type tally struct {
	jobs, failed       int
	processor, longest time.Duration
	peakMB             int64
	ended              time.Duration
}

func newReport(out io.Writer) (*report, error) {
	logs, err := os.MkdirTemp("", "tieline-ci-logs-")
	return &report{out: out, began: time.Now(), logs: logs, steps: map[string]*tally{}}, err
}

func (r *report) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	seconds := int(time.Since(r.began).Seconds())
	fmt.Fprintf(r.out, "[%02d:%02d] %s\n", seconds/60, seconds%60, fmt.Sprintf(format, args...))
}

var unfitForAName = regexp.MustCompile(`[^\w.]+`)

func (r *report) newLog(j *job) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.runs++
	return filepath.Join(r.logs, fmt.Sprintf("%d-%.100s", r.runs, unfitForAName.ReplaceAllString(j.title(), "-")))
}

func (r *report) add(j *job, o outcome) {
	if o.err != nil {
		r.say("FAILED %s", describe(j, o))
	} else if j.shown && o.output != "" {
		r.say("ok %s\n%s", describeRun(j, o), excerpt(o.output))
	} else if j.deadlines != nil || o.took > time.Minute {
		r.say("ok %s", describeRun(j, o))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.steps[j.step] == nil {
		r.steps[j.step] = new(tally)
	}
	t := r.steps[j.step]
	t.jobs, t.processor, t.ended = t.jobs+1, t.processor+o.processor, time.Since(r.began)
	t.longest, t.peakMB = max(t.longest, o.took), max(t.peakMB, o.peakMB)
	if o.err == nil {
		r.passed++
		return
	}
	t.failed++
	r.failures, r.repeats = append(r.failures, describe(j, o)), append(r.repeats, repeatFailed(j, o.output))
}

// disturbed tells of a play that another will follow.
func (r *report) disturbed(j *job, o outcome) {
	if o.err != nil {
		r.say("No verdict yet, and it is played again: %s", describe(j, o))
	} else {
		r.say("%s is played again: the host withheld %.0f%% of its cores.", j.title(), 100*o.withheld)
	}
}

func describeRun(j *job, o outcome) string {
	withheld := ""
	if j.deadlines != nil {
		withheld = fmt.Sprintf(", up to %.0f%% withheld", 100*o.withheld)
	}
	return fmt.Sprintf("%s (%.0f s, %.0f s of processor time%s)", j.title(), o.took.Seconds(), o.processor.Seconds(), withheld)
}

var passedPackage = regexp.MustCompile(`(?m)^(ok  |\?   )\t.*\n`)

func describe(j *job, o outcome) string {
	output := passedPackage.ReplaceAllString(o.output, "")
	if j.tests != nil {
		output = withoutPasses(output)
	}
	return fmt.Sprintf("%s: %v\n%s\n  log:    %s\n  repeat: %s",
		describeRun(j, o), o.err, excerpt(output), o.log, repeatFailed(j, o.output))
}

// excerpt indents a text, and leaves out the middle of a long one.
func excerpt(text string) string {
	const kept = 40
	lines := strings.Split(strings.TrimRight(text, "\n"), "\n")
	if len(lines) > 2*kept+1 {
		lines = slices.Replace(lines, kept, len(lines)-kept, fmt.Sprintf("[%d lines are left out]", len(lines)-2*kept))
	}
	for i, line := range lines {
		lines[i] = fmt.Sprintf("    %.1000s", line)
	}
	return strings.Join(lines, "\n")
}

func (r *report) progress(running map[*job]time.Time, waiting int) {
	r.mu.Lock()
	passed, failed := r.passed, len(r.failures)
	r.mu.Unlock()
	oldest := slices.MinFunc(slices.Collect(maps.Keys(running)), func(a, b *job) int { return running[a].Compare(running[b]) })
	r.say("So far %d jobs have passed and %d have failed. %d run and %d wait. The oldest, at %.0f s, is %s",
		passed, failed, len(running), waiting, time.Since(running[oldest]).Seconds(), oldest.title())
}

// finish prints the summary, once all jobs have ended.
func (r *report) finish() (failed bool) {
	for _, failure := range r.failures {
		fmt.Fprintf(r.out, "\nFAILED %s\n", failure)
	}
	fmt.Fprintf(r.out, "\n%-16s %5s %7s %12s %10s %8s %9s\n", "step", "jobs", "failed", "processor s", "longest s", "peak MB", "ended at")
	for _, step := range slices.Sorted(maps.Keys(r.steps)) {
		t := r.steps[step]
		fmt.Fprintf(r.out, "%-16s %5d %7d %12.0f %10.0f %8d %9.0f\n",
			step, t.jobs, t.failed, t.processor.Seconds(), t.longest.Seconds(), t.peakMB, t.ended.Seconds())
	}
	fmt.Fprintf(r.out, "It took %.0f s.\n", time.Since(r.began).Seconds())
	if len(r.failures) == 0 {
		_ = os.RemoveAll(r.logs)
	} else {
		fmt.Fprintf(r.out, "To repeat what failed:\n  %s\n", strings.Join(r.repeats, "\n  "))
	}
	fmt.Fprintf(r.out, "%d passed, %d failed\n", r.passed, len(r.failures))
	return len(r.failures) > 0
}
