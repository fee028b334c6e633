package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	simulator   = "./internal/lab/sim"
	coordinator = "./internal/power/solver/coordinator"

	longTests       = "TIELINE_LONG_TESTS"
	noRaceExitSleep = "GORACE=atexit_sleep_ms=0"

	// realTime begins the name of a test with real deadlines, in any package.
	realTime = "TestRealTime"
)

var (
	// onTheClock has the packages in which any test may have real deadlines.
	onTheClock = regexp.MustCompile(`^\./(cmd/tieline|internal/node/(console|launch)|internal/lab/(live|drill|drill/proxy))$`)
	// racedInFull has those whose long tests get the race detector too, as all with deadlines do.
	// In the others, the short and medium tests reach every goroutine.
	racedInFull = regexp.MustCompile(`^\./(client|internal/node|internal/node/(api|gate|inputs|operator|spool|transport))$`)
	// manyProcesses has those whose tests play several pools at once, with a process for each party.
	manyProcesses = regexp.MustCompile(`^\./internal/lab/(live|drill)$`)

	// methods has the flags of the packages whose two methods can be played apart. Any other plays both in one process.
	methods = map[string][]string{simulator: {"-admm=false", "-admm"}, coordinator: {"-method bids", "-method admm"}}
)

// The simulator plays a pool in one goroutine, so a few of its runs reach every goroutine that the rest would.
const racedSimulations = "Script|Calm|MixedFaults|RandomAttacks"

// campaigns are the simulator's tests that are played with many more seeds than usual.
var campaigns = []campaign{
	{tests: "Mixed|RandomAttacks|SavingRacesRefusing|NoOneParty|RiggedBids", seeds: 1000, seedsEach: 10},
	{tests: "FuzzingMember|AllReplicas|SeedReplays|RefuseByThemselves|MakesAWholeDiskLose", seeds: 100, seedsEach: 20},
	{tests: "AThiefOf", seeds: 300, seedsEach: 30},
}

type campaign struct {
	tests            string
	seeds, seedsEach int
}

// ranges cuts the seeds up, as the flag -seeds takes them.
func (c campaign) ranges() (all []string) {
	for first := 0; first < c.seeds; first += c.seedsEach {
		all = append(all, fmt.Sprintf("%d-%d", first, min(first+c.seedsEach, c.seeds)-1))
	}
	return all
}

// sweepParts is how many jobs share the sweep of one method. Each makes the survey anew.
const sweepParts = 24

// ofTests judges a play of Go's tests. Their messages do not tell lateness from a wrong answer, but a race is plain.
// So is a fatal error of the runtime, which is how it reports a race on a map.
var ofTests = &deadlines{seconds: 10, isWrong: regexp.MustCompile(`DATA RACE|(?m:^fatal error: )`).MatchString}

// suites returns the jobs that compile each package's tests, and then lead to the jobs that run them.
func (p *plan) suites() (jobs []*job) {
	var withRace []*job
	for _, pkg := range p.packages {
		timed := pkg.hasDeadlines && p.has("clock")
		seeded := pkg.dir == simulator && (p.has("simulator") || p.has("sweep"))
		cut := func(prog program) ([]*job, error) { return p.cut(pkg, prog) }
		if timed || seeded || p.needsLongRun(pkg) {
			jobs = append(jobs, p.compile(pkg.dir, false, cut))
		}
		if timed || p.has("race") {
			withRace = append(withRace, p.compile(pkg.dir, true, cut))
		}
	}
	if withRace == nil {
		return jobs
	}
	return append(jobs, &job{
		step: "build", name: "-race", rank: lengthy, cores: 4, args: p.precompile("-race"), repeat: "go build -race ./...",
		then: func(string, bool) ([]*job, error) { return withRace, nil },
	})
}

// needsLongRun reports whether the step "tests" has anything to add to what "readme" runs of a package in the queue.
func (p *plan) needsLongRun(pkg pkg) bool {
	return p.has("tests") && (pkg.hasLongTests || pkg.hasDeadlines || !p.has("readme"))
}

