package inputs

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// A number stands for one piece of equipment for good: see grid.Register. So an amendment never edits an input, and
// whether one counts follows from the region's file alone. It does if the file lists its equipment, and its interval is
// not before that one's inputs_from. Any other waits, and counts again under a file by which it does.

// inForce is every change to a region that holds in an interval.
func (c *contents) inForce(r *grid.Region, interval uint64) grid.Inputs {
	in := c.counting(r, interval).Inputs(r, int(min(interval, grid.MaxID)))
	return withPossibleTelemetry(r, c.aside.overStanding(r, in))
}

// counting returns the inputs as they count under a file: the files' rows, and on top of those
// what the API was given for the intervals up to through.
func (c *contents) counting(r *grid.Region, through uint64) *schedule.Schedule {
	return c.over(c.files(), r, through)
}

// over is counting, with other files in place of the contents' own.
func (c *contents) over(files *schedule.Schedule, r *grid.Region, through uint64) *schedule.Schedule {
	all := merge(files, c.given, through)
	all.Confine(c.dated(r))
	c.ratings.capOffers(all, r)
	return all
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

// everything is all that the contents hold, whether it counts or not.
func (c *contents) everything() *schedule.Schedule { return merge(c.files(), c.given, grid.MaxID) }
