package inputs

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A Cancellation names a row of the store's files that other files would cancel. A field is empty if there is none.
type Cancellation struct {
	Plan    string // is for an interval to come, and they lack it or have other figures
	InForce string // holds already, and they have no row about the same thing that is as late
}

// CancelledBy says what it would cancel to take some files. Package spool asks that of one which may be a backup.
func (s *Store) CancelledBy(f Files) (c Cancellation) {
	view := s.view()
	rows := view.aside.withoutRows(f.Rows)
	offered, changed := map[topic]uint64{}, map[uint64]*grid.Inputs{}
	for n, held := range view.filed {
		changed[n] = new(differing(held, pack(rows[int(n)])))
	}
	for n, in := range rows {
		for _, e := range entriesOf(uint64(n), in) {
			offered[e.topic] = max(offered[e.topic], e.interval)
		}
	}
	for e := range entriesIn(view.filed) {
		name := lists[e.List].name
		_, replaced := f.Sources[name]
		switch {
		case !replaced:
		case e.interval > view.past():
			if lists[e.List].stated(changed[e.interval]) && !e.isAmong(rows[int(e.interval)]) {
				c.Plan = e.String()
				return c
			}
		case name != "telemetry" && offered[e.topic] < e.interval:
			c.InForce = e.String()
		}
	}
	return c
}

func (e entry) String() string {
	return fmt.Sprintf("the row of interval %d for %v", e.interval, e.topic)
}

// calledOff names a row of one list that other rows call off: a plan that they lack, or that switched equipment
// otherwise, or a row in force with none as late in its place. A feed that renews its forecast does none of that.
func (s *Store) calledOff(list int, filed map[uint64]packed) string {
	l, past, lacked := lists[list], s.past(), map[[2]int]uint64{}
	var was, is packed // which the loop would otherwise allocate each time
	for _, n := range slices.Sorted(maps.Keys(s.filed)) {
		was, is = s.filed[n], filed[n]
		if was.encoded[list] == nil || bytes.Equal(was.encoded[list], is.encoded[list]) {
			continue
		}
		before, now := l.topics(&was.Inputs), l.topics(&is.Inputs)
		for at, ids := range before {
			there := at
			if there >= len(now) || now[there] != ids {
				there = slices.Index(now, ids)
			}
			switch e := (entry{topic{list, ids}, n, &was.Inputs, at}); {
			case n > past && (there < 0 || e.status() != nil && !reflect.DeepEqual(e.status(), entry{e.topic, n, &is.Inputs, there}.status())):
				return e.String()
			case there < 0:
				lacked[ids] = n
			}
		}
	}
	if len(lacked) == 0 {
		return ""
	}
	for n := range filed {
		is = filed[n]
		for _, ids := range l.topics(&is.Inputs) {
			if lacked[ids] <= n {
				delete(lacked, ids)
			}
		}
	}
	if len(lacked) == 0 {
		return ""
	}
	ids := slices.MinFunc(slices.Collect(maps.Keys(lacked)), func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
	return entry{topic: topic{list, ids}, interval: lacked[ids]}.String()
}

// status says whether an entry switches its equipment on. It is nil for one that switches nothing.
func (e entry) status() *bool {
	switch lists[e.List].name {
	case "outages":
		return &e.in.Outages[e.at].InService
	case "offers":
		return e.in.Offers[e.at].InService
	case "links":
		return e.in.Links[e.at].InService
	}
	return nil
}

// noteCalledOff has each file that next has anew say what it calls off, until it is written again.
// A backup that has lost its date looks just like an edit, so only the operator can tell whether that was meant.
func (s *Store) noteCalledOff(next *contents, f Files) {
	for i, l := range lists {
		source, offered := f.Sources[l.name]
		switch held := s.sources[l.name]; {
		case !offered || l.name == "telemetry":
			continue
		case !s.sources[l.name].Written.IsZero(): // it is known to be no backup
			continue
		case source.Digest != held.Digest:
			source.CalledOff = s.calledOff(i, next.filed)
		case !slices.Contains(f.Rewritten, l.name):
			source.CalledOff = held.CalledOff
		}
		next.sources = with(next.sources, l.name, source)
	}
}

func (c *contents) calledOffWarnings() (all []string) {
	for _, l := range lists {
		if row := c.sources[l.name].CalledOff; row != "" {
			all = append(all, fmt.Sprintf("the last version of %s.csv calls off %s; write or touch it if it is right", l.name, row))
		}
	}
	return all
}
