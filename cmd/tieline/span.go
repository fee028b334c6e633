package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/protocol/pool"
)

// spanFlags name a range of intervals, by numbers or by times.
type spanFlags struct{ from, to string }

func (s *spanFlags) add(f *pflag.FlagSet, fromDefault, toDefault string) {
	f.StringVar(&s.from, "from", "", "the first `interval`, or when it opens, such as 2027-03-01T00:00:00-05:00"+fromDefault)
	f.StringVar(&s.to, "to", "", "the last `interval`, or when it ends"+toDefault)
}

// read gives 0 for a flag that is left out.
func (s *spanFlags) read(p *pool.Pool) (from, to uint64, err error) {
	settings := p.Current().Settings
	from, err = settings.IntervalFrom(cmp.Or(s.from, "0"))
	if err != nil {
		return 0, 0, fmt.Errorf("--from %w", err)
	}
	to, err = settings.IntervalUntil(cmp.Or(s.to, "0"))
	if err != nil {
		return 0, 0, fmt.Errorf("--to %w", err)
	}
	return from, to, nil
}
