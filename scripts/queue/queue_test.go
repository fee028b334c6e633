package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// drained runs jobs through both stages, and returns the report.
func drained(t *testing.T, jobs ...*job) string {
	t.Setenv("TMPDIR", t.TempDir())
	var out strings.Builder
	r, err := newReport(&out)
	if err != nil {
		t.Fatal(err)
	}
	cores, err := usableCores()
	if err != nil {
		t.Fatal(err)
	}
	q := &queue{report: r, chosen: regexp.MustCompile(""), times: times{}, lastChance: time.Now().Add(time.Hour)}
	q.add(jobs)
	q.drain(cores[:1], false)
	q.drain(cores[:1], true)
	if failed := r.finish(); failed == strings.HasSuffix(out.String(), " 0 failed\n") {
		t.Errorf("failed is %v after\n%s", failed, &out)
	}
	return out.String()
}

func shell(name, script string) *job {
	return &job{step: "step", name: name, cores: 4, args: []string{"sh", "-c", script}, repeat: "again " + name}
}

func TestAFailureIsToldAtOnceAndAtTheEndAndTheRestGoesOn(t *testing.T) {
	parent := shell("parent", "true")
	parent.then = func(string, bool) ([]*job, error) { return []*job{shell("child", "true")}, nil }
	silent := shell("silent", "echo '--- PASS: TestA (0.00s)'")
	silent.tests = []string{"TestA", "TestB"}
	out := drained(t, shell("bad", "echo why; false"), parent, silent)
	if strings.Count(out, "    why\n") != 2 || !strings.Contains(out, "again silent -run '^(TestB)$'") {
		t.Errorf("the report is\n%s", out)
	}
	if !strings.HasSuffix(out, "\n2 passed, 2 failed\n") {
		t.Errorf("the report is\n%s", out)
	}
}

func TestOnlyTheWithheldShareStartsAnotherPlay(t *testing.T) {
	// A play is the percentage that the host withholds from it, and how it ends.
	for plays, passes := range map[string]bool{
		"0 good":                  true,
		"20 late":                 false,
		"50 late, 0 good":         true,
		"50 good, 0 late":         false,
		"50 wrong, 0 good":        false,
		"50 good, 30 late, 40 ok": false,
		"50 late, 30 good, 40 ok": true,
	} {
		dir, script := t.TempDir(), "case $PLAY in "
		for i, play := range strings.Split(plays, ", ") {
			percent, end, _ := strings.Cut(play, " ")
			script += fmt.Sprintf("%d) printf %s >withheld; echo %s >>played; echo %[3]s; %v;; ", i+1, percent, end, end == "good" || end == "ok")
		}
		j := shell("play", script+"*) echo extra >>played;; esac")
		j.dir, j.deadlines = dir, &deadlines{seconds: 1, isWrong: func(output string) bool { return output == "wrong\n" }}
		standInForTheHost(t, filepath.Join(dir, "withheld"))
		out := drained(t, j)
		played, _ := os.ReadFile(filepath.Join(dir, "played"))
		if strings.HasSuffix(out, " 0 failed\n") != passes || strings.Count(string(played), "\n") != strings.Count(plays, ",")+1 {
			t.Errorf("%s: the plays were %q, and the report is\n%s", plays, played, out)
		}
	}
}

// standInForTheHost withholds, once, the percentage that a job writes to a file.
func standInForTheHost(t *testing.T, file string) {
	var all, withheld atomic.Uint64
	real := sampleCores
	t.Cleanup(func() { sampleCores = real })
	sampleCores = func([]int) sample {
		var percent uint64
		text, _ := os.ReadFile(file)
		if _, err := fmt.Sscan(string(text), &percent); err == nil {
			_ = os.Remove(file)
			return sample{all.Add(100), withheld.Add(percent)}
		}
		return sample{all.Load(), withheld.Load()}
	}
}

