package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/protocol/pool"
)

// spanFlags name a range of intervals, by numbers or by times.
type spanFlags struct{ flags *pflag.FlagSet }

func (s *spanFlags) add(f *pflag.FlagSet, fromDefault, toDefault string) {
	s.flags = f
	f.String("from", "", "the first `interval`, or when it opens, such as 2027-03-01T00:00:00-05:00"+fromDefault)
	f.String("to", "", "the last `interval`, or when it ends"+toDefault)
}

// read gives 0 only for a flag that is left out.
func (s *spanFlags) read(p *pool.Pool) (from, to uint64, err error) {
	settings := p.Current().Settings
	from, errFrom := s.interval("from", settings.IntervalFrom)
	to, errTo := s.interval("to", settings.IntervalUntil)
	return from, to, cmp.Or(errFrom, errTo)
}

func (s *spanFlags) interval(name string, read func(string) (uint64, error)) (uint64, error) {
	flag := s.flags.Lookup(name)
	if !flag.Changed {
		return 0, nil
	}
	n, err := read(cmp.Or(flag.Value.String(), "0"))
	switch {
	case err != nil:
		return 0, fmt.Errorf("--%s %w", name, err)
	case n == 0:
		return 0, fmt.Errorf("--%s is %q, but intervals are numbered from 1", name, flag.Value)
	}
	return n, nil
}
