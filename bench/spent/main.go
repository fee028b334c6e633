// Command spent says where the time of a pool goes, in tables of Markdown. bench/README.md explains them.
//
//	spent WORKLOAD                        plays a drill with traces, and reads those
//	spent RESULT                          reads the traces in and below a folder
//	spent cold=RESULT:1 warm=RESULT:2-5,8+OTHER:2-5
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const usage = `usage: spent [flags] WORKLOAD | RESULT | NAME=RESULT:INTERVALS[+RESULT:INTERVALS]...

A workload is first played as a drill. A result is any folder that holds every party's trace.
INTERVALS is a list such as 2-5,8.

`

type options struct {
	program, keep string
	details       bool
}

func main() {
	log.SetFlags(0)
	var o options
	flag.StringVar(&o.program, "tieline", "", "the `program` that plays a workload; by default, this checkout's")
	flag.StringVar(&o.keep, "keep", "", "keep the drill's result, with its traces, in this `folder`")
	flag.BoolVar(&o.details, "details", false, "add each phase of every case's typical interval, and its critical path leg by leg")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	if flag.Parse(); flag.NArg() == 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := spent(os.Stdout, flag.Args(), o); err != nil {
		log.Fatal("spent: ", err)
	}
}

func spent(out io.Writer, args []string, o options) error {
	var groups []group
	runs := library{}
	for _, arg := range args {
		more, err := runs.groups(arg, o)
		if err != nil {
			return err
		}
		groups = append(groups, more...)
	}
	for _, g := range groups {
		slices.SortStableFunc(g.all, func(a, b *figures) int { return cmp.Compare(a.length(), b.length()) })
	}
	p := page{out}
	p.summary(groups)
	for _, g := range groups {
		if o.details {
			p.details(g.name, g.typical())
		}
	}
	return nil
}

// A library has the intervals of each folder that has been read.
type library map[string][]*figures

func (lib library) read(dir string) ([]*figures, error) {
	if lib[dir] != nil {
		return lib[dir], nil
	}
	r, err := load(dir)
	if err != nil {
		return nil, err
	}
	for _, it := range r.intervals() {
		lib[dir] = append(lib[dir], it.figures())
	}
	if lib[dir] == nil {
		return nil, fmt.Errorf("the traces in %s hold no whole interval", dir)
	}
	return lib[dir], nil
}

func (lib library) groups(arg string, o options) ([]group, error) {
	if _, err := os.Stat(arg); err != nil {
		name, choice, named := strings.Cut(arg, "=")
		if !named {
			return nil, err
		}
		chosen, err := lib.choose(choice)
		return []group{{name, chosen}}, err
	}
	if _, err := os.Stat(filepath.Join(arg, "regions.csv")); err == nil {
		return lib.play(arg, o)
	}
	all, err := lib.read(arg)
	return usualGroups(all), err
}

// usualGroups are each interval by itself or, if they are many, the first and the rest.
func usualGroups(all []*figures) (groups []group) {
	const many = 12
	if len(all) > many {
		return []group{{"the first", all[:1]}, {"the rest", slices.Clone(all[1:])}}
	}
	for _, f := range all {
		groups = append(groups, group{fmt.Sprint("interval ", f.number), []*figures{f}})
	}
	return groups
}

// choose returns the intervals that RESULT:INTERVALS+RESULT:INTERVALS names.
func (lib library) choose(choice string) (chosen []*figures, err error) {
	for part := range strings.SplitSeq(choice, "+") {
		dir, list, _ := strings.Cut(part, ":")
		all, err := lib.read(dir)
		if err != nil {
			return nil, err
		}
		for item := range strings.SplitSeq(list, ",") {
			first, last, err := parseRange(item)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", part, err)
			}
			for n := first; n <= last; n++ {
				i := slices.IndexFunc(all, func(f *figures) bool { return f.number == n })
				if i < 0 {
					return nil, fmt.Errorf("the traces in %s do not hold interval %d", dir, n)
				}
				chosen = append(chosen, all[i])
			}
		}
	}
	return chosen, nil
}

func parseRange(item string) (first, last uint64, err error) {
	from, to, _ := strings.Cut(item, "-")
	first, err1 := strconv.ParseUint(from, 10, 32)
	last, err2 := strconv.ParseUint(cmp.Or(to, from), 10, 32)
	if err1 != nil || err2 != nil || last < first {
		return 0, 0, errors.New("name the intervals after a colon, as in result:2-5,8")
	}
	return first, last, nil
}

// play plays a workload as a drill, whose words go to standard error.
func (lib library) play(workload string, o options) ([]group, error) {
	scratch, err := os.MkdirTemp("", "spent-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	call := func(name string, args ...string) error {
		cmd := exec.Command(name, args...)
		cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
		return cmd.Run()
	}
	if o.program == "" {
		o.program = filepath.Join(scratch, "tieline")
		if err := call("go", "build", "-o", o.program, "tieline.dev/tieline/cmd/tieline"); err != nil {
			return nil, fmt.Errorf("cannot build the program, so give -tieline: %w", err)
		}
	}
	result := cmp.Or(o.keep, filepath.Join(scratch, "result"))
	if err := call(o.program, "drill", workload, "--out", result, "--trace"); err != nil {
		return nil, fmt.Errorf("the drill failed: %w", err)
	}
	delete(lib, result)
	all, err := lib.read(result)
	return usualGroups(all), err
}
