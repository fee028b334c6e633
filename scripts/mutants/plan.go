package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// A mutant is the code with one check removed, or with the several that make up a bug.
type mutant struct {
	name     string
	sites    []*site
	planted  bool
	excuse   string // why no test can catch it
	caughtBy string
}

// A plan is what the files checks.txt, bugs.txt and harmless.txt ask for.
type plan struct {
	suites  []suite
	files   map[string][]*site
	mutants []*mutant
	sites   int // the first so many mutants are those of one site each
}

// A suite is a package whose tests are run, and a pattern that picks them.
type suite struct{ dir, pattern string }

// eachLine passes on a file's lines, less its comments, and says where one fails.
func eachLine(name string, do func(line string) error) error {
	data, err := os.ReadFile("scripts/mutants/" + name)
	for i, line := range strings.Split(string(data), "\n") {
		if line != "" && !strings.HasPrefix(line, "#") {
			if bad := do(line); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s:%d: %w", name, i+1, bad))
			}
		}
	}
	return err
}

func readPlan() (*plan, error) {
	p := &plan{files: map[string][]*site{}}
	err := eachLine("checks.txt", func(line string) error {
		fields := strings.Fields(line)
		if fields[0] == "test" {
			p.suites = append(p.suites, suite{fields[1], strings.Join(fields[2:], "|")})
			return nil
		}
		sites, err := findSites(fields[0], fields[1:])
		for _, s := range sites {
			s.id, p.sites = p.sites, p.sites+1
			p.files[fields[0]] = append(p.files[fields[0]], s)
			p.mutants = append(p.mutants, &mutant{name: s.name, sites: []*site{s}})
		}
		return err
	})
	// In the other two files, a heading is followed by indented names of checks.
	var reason string
	return p, errors.Join(err, eachLine("harmless.txt", func(line string) error {
		if !strings.HasPrefix(line, "\t") {
			reason = line
			return nil
		}
		m, err := p.find(line)
		if err != nil {
			fmt.Println("out of date in harmless.txt:", err) // it excuses nothing, so it hides nothing
			return nil
		}
		m.excuse = reason
		return nil
	}), eachLine("bugs.txt", func(line string) error {
		if !strings.HasPrefix(line, "\t") {
			p.mutants = append(p.mutants, &mutant{name: line, planted: true})
			return nil
		}
		m, err := p.find(line)
		if bug := p.mutants[len(p.mutants)-1]; err == nil {
			bug.sites = append(bug.sites, m.sites...)
		}
		return err
	}))
}

// find returns the check with this name, or the only one whose name begins so.
func (p *plan) find(name string) (*mutant, error) {
	name = strings.TrimSpace(name)
	var found []*mutant
	for _, m := range p.mutants[:p.sites] {
		if m.name == name {
			return m, nil
		}
		if strings.HasPrefix(m.name, name) {
			found = append(found, m)
		}
	}
	if len(found) != 1 {
		return nil, fmt.Errorf("%d checks match %q", len(found), name)
	}
	return found[0], nil
}
