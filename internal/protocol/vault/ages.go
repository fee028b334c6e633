package vault

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// A new or restored disk has no milestones for the past that it fetches. It would keep all of that for another period,
// and for a day could make no room in a quota that is used up. So it takes the entries' ages from the entries.
//
// A thief of the agent's key can misdate only the entries that it adds. Each counts as no older than those before it,
// so the last one of the operator's own is kept for at least leastKept from when it was written.

// datedTogether is how many entries in a row get one milestone.
const datedTogether = 32

// ages has a milestone for each few entries that a replica has read while it refills, under the first of their stamps.
type ages map[Stamp]milestone

func (a ages) add(e *Entry) {
	first := Stamp{e.Run, e.Seq - e.Seq%datedTogether}
	timeMs := int64(min(e.TimeMs, math.MaxInt64))
	a[first] = milestone{max(a[first].timeMs, timeMs), later(a[first].from, earlier(e.From, e.Stamp))}
}

// among returns a replica's own milestones, with those that it would have written down had it been there.
func (a ages) among(own milestones, now time.Time) milestones {
	var all milestones
	var timeMs int64
	for _, first := range slices.SortedFunc(maps.Keys(a), Stamp.Compare) {
		timeMs = max(timeMs, a[first].timeMs)
		due := len(all) == 0 || timeMs-all[len(all)-1].timeMs >= milestoneEvery.Milliseconds()
		if due && timeMs <= now.UnixMilli() {
			all = append(all, milestone{timeMs, a[first].from})
		}
	}
	all = append(all, own...)
	slices.SortStableFunc(all, func(a, b milestone) int { return cmp.Compare(a.timeMs, b.timeMs) })
	for i := len(all) - 2; i >= 0; i-- {
		all[i].from = earlier(all[i].from, all[i+1].from)
	}
	return all
}

// dateThePast is for a replica that has fetched all of the past that it can get.
func (d *desk) dateThePast(now time.Time) {
	if len(d.past.ages) > 0 {
		d.milestones = d.past.ages.among(d.milestones, now)
		d.out.put(shelfKey(d.region, "milestones"), &d.milestones)
	}
	d.past.ages, d.counted = nil, pace{}
}

// pinnedBytes is what the region has used of its quota, less the past that would give way to a new entry.
// A region may have thousands of volumes, so that past is counted only now and then, and once it matters.
func (d *desk) pinnedBytes(now time.Time) int64 {
	usedBytes := d.usedBytes(false)
	if usedBytes <= d.cfg.QuotaBytes/2 {
		return usedBytes
	}
	if d.counted.due(now, d.cfg.Beat) {
		d.yieldingBytes = 0
		for _, first := range d.volumesBefore(d.milestones.floor(now, leastKept)) {
			if !d.void(first.Run) {
				d.yieldingBytes += d.stock.of(d.region).volumes[first]
			}
		}
	}
	return max(usedBytes-d.yieldingBytes, 0)
}
