package inputs

import (
	"maps"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// inForce is every change to a region that holds in an interval, if the API was given these.
func (c *contents) inForce(r *grid.Region, interval uint64, given map[uint64]given) grid.Inputs {
	then := *c
	then.given = given
	in := then.counting(interval, interval).Inputs(r, int(min(interval, grid.MaxID)))
	return withPossibleTelemetry(r, c.overStanding(r, interval, in))
}

// counting returns the inputs that count under the roster of the interval at: the files' rows, and on top of those
// what the API was given for the intervals up to through.
func (c *contents) counting(at, through uint64) *schedule.Schedule {
	return c.over(c.filesAt(at), at, through)
}

// over is counting, with other files in place of the contents' own.
func (c *contents) over(files *schedule.Schedule, at, through uint64) *schedule.Schedule {
	given := c.given
	if sifted := c.sieve(givenClaimsKey, at); sifted != nil {
		given = maps.Clone(given)
		for n, g := range given {
			if n <= through {
				g.Inputs = sifted(n, g.Inputs)
				given[n] = g
			}
		}
	}
	return merge(files, given, through)
}

// merge returns the files with what the API was given up to an interval on top.
func merge(files *schedule.Schedule, given map[uint64]given, through uint64) *schedule.Schedule {
	merged := files.Clone()
	for _, n := range slices.Sorted(maps.Keys(given)) {
		if n <= through {
			merged.Add(int(n), given[n].Inputs)
		}
	}
	return merged
}

// sieve returns what leaves out the inputs that do not count under the roster of an interval, or nil if all do.
// key is that of their claims.
func (c *contents) sieve(key string, at uint64) func(interval uint64, in grid.Inputs) grid.Inputs {
	if c.course.isSteady() && c.notes[key] == nil {
		return nil
	}
	held, stages := c.claims(key), c.course.through(at)
	return func(n uint64, in grid.Inputs) grid.Inputs {
		return sift(in, func(t topic) bool { return c.course.follow(key, stages, held.of(t, n), t, n).Standing == counts })
	}
}

// siftedRows keeps what filesAt has made of some rows under one course, since they may be a year's worth.
type siftedRows struct {
	mu      sync.Mutex
	course  *course
	claims  string
	byStage map[int]*schedule.Schedule
}

// filesAt is the schedule of the files' rows that count under the roster of an interval.
func (c *contents) filesAt(interval uint64) *schedule.Schedule {
	sifted := c.sieve(filedClaimsKey, interval)
	if sifted == nil || len(c.filed) == 0 {
		return c.files()
	}
	kept, stage := &c.rows.sifted, len(c.course.through(interval))
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if claims := string(c.notes[filedClaimsKey]); kept.course != c.course || kept.claims != claims {
		kept.course, kept.claims, kept.byStage = c.course, claims, map[int]*schedule.Schedule{}
	}
	if kept.byStage[stage] == nil {
		kept.byStage[stage] = new(schedule.Schedule)
		for _, n := range slices.Sorted(maps.Keys(c.filed)) {
			kept.byStage[stage].Add(int(n), sifted(n, c.filed[n].Inputs))
		}
	}
	return kept.byStage[stage]
}