func TestAShortSpellIsNotLostInALongPlay(t *testing.T) {
	stat := func(steal, idle int) string {
		return fmt.Sprintf("cpu  1 9 9 9 9 9 9 9 9 9\ncpu0 0 0 0 7 0 0 0 999 0 0\ncpu1 0 0 0 %d 0 0 0 %d 0 0\nintr 5\n", idle, steal)
	}
	var samples []sample
	for second := range 100 {
		steal := 100 * min(max(second-50, 0), 5)
		samples = append(samples, parseStat(stat(steal, 100*second-steal), []int{1}))
	}
	if worst, whole := worstShare(samples, 10), worstShare(samples, 1000); worst != 0.5 || whole != 5.0/99 {
		t.Errorf("the worst share is %v, and the whole %v", worst, whole)
	}
}

func TestTheJobsHoldEveryTestAndSeedOnce(t *testing.T) {
	prog := program{dir: simulator, tests: []string{"TestHunt", "TestRealTimePool"}}
	for i := range 95 {
		prog.tests = append(prog.tests, fmt.Sprint("Test", i))
	}
	want := map[string]int{"clock TestRealTimePool": 1}
	for _, c := range campaigns {
		for word := range strings.SplitSeq(c.tests, "|") {
			prog.tests = append(prog.tests, "Test"+word)
			for seed := range c.seeds {
				want[fmt.Sprint("simulator Test", word, " ", seed)] = 1
			}
		}
	}
	for _, test := range slices.Delete(slices.Clone(prog.tests), 1, 2) {
		want["tests "+test+" -admm"], want["tests "+test+" -admm=false"] = 1, 1
	}
	p := &plan{steps: []string{"tests", "clock", "simulator"}}
	jobs, err := p.cut(pkg{dir: simulator}, prog)
	if err != nil {
		t.Fatal(err)
	}
	for _, j := range jobs {
		chosen, flags := regexp.MustCompile(j.args[4]), strings.Join(j.args[5:], " ")
		for _, test := range prog.tests {
			var first, last int
			if !chosen.MatchString(test) {
				continue
			} else if _, err := fmt.Sscanf(flags, "-seeds %d-%d", &first, &last); err != nil {
				want[strings.TrimSpace(j.step+" "+test+" "+flags)]--
				continue
			}
			for seed := first; seed <= last; seed++ {
				want[fmt.Sprint(j.step, " ", test, " ", seed)]--
			}
		}
	}
	for run, missing := range want {
		if missing != 0 {
			t.Errorf("%s is missing %d times", run, missing)
		}
	}
	prog.tests = slices.DeleteFunc(prog.tests, func(test string) bool { return test == "TestAThiefOf" })
	if _, err := p.cut(pkg{dir: simulator}, prog); err == nil {
		t.Error("a campaign that has lost its test is passed over")
	}
}

func TestAReportKeepsWhatFailedUnderEitherMethod(t *testing.T) {
	got := withoutPasses(`=== RUN   TestA
    a_test.go:1: noise
=== RUN   TestB/case
    b_test.go:1: the cause
--- PASS: TestA (0.00s)
--- FAIL: TestB (0.00s)
    --- PASS: TestB/other (0.00s)
=== RUN   TestB
--- PASS: TestB (0.00s)
=== RUN   TestA
panic: no
`)
	if want := "    b_test.go:1: the cause\n--- FAIL: TestB (0.00s)\npanic: no\n"; got != want {
		t.Errorf("it keeps\n%s", got)
	}
}

func TestADisturbedPlayIsExcusedOnlyWhatLatenessExplains(t *testing.T) {
	for output, wrong := range map[string]bool{
		"seed 24: FAILED keeps_going: interval 3 was refused":                    false,
		"seed 24: FAILED leads_in_turn: round 2 of interval 3 has two headers":   true,
		"seed 24: FAILED catches_up: replica-2 gave Share before it caught up":   true,
		"seed 24: FAILED keeps_going: late\nseed 24: FAILED one_outcome: forked": true,
	} {
		if breaksAnUntimedPromise(output) != wrong {
			t.Errorf("%q counts: %v", output, !wrong)
		}
	}
	for output, wrong := range map[string]bool{
		"--- FAIL: TestRealTimePool (4.00s)":                           false,
		"WARNING: DATA RACE":                                           true,
		"=== RUN TestRealTimePool\nfatal error: concurrent map writes": true,
	} {
		if ofTests.isWrong(output) != wrong {
			t.Errorf("%q counts: %v", output, !wrong)
		}
	}
}
