// Queue runs the steps of .ci/run, which installs what they need and says how to choose among them.
//
// All that needs only cores is cut into short jobs, which share one queue. No job there has a limit on the wall.
// What has real deadlines follows in a quiet stage, where each job has cores of its own. See plan.go for the
// steps, and quiet.go for what happens when the host of a virtual machine withholds its processors.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	only     = flag.String("only", "", "run only the jobs whose names match this `pattern`, and those that compile")
	list     = flag.Bool("list", false, "compile the tests and name the jobs, but run none")
	named    = flag.Bool("steps", false, "only name the steps that the arguments choose")
	scratch  = flag.String("scratch", "", "the `folder` for test programs and results, which take some GB")
	patience = flag.Duration("patience", 50*time.Minute, "after so long, neither wait for a quiet host nor play again")
)

func main() {
	flag.Parse()
	failed, err := run(flag.Args())
	if err != nil {
		fmt.Fprintln(os.Stderr, "queue:", err)
		os.Exit(2)
	}
	if failed {
		os.Exit(1)
	}
}

func run(args []string) (failed bool, err error) {
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return false, err
	}
	cores, err := usableCores()
	if err != nil {
		return false, err
	}
	p := &plan{cores: len(cores)}
	if err := p.choose(args); err != nil {
		return false, err
	}
	if *named {
		fmt.Println(strings.Join(p.steps, " "))
		return false, nil
	}
	if p.packages, err = listPackages(p.scope()); err != nil {
		return false, err
	}
	hasSimulator := slices.ContainsFunc(p.packages, func(p pkg) bool { return p.dir == simulator })
	if !hasSimulator && (p.has("simulator") || p.has("sweep")) {
		return false, fmt.Errorf("the steps simulator and sweep need the package %s", simulator)
	}
	if p.work, err = os.MkdirTemp(*scratch, "tieline-ci-"); err != nil {
		return false, err
	}
	defer os.RemoveAll(p.work)
	r, err := newReport(os.Stdout)
	if err != nil {
		return false, err
	}
	q := &queue{report: r, chosen: chosen, listOnly: *list, times: readTimes(), lastChance: time.Now().Add(*patience)}
	q.add(p.jobs())
	q.drain(withinMemory(cores), false)
	r.say("The queue is empty. The quiet stage has %d jobs.", len(q.waiting))
	q.drain(cores, true)
	q.times.write()
	if failed = r.finish(); !failed && q.matched == 0 {
		return false, errors.New("the arguments choose no job")
	}
	return failed, nil
}

// choose takes the names of steps and the patterns of packages.
func (p *plan) choose(args []string) error {
	var all []string
	for _, s := range steps {
		all = append(all, s.name)
	}
	for _, arg := range args {
		switch {
		case strings.HasPrefix(arg, "./"):
			p.patterns = append(p.patterns, arg)
		case slices.Contains(all, arg):
			p.steps = append(p.steps, arg)
		default:
			return fmt.Errorf("%s is neither a step nor a package, which begins with ./ (flags come first). The steps are: %s",
				arg, strings.Join(all, " "))
		}
	}
	if p.steps == nil && p.patterns != nil {
		p.steps = []string{"tests", "race", "clock"}
	} else if p.steps == nil {
		p.steps = all
	}
	return nil
}

// shared is the folder of the outside judge and the public workloads, which a checkout may lack.
func shared() string { return cmp.Or(os.Getenv("SHARED"), "../shared") }