// cut returns the jobs of all steps for one program. Each of its tests is either timed or untimed.
func (p *plan) cut(pkg pkg, prog program) (jobs []*job, err error) {
	var timed, untimed []string
	for _, test := range prog.tests {
		if onTheClock.MatchString(prog.dir) || strings.HasPrefix(test, realTime) {
			timed = append(timed, test)
		} else {
			untimed = append(untimed, test)
		}
	}
	if p.has("clock") {
		jobs = clockJobs(prog, timed)
	}
	switch {
	case prog.race && p.has("race"):
		more, err := raceJobs(prog, untimed)
		return append(jobs, more...), err
	case prog.race:
		return jobs, nil
	case p.needsLongRun(pkg):
		jobs = append(jobs, underEachMethod(batch{step: "tests", rank: ordinary, long: "1"}, prog, untimed)...)
	}
	if prog.dir == simulator && p.has("sweep") {
		jobs = append(jobs, sweepJobs(prog)...)
	}
	if prog.dir == simulator && p.has("simulator") {
		more, err := seedJobs(prog)
		return append(jobs, more...), err
	}
	return jobs, nil
}

func underEachMethod(b batch, prog program, tests []string) (jobs []*job) {
	// Several threads, since some code runs only on several processors. A job of one long test can also use them.
	b.threads, b.size = 4, 10
	if methods[prog.dir] == nil {
		return b.deal(prog, tests)
	}
	for _, b.flags = range methods[prog.dir] {
		jobs = append(jobs, b.deal(prog, tests)...)
	}
	return jobs
}

func raceJobs(prog program, tests []string) ([]*job, error) {
	b := batch{step: "race", rank: raced, long: "race"}
	if racedInFull.MatchString(prog.dir) {
		b.long = "1"
	}
	if prog.dir != simulator {
		return underEachMethod(b, prog, tests), nil
	}
	b.threads, b.size = 4, 1
	tests, err := matching(tests, racedSimulations)
	return b.deal(prog, tests), err
}

func clockJobs(prog program, tests []string) []*job {
	b, cores := batch{step: "clock", rank: ordinary, long: "1", size: 30}, 4
	if manyProcesses.MatchString(prog.dir) {
		b.rank, b.size, cores = lengthy, 10, 8
	}
	jobs := b.deal(prog, tests)
	for _, j := range jobs {
		j.cores, j.deadlines = cores, ofTests
	}
	return jobs
}

func seedJobs(prog program) (jobs []*job, all error) {
	for i, c := range campaigns {
		tests, err := matching(prog.tests, c.tests)
		all = errors.Join(all, err)
		for _, seeds := range c.ranges() {
			b := batch{step: "simulator", rank: bulk, long: "1", threads: 2, flags: "-seeds " + seeds, size: 10}
			for _, j := range b.deal(prog, tests) {
				j.name = fmt.Sprintf("campaign %d %s", i+1, j.name)
				jobs = append(jobs, j)
			}
		}
	}
	return jobs, all
}

func sweepJobs(prog program) (jobs []*job) {
	for part := 1; part <= sweepParts; part++ {
		for _, method := range methods[simulator] {
			b := batch{step: "sweep", rank: bulk, long: "1", threads: 2, size: 1}
			b.flags = fmt.Sprintf("%s -sweep -part %d/%d", method, part, sweepParts)
			jobs = append(jobs, b.deal(prog, []string{"TestHunt"})...)
		}
	}
	return jobs
}

// matching returns the tests whose names hold any of some words. Each word must be in use, or a test that is
// renamed would lose its seeds unseen.
func matching(tests []string, words string) (found []string, err error) {
	for word := range strings.SplitSeq(words, "|") {
		if !slices.ContainsFunc(tests, func(test string) bool { return strings.Contains(test, word) }) {
			err = errors.Join(err, fmt.Errorf("no test of the simulator has %s in its name: see scripts/queue/suites.go", word))
		}
	}
	pattern := regexp.MustCompile(words)
	return slices.DeleteFunc(slices.Clone(tests), func(test string) bool { return !pattern.MatchString(test) }), err
}
