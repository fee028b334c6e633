// Mutants removes each check that an agent, a witness or a reader makes, one at a
// time, and sees that a test then fails. Run it from the repository's root:
//
//	go run ./scripts/mutants [-v] [-jobs N] [pattern of the checks' names]
//
// checks.txt names the functions that make checks, and the conditions in them are
// found by parsing, so a new one is covered as soon as it is written. bugs.txt has
// bugs that once passed every test. harmless.txt says why some removals cannot be
// noticed. It is an error if a name in either of the first two no longer applies.
//
// The tree is never touched. The tests are compiled once, with an overlay in which
// every check can be switched off. A first run notes which tests make each check
// fire, and only those are run again with it off, the quickest first. The long
// tests never run: each check needs a short or medium one, and they would take many times as long.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/parallel"
)

// -v shows which test guards a check, and which lines harmless.txt no longer needs. It is off so that the survivors
// stand out, and because a harmless removal runs every test that reaches it.
// Give it before removing a test. See journal/decisions/mutants.md.
var (
	jobs    = flag.Int("jobs", runtime.GOMAXPROCS(0), "how many tests to run at once")
	verbose = flag.Bool("v", false, "also try the harmless removals, and list what was caught by which test")
)

func main() {
	flag.Parse()
	if err := run(flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(pattern string) error {
	chosen, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	p, err := readPlan()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	tests, err := build(p, scratch)
	if err != nil {
		return err
	}
	if err := parallel.Each(len(tests), *jobs, func(i int) error { return tests[i].survey() }); err != nil {
		return err
	}
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.took, b.took) })
	mutants := slices.DeleteFunc(p.mutants, func(m *mutant) bool { return !chosen.MatchString(m.name) })
	_ = parallel.Each(len(mutants), *jobs, func(i int) error {
		if mutants[i].excuse == "" || *verbose { // one with an excuse passes whether or not it is caught
			mutants[i].hunt(tests)
		}
		return nil
	})
	return report(mutants)
}

// A test is one test function of a compiled package.
type test struct {
	binary, dir, name string
	took              time.Duration
	fires             []string // the sites whose removal would change its course
}

// build compiles each suite with the overlay, and lists the tests.
func build(p *plan, scratch string) (tests []*test, err error) {
	sources := map[string][]byte{switchPackage + "/mutant.go": []byte(switchSource)}
	for path, sites := range p.files {
		if sources[path], err = instrument(path, sites); err != nil {
			return nil, err
		}
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(scratch, strings.ReplaceAll(path, "/", "_"))
		err = errors.Join(err, os.WriteFile(replace[path], source, 0o600))
	}
	overlay := filepath.Join(scratch, "overlay.json")
	data, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, os.WriteFile(overlay, data, 0o600)); err != nil {
		return nil, err
	}
	args := []string{"test", "-c", "-vet=off", "-overlay", overlay, "-o", scratch + "/"}
	for _, s := range p.suites {
		args = append(args, "./"+s.dir)
	}
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the tests do not build:\n%s", out)
	}
	for _, s := range p.suites {
		binary := filepath.Join(scratch, filepath.Base(s.dir)+".test")
		names, err := exec.Command(binary, "-test.list", cmp.Or(s.pattern, "^Test")).Output()
		if err != nil || len(names) == 0 {
			return nil, fmt.Errorf("%s has no such tests", s.dir)
		}
		for name := range strings.FieldsSeq(string(names)) {
			tests = append(tests, &test{binary: binary, dir: s.dir, name: name})
		}
	}
	return tests, nil
}

func (t *test) run(limit time.Duration, setting string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	// With a check removed, a loop may take memory without end. That test must fail, and no other job.
	cmd := exec.CommandContext(ctx, "prlimit", fmt.Sprint("--data=", 12<<30), t.binary, "-test.failfast", "-test.run", "^"+t.name+"$")
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), "GOMAXPROCS=2", "TIELINE_LONG_TESTS=race", setting)
	return cmd.CombinedOutput()
}

// survey runs the test with nothing removed, which it must pass.
func (t *test) survey() error {
	log, began := t.binary+"."+t.name, time.Now()
	if out, err := t.run(10*time.Minute, "MUTANT_LOG="+log); err != nil {
		return fmt.Errorf("%s fails as the code stands: %w\n%s", t.name, err, out)
	}
	fired, _ := os.ReadFile(log) // there is none if the package reaches no check
	t.took, t.fires = time.Since(began), strings.Fields(string(fired))
	return nil
}

// hunt runs the tests that could notice a mutant, until one fails or hangs.
func (m *mutant) hunt(tests []*test) {
	var ids []string
	for _, s := range m.sites {
		ids = append(ids, fmt.Sprint(s.id))
	}
	for _, t := range tests {
		if !slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(t.fires, id) }) {
			continue
		}
		if _, err := t.run(time.Minute+10*t.took, "MUTANT_REMOVE="+strings.Join(ids, " ")); err != nil {
			m.caughtBy = filepath.Base(t.dir) + "." + t.name
			return
		}
	}
}

func report(mutants []*mutant) error {
	var caught, bugs, harmless, untested, missed int
	for _, m := range mutants {
		switch {
		case m.caughtBy == "" && strings.HasPrefix(m.excuse, "Untested"):
			untested++
			continue
		case m.caughtBy == "" && m.excuse != "":
			harmless++
			continue
		case m.caughtBy == "":
			missed++
			fmt.Printf("MISSED %s:%d\t%.150s\n", filepath.Base(m.sites[0].position.Filename), m.sites[0].position.Line, m.name)
			continue
		case m.planted:
			bugs++
		default:
			caught++
		}
		if m.excuse != "" {
			fmt.Printf("listed as harmless, but caught by %s: %.150s\n", m.caughtBy, m.name)
		} else if *verbose || m.planted {
			fmt.Printf("caught by %s: %.150s\n", m.caughtBy, m.name)
		}
	}
	fmt.Printf("%d planted bugs and %d removed checks were caught, %d removals are harmless, %d are known to be untested, and %d were missed\n",
		bugs, caught, harmless, untested, missed)
	if missed > 0 {
		return errors.New("add a test for each that was missed, or say in harmless.txt why none can notice it")
	}
	return nil
}
