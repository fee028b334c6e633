package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// steps lists all that a change must pass. Those with no function here are made of each package's tests: see suites.go.
var steps = []struct {
	name string
	jobs func(*plan) []*job
}{
	{"format", inScript(1)},
	{"vet", inScript(4)},
	{"staticcheck", inScript(4)},
	{"lint", inScript(1)},
	{"vulnerabilities", inScript(1)},
	{"deploy", inScript(1)},
	{"readme", (*plan).readme},
	{"tests", nil},
	{"race", nil},
	{"simulator", nil},
	{"sweep", nil},
	{"mutants", withWorkers("go run ./scripts/mutants -jobs %d", 6)},
	{"model", withWorkers("model/run -jobs %d", 3)},
	{"judge", (*plan).judge},
	{"release", (*plan).release},
	{"clock", nil},
	{"promises", (*plan).promises},
	{"upgrade", (*plan).upgrade},
	{"drills", (*plan).drills},
}

// A plan is what one run has been asked for.
type plan struct {
	steps    []string
	patterns []string // of packages, or nil for all
	packages []pkg
	cores    int
	work     string // a folder for what one job leaves for another
}

func (p *plan) has(step string) bool { return slices.Contains(p.steps, step) }

func (p *plan) scope() []string {
	if p.patterns == nil {
		return []string{"./..."}
	}
	return p.patterns
}

// precompile is the command that fills Go's cache, or each job would compile the same at once. It links nothing.
func (p *plan) precompile(flags ...string) []string {
	return slices.Concat([]string{"go", "list", "-export", "-f", `{{""}}`}, flags, p.scope())
}

// jobs returns the job that leads to all others.
func (p *plan) jobs() []*job {
	build := &job{step: "build", cores: p.cores, args: p.precompile(), repeat: "go build ./..."}
	build.then = func(string, bool) (jobs []*job, _ error) {
		for _, s := range steps {
			if s.jobs == nil || !p.has(s.name) {
				continue
			}
			for _, j := range s.jobs(p) {
				j.step = s.name
				if j.args[0] == ".ci/run" {
					j.args, j.repeat = append(j.args, s.name), ".ci/run "+s.name
				}
				jobs = append(jobs, j)
			}
		}
		return append(jobs, p.suites()...), nil
	}
	return []*job{build}
}

// scripted runs the function in .ci/run that has the name of the job's step.
var scripted = []string{".ci/run", "--step"}

func inScript(cores int) func(*plan) []*job {
	return func(*plan) []*job { return []*job{{rank: first, cores: cores, args: scripted, shown: true}} }
}

func withWorkers(command string, workers int) func(*plan) []*job {
	return func(p *plan) []*job {
		args := strings.Fields(fmt.Sprintf(command, min(workers, p.cores)))
		return []*job{{rank: lengthy, cores: workers, args: args, shown: true}}
	}
}

func skipped(why string) []*job {
	return []*job{{cores: 1, args: []string{"echo", "skipped:", why}, shown: true}}
}

func judgeFile() (name string, exists bool) {
	name = filepath.Join(shared(), "judge")
	_, err := os.Stat(name)
	return name, err == nil
}

// readme is the README's test command. Some of its tests have deadlines, so it runs in the quiet stage.
// The packages that have none are tested beforehand in the queue, and Go's cache then has their results.
func (p *plan) readme() (jobs []*job) {
	env := []string{longTests + "=", "GOFLAGS=" + strings.TrimSpace(os.Getenv("GOFLAGS")+" -timeout=0")}
	for _, pkg := range p.packages {
		if !pkg.hasDeadlines {
			jobs = append(jobs, &job{
				name: pkg.dir, rank: lengthy, cores: 1, args: []string{"go", "test", pkg.dir},
				env: append([]string{"GOMAXPROCS=4"}, env...), repeat: "go test " + pkg.dir,
			})
		}
	}
	whole := &job{rank: lengthy, cores: 8, env: env, args: scripted, deadlines: ofTests}
	if p.patterns != nil {
		whole.args = append([]string{"go", "test"}, p.patterns...)
	}
	return append(jobs, whole)
}

