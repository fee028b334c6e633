package vault

import (
	"math"
	"slices"
	"time"
)

// A replica goes by its own clock here. Every few hours it writes down where a region's map then began. What lies
// before that point was already of no use to the map, and may go once the milestone is a period old.
const (
	milestoneEvery = 6 * time.Hour
	// leastKept is how long a replica keeps what was in force, even if the region has used up its quota. So whoever
	// steals an agent's key cannot at once flush out the entry that its operator will want to go on from.
	leastKept = 24 * time.Hour
)

type milestone struct {
	timeMs int64
	from   Stamp
}

func (m milestone) age(now time.Time) time.Duration { return now.Sub(time.UnixMilli(m.timeMs)) }

type milestones []milestone // oldest first

// floor is a stamp before which no entry has been part of the map for so long.
func (l milestones) floor(now time.Time, age time.Duration) (floor Stamp) {
	for _, m := range l {
		if m.age(now) < age {
			break
		}
		floor = m.from
	}
	return floor
}

// with adds a milestone. It thins out the older ones, so that a longer period takes no more of them.
func (l milestones) with(now time.Time, from Stamp, period time.Duration) (next milestones) {
	l = append(slices.Clip(l), milestone{now.UnixMilli(), from})
	for i, m := range l {
		if i+1 < len(l) {
			following := l[i+1].age(now)
			crowded := len(next) > 0 && next[len(next)-1].age(now)-following < period/16
			if following >= period || following >= leastKept && crowded {
				continue
			}
		}
		// The map can go back, to an entry that an enrolment names. So can the clock.
		next = append(next, milestone{min(m.timeMs, now.UnixMilli()), earlier(m.from, from)})
	}
	return next
}

// needed is the oldest entry that the region's map needs. It is zero while the replica cannot tell.
func (d *desk) needed() Stamp {
	if !d.cfg.hasRegion(d.region) {
		return Stamp{math.MaxUint64, math.MaxUint64}
	}
	if d.past.head != d.newest() {
		return Stamp{}
	}
	if d.offered.Run == d.claim.Run && d.present.found { // the latest run may build on an earlier note
		return earlier(d.past.from, d.present.from)
	}
	return d.past.from
}

// expire writes down a milestone if one is due, and drops what is older than the pool's period.
func (d *desk) expire(now time.Time) {
	needed := d.needed()
	if needed == (Stamp{}) || !d.expired.due(now, milestoneEvery/8) {
		return
	}
	n, date := len(d.milestones), d.date(now)
	if n == 0 || d.milestones[n-1].from != needed && d.milestones[n-1].age(date).Abs() >= milestoneEvery {
		d.milestones = d.milestones.with(date, needed, d.cfg.Period)
		d.out.put(shelfKey(d.region, "milestones"), &d.milestones)
	}
	d.dropBefore(d.milestones.floor(now, d.cfg.Period), func() bool { return false })
}

// date is the time for a milestone: the later of the replica's and the newest entry's. A date that is too early would
// age the whole past once the clock is set right. One that is too late only has the region's own past kept longer.
func (d *desk) date(now time.Time) time.Time {
	newest := ReadEntry(d.stock.files, d.region, d.newest())
	if newest == nil {
		return now
	}
	return time.UnixMilli(max(now.UnixMilli(), int64(newest.TimeMs)))
}

// volumesBefore lists those that lie wholly before floor.
func (d *desk) volumesBefore(floor Stamp) (spent []Stamp) {
	for first := range d.stock.of(d.region).volumes {
		if (Stamp{first.Run, first.Seq + VolumeEntries - 1}).Before(floor) {
			spent = append(spent, first)
		}
	}
	return spent
}

// dropBefore drops the volumes that lie wholly before floor and before the map, oldest first, until that is enough.
func (d *desk) dropBefore(floor Stamp, enough func() bool) {
	spent := d.volumesBefore(earlier(floor, d.needed()))
	slices.SortFunc(spent, Stamp.Compare)
	for ; len(spent) > 0 && !enough(); spent = spent[1:] {
		d.stock.drop(Volume{d.region, spent[0]})
		d.past.stretches, d.present.stretches, d.counted = nil, nil, pace{}
	}
}

// usedBytes is what the region has used of its quota. The entries from before its vault's last new start have a quota
// of their own, so a thief who has filled one does not keep the region out.
func (d *desk) usedBytes(void bool) (sum int64) {
	for era, bytes := range d.stock.of(d.region).eraBytes {
		if (era < d.cfg.Tenures[d.region].Era) == void {
			sum += bytes
		}
	}
	return sum
}

// Entries that wait for a slow disk take memory. Each region is sure of a little, and all share the rest.
const (
	ownUnsavedBytes    = 2 * OfferBytes
	sharedUnsavedBytes = 32 << 20
)

// admit reports whether there is room for an entry. If the quota is used up, the oldest of the region's past
// gives way before its time, so that there is always room for the coming interval.
func (d *desk) admit(now time.Time, e *Entry) bool {
	if d.stock.unsavedBytes > sharedUnsavedBytes && d.stock.of(d.region).unsavedBytes+len(e.Box) > ownUnsavedBytes {
		return false
	}
	fits := func() bool {
		return d.usedBytes(d.void(e.Run))+int64(len(e.Box))+entryCostBytes+VolumeOverheadBytes <= d.cfg.QuotaBytes
	}
	// Looking for room is paced only while it fails, since a region may have thousands of volumes.
	if !fits() && d.full.over(now, d.cfg.Beat) {
		d.dropBefore(earlier(d.milestones.floor(now, leastKept), e.Stamp), fits)
		if !fits() {
			d.full.last = now
		}
	}
	return fits()
}
