package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A pkg is a package that has tests.
type pkg struct {
	dir          string // from the repository's root, such as ./internal/node
	hasDeadlines bool   // in any test
	hasLongTests bool   // or may have
}

// listPackages finds the packages that match the patterns.
func listPackages(patterns []string) (packages []pkg, err error) {
	cmd := exec.Command("go", slices.Concat([]string{"list", "-e", "-test", "-json"}, patterns)...)
	cmd.Stderr = os.Stderr
	listing, err := cmd.Output()
	if err != nil {
		return nil, err
	}
	for d := json.NewDecoder(bytes.NewReader(listing)); d.More(); {
		var listed struct {
			ImportPath, Dir string
			Module          *struct{ Path string }
			Deps            []string
		}
		if err := d.Decode(&listed); err != nil {
			return nil, err
		}
		if listed.Module == nil {
			return nil, fmt.Errorf("there is no package %s", listed.ImportPath)
		}
		path, isTestProgram := strings.CutSuffix(listed.ImportPath, ".test")
		if !isTestProgram {
			continue
		}
		source, err := testSource(listed.Dir)
		if err != nil {
			return nil, err
		}
		p := pkg{dir: "." + strings.TrimPrefix(path, listed.Module.Path)}
		p.hasDeadlines = onTheClock.MatchString(p.dir) || strings.Contains(source, "\nfunc "+realTime)
		p.hasLongTests = strings.Contains(source+strings.Join(listed.Deps, " "), "lab/longtest") || strings.Contains(source, longTests)
		packages = append(packages, p)
	}
	return packages, nil
}

func testSource(dir string) (string, error) {
	names, err := filepath.Glob(filepath.Join(dir, "*_test.go"))
	var all []byte
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			return "", err
		}
		all = append(all, text...)
	}
	return string(all), err
}

// A program is the compiled tests of a package.
type program struct {
	dir, file string
	race      bool
	tests     []string // with its fuzz targets and examples
}

// compile returns the job that compiles a package's tests, and then leads to the jobs that cut makes of them.
func (p *plan) compile(dir string, race bool, cut func(program) ([]*job, error)) *job {
	prog := program{dir: dir, race: race}
	j := &job{step: "build", name: dir, rank: first, cores: 1}
	command := "go test -vet=off " + dir
	if race {
		j.name, j.rank, command = dir+" -race", raced, command+" -race"
	} else if dir == simulator {
		command = ".ci/recall/sim-test"
	}
	prog.file = filepath.Join(p.work, unfitForAName.ReplaceAllString("test"+j.name, "-"))
	j.args = []string{"sh", "-ec", command + ` -ldflags=-w -c -o "$0"; cd "$1"; "$0" -test.list .`, prog.file, dir}
	j.env, j.repeat = []string{"GOMAXPROCS=4", longTests + "=", noRaceExitSleep}, command+" -list ."
	j.then = func(output string, passed bool) ([]*job, error) {
		if !passed {
			return nil, nil
		}
		prog.tests = slices.Compact(slices.Sorted(slices.Values(listedTest.FindAllString(output, -1))))
		return cut(prog)
	}
	return j
}

// A batch says how to run some tests of a program.
type batch struct {
	step    string
	rank    rank
	long    string // the value of TIELINE_LONG_TESTS
	threads int    // GOMAXPROCS, or 0 for as many as it has cores
	flags   string // the package's own
	size    int    // the most tests in one job
}

// deal makes jobs that together run each of the tests once. Neighbours often cost alike, so they are dealt like cards.
func (b batch) deal(prog program, tests []string) (jobs []*job) {
	hands := make([][]string, (len(tests)+b.size-1)/b.size)
	for i, test := range tests {
		hands[i%len(hands)] = append(hands[i%len(hands)], test)
	}
	flags := strings.Fields(b.flags)
	how := append([]string{prog.dir}, flags...)
	if prog.race {
		how = slices.Insert(how, 0, "-race")
	}
	for i, hand := range hands {
		j := &job{step: b.step, name: strings.Join(how, " "), rank: b.rank, cores: 1, dir: prog.dir, tests: hand}
		j.env = []string{longTests + "=" + b.long}
		j.repeat = fmt.Sprintf("%s go test -count 1 -timeout 0 %s", j.env[0], j.name)
		j.args = append([]string{prog.file, "-test.paniconexit0", "-test.v", "-test.run", exactly(hand)}, flags...)
		if b.threads > 0 {
			j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", b.threads))
		}
		if len(hands) > 1 {
			j.name += fmt.Sprintf(" (%d of %d)", i+1, len(hands))
		}
		jobs = append(jobs, j)
	}
	return jobs
}

func exactly(tests []string) string { return "^(" + strings.Join(tests, "|") + ")$" }

var (
	listedTest = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)
	// A test's own output need not end its line, so these are not anchored.
	testResult  = regexp.MustCompile(`--- (PASS|SKIP|FAIL): ([^\s/]+) \(`)
	testHeading = regexp.MustCompile(`=== (RUN|PAUSE|CONT|NAME) +([^\s/]*)`)
	subtestPass = regexp.MustCompile(`^\s+--- (PASS|SKIP): `)
)

// unreported returns the tests of which a program's verbose output has no result.
func unreported(tests []string, output string) []string {
	reported := map[string]bool{}
	for _, m := range testResult.FindAllStringSubmatch(output, -1) {
		reported[m[2]] = true
	}
	return slices.DeleteFunc(slices.Clone(tests), func(test string) bool { return reported[test] })
}

// repeatFailed returns the command that repeats a job. Of its tests, that has those which failed or gave no result.
func repeatFailed(j *job, output string) string {
	if j.tests == nil {
		return j.command()
	}
	tests := unreported(j.tests, output)
	for _, m := range testResult.FindAllStringSubmatch(output, -1) {
		if m[1] == "FAIL" && slices.Contains(j.tests, m[2]) && !slices.Contains(tests, m[2]) {
			tests = append(tests, m[2])
		}
	}
	if len(tests) == 0 {
		tests = j.tests
	}
	return fmt.Sprintf("%s -run '%s'", j.command(), exactly(tests))
}

// withoutPasses takes from a program's verbose output the tests that passed, and all that they logged.
func withoutPasses(output string) string {
	type line struct{ test, text string }
	var kept []line
	current := ""
	for text := range strings.Lines(output) {
		if m := testHeading.FindStringSubmatch(text); m != nil {
			current = m[2]
		} else if m := testResult.FindStringSubmatch(text); m != nil && m[1] != "FAIL" {
			kept, current = slices.DeleteFunc(kept, func(l line) bool { return l.test == m[2] }), ""
		} else if m != nil {
			for i := range kept { // so that a pass under the other method does not take them
				if kept[i].test == m[2] {
					kept[i].test = ""
				}
			}
			kept, current = append(kept, line{"", text}), ""
		} else if !subtestPass.MatchString(text) {
			kept = append(kept, line{current, text})
		}
	}
	var all strings.Builder
	for _, l := range kept {
		all.WriteString(l.text)
	}
	return all.String()
}
