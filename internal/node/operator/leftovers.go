package operator

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A disk that lacks some changes may hold what those undid: a plan that was called off, or an outage that has ended. A feed that
// restates all that is in force does not speak of either. Nor can they be dropped, since a plan may just as well still stand. So each
// list that such a disk held is a leftover, and the region sits out any interval in which one would make a difference.
// It stops being one when it is put again or deleted, or when the region has bid in its interval or later.
//
// The files may have come back with that disk, so their rows are leftovers too. A file's stop being so when it changes.

// markLeftovers returns what the API was given, with each list of the feeds that is still as the disk had it at the start as a leftover.
func (in *Inputs) markLeftovers() map[uint64]given {
	next := maps.Clone(in.given)
	for n, g := range next {
		g.Leftovers = slices.DeleteFunc(slices.Clone(g.fromDisk), func(name string) bool { return !slices.Contains(in.rules.Feeds, name) })
		next[n] = g.encode()
	}
	return next
}

// settleLeftovers returns what the API was given, with no leftovers up to an interval that is bid.
func (in *Inputs) settleLeftovers(bid uint64) map[uint64]given {
	next := maps.Clone(in.given)
	for n, g := range next {
		if n <= bid && len(g.Leftovers) > 0 {
			g.Leftovers = nil
			next[n] = g.encode()
		}
	}
	return next
}

// markOldFiles takes each file of the feeds for a leftover, unless it has changed since the start.
func (in *Inputs) markOldFiles() {
	f := &in.files
	in.progress.OldFiles = strings.Join(in.rules.Feeds, " ")
	in.keepOldFiles(func(list string) bool {
		return (f.found[0][list+".csv"] != nil || f.found[1][list+".csv"] != nil) && !f.rewritten(list)
	})
}

// settleOldFiles is for an interval that is bid. Only a file with later rows can still make a difference, or one that has yet to be taken.
func (in *Inputs) settleOldFiles(bid uint64) {
	if in.files.problem == nil {
		plans := in.oldPlans(bid)
		in.keepOldFiles(func(list string) bool { return slices.Contains(plans, list) })
	}
}

func (in *Inputs) keepOldFiles(stillOld func(list string) bool) {
	in.progress.OldFiles = strings.Join(slices.DeleteFunc(strings.Fields(in.progress.OldFiles), func(list string) bool { return !stillOld(list) }), " ")
}

func (in *Inputs) isOldFile(list string) bool {
	return in.files.schedule != nil && slices.Contains(strings.Fields(in.progress.OldFiles), list)
}

// oldPlans names the lists whose files are leftovers, and have rows for after an interval.
func (in *Inputs) oldPlans(after uint64) (names []string) {
	if in.progress.OldFiles == "" || in.files.schedule == nil {
		return nil
	}
	var later grid.Inputs
	for n, changes := range in.files.schedule.Changes(in.base) {
		if uint64(n) > after {
			later = replaceLists(later, *changes)
		}
	}
	return slices.DeleteFunc(filledLists(&later), func(list string) bool { return !in.isOldFile(list) })
}

// succeeding returns g in the place of old. The lists that it has kept, and that are not among those replaced, are as old as they were.
func (g given) succeeding(old given, replaced ...string) given {
	filled := filledLists(&g.Inputs)
	gone := func(name string) bool { return slices.Contains(replaced, name) || !slices.Contains(filled, name) }
	g.fromDisk, g.Leftovers = slices.DeleteFunc(slices.Clone(old.fromDisk), gone), slices.DeleteFunc(slices.Clone(old.Leftovers), gone)
	return g.encode()
}

// apart returns the lists that are not among the names, and those that are.
func (g given) apart(names ...string) (others, named grid.Inputs) {
	for _, l := range lists {
		if slices.Contains(names, l.name) {
			l.copy(&named, &g.Inputs)
		} else {
			l.copy(&others, &g.Inputs)
		}
	}
	return others, named
}

// leftoversInForce names, for each list whose leftovers would change the region's data in an interval, some equipment that they are about.
func (in *Inputs) leftoversInForce(interval uint64) map[string]string {
	first := map[string]string{}
	for _, l := range lists {
		files, rest, some := in.files.schedule, maps.Clone(in.given), in.isOldFile(l.name)
		if some {
			files = files.Without(l.name)
		}
		for n, g := range rest {
			if n <= interval && slices.Contains(g.Leftovers, l.name) {
				g.Inputs, _ = g.apart(l.name)
				rest[n], some = g, true
			}
		}
		if !some {
			continue
		}
		with, without := in.inForce(interval, in.given), merge(files, rest, interval).Inputs(in.base, int(min(interval, grid.MaxID)))
		data, _ := in.base.With(with)
		if sure, _ := in.base.With(without); !reflect.DeepEqual(data, sure) {
			first[l.name] = fmt.Sprint(l.noun, " ", l.firstUnlike(&with, &without))
		}
	}
	return first
}

// describeLeftovers tells of the first leftover that has yet to come into force, if there is any.
func (in *Inputs) describeLeftovers() string {
	for _, n := range slices.Sorted(maps.Keys(in.given)) {
		if names := in.given[n].Leftovers; n > in.past()+1 && len(names) > 0 {
			return fmt.Sprintf("the disk has lost inputs, so the plans that it still holds may have been called off, such as the %s of interval %d; "+
				"put each again or delete it, or the region will sit out when it comes into force", names[0], n)
		}
	}
	if names := in.oldPlans(in.past() + 1); len(names) > 0 {
		return fmt.Sprintf("the disk has lost inputs, so the plans that it still holds may have been called off, such as those in %s.csv; "+
			"change that file while the agent runs, if only by an empty line, or the region will sit out when they come into force", names[0])
	}
	return ""
}