func (p *plan) judge() (jobs []*job) {
	if name, exists := judgeFile(); !exists {
		return skipped("there is no " + name)
	}
	for _, part := range []string{"public", "targets", "small", "pools"} {
		jobs = append(jobs, &job{
			name: part, rank: lengthy, cores: 2, args: []string{"scripts/check-solve", part},
			env: []string{fmt.Sprint("JOBS=", min(3, p.cores)), "GOMAXPROCS=4"},
		})
	}
	return jobs
}

// release builds in the queue, and leaves the deployment guide to be played in the quiet stage.
func (p *plan) release() []*job {
	released := filepath.Join(p.work, "released")
	build := &job{rank: lengthy, cores: 3, env: []string{"GOMAXPROCS=4"}, args: []string{"scripts/check-release", released}}
	build.repeat = "scripts/check-release"
	build.then = func(_ string, passed bool) ([]*job, error) {
		if !passed {
			return nil, nil
		}
		return []*job{{
			step: "release", name: "guide", rank: ordinary, cores: 4, deadlines: ofTests, repeat: build.repeat,
			env:  []string{"TIELINE_RELEASED=" + released},
			args: strings.Fields("go test -count 1 ./cmd/tieline -run DeploymentGuide"),
		}}, nil
	}
	return []*job{build}
}

var (
	brokenPromise = regexp.MustCompile(`FAILED (\w+):`)
	// timePromises are the checks of check/run that a slow host can break.
	// None may be about what a party signs: no delay excuses two headers for a round, or a vote before catching up.
	timePromises = []string{
		"keeps_going", "turns_end", "absent_only_if_away", "drill_is_faithful", "recovers", "lie_restarts_nothing",
	}
)

func breaksAnUntimedPromise(output string) bool {
	return slices.ContainsFunc(brokenPromise.FindAllStringSubmatch(output, -1), func(m []string) bool {
		return !slices.Contains(timePromises, m[1])
	})
}

func (p *plan) promises() (jobs []*job) {
	for _, flags := range []string{"--doctored", "--seeds 24", "--seeds 25", "--seeds 26"} {
		j := &job{name: flags, rank: lengthy, cores: 4, args: strings.Fields("check/run " + flags)}
		j.deadlines = &deadlines{seconds: 10, isWrong: breaksAnUntimedPromise}
		if name, exists := judgeFile(); exists {
			j.args = append(j.args, "--judge", name)
		}
		jobs = append(jobs, j)
	}
	return jobs
}

func (p *plan) upgrade() []*job {
	return []*job{{rank: lengthy, cores: 12, args: scripted, deadlines: ofTests, shown: true}}
}

func (p *plan) drills() []*job {
	if name, exists := judgeFile(); !exists {
		return skipped("there is no " + name)
	}
	prepare := &job{name: "list", cores: 1, args: []string{"scripts/check-drill", "--prepare"}, env: []string{"WORK=" + p.work}}
	prepare.repeat = "scripts/check-drill --prepare"
	prepare.then = func(output string, passed bool) (jobs []*job, _ error) {
		for line := range strings.Lines(output) {
			if name, isDrill := strings.CutPrefix(strings.TrimSpace(line), "drill "); isDrill && passed {
				jobs = append(jobs, p.drill(name))
			} else if why, isSkipped := strings.CutPrefix(strings.TrimSpace(line), "skipped: "); isSkipped {
				jobs = append(jobs, skipped(why)...)
			}
		}
		for _, j := range jobs {
			j.step = "drills"
		}
		return jobs, nil
	}
	return []*job{prepare}
}

// drill plays one workload. Each play is judged by another job, which needs only one core.
func (p *plan) drill(name string) *job {
	j := &job{
		name: name, rank: ordinary, cores: 4, repeat: "scripts/check-drill " + name,
		env: []string{"WORK=" + p.work}, args: []string{"scripts/check-drill", "--play", name},
	}
	if strings.Contains(name, "-400") { // agents
		j.rank, j.cores = first, p.cores
	}
	j.deadlines = &deadlines{seconds: 60, isWrong: func(string) bool { return true }} // a late drill still ends well
	j.deadlines.judge = func(play int, inFull bool) *job {
		how := "--judge"
		if !inFull {
			how = "--judge-disturbed"
		}
		return &job{
			step: "drills", name: name + " " + how, rank: min(j.rank+1, ordinary), cores: 1, shown: true, repeat: j.repeat,
			env: []string{"WORK=" + p.work, fmt.Sprint("PLAY=", play)}, args: []string{"scripts/check-drill", how, name},
		}
	}
	return j
}
