package inputs

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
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
	offered, changed := map[lists.Topic]uint64{}, map[uint64]*grid.Inputs{}
	for n, held := range view.filed {
		changed[n] = new(lists.Differing(held, lists.Pack(rows[int(n)])))
	}
	for n, in := range rows {
		for _, e := range lists.EntriesOf(uint64(n), in) {
			offered[e.Topic] = max(offered[e.Topic], e.Interval)
		}
	}
	for e := range lists.EntriesIn(view.filed) {
		name := lists.All[e.List].Name
		_, replaced := f.Sources[name]
		switch {
		case !replaced:
		case e.Interval > view.past():
			if lists.All[e.List].Stated(changed[e.Interval]) && !e.IsAmong(rows[int(e.Interval)]) {
				c.Plan = e.String()
				return c
			}
		case !lists.IsMeasured(name) && offered[e.Topic] < e.Interval:
			c.InForce = e.String()
		}
	}
	return c
}

// calledOff names a row of one list that other rows call off: a plan that they lack, or that switched equipment
// otherwise, or a row in force with none as late in its place. A feed that renews its forecast does none of that.
func (s *Store) calledOff(list int, filed map[uint64]lists.Packed) string {
	l, past, lacked := lists.All[list], s.past(), map[[2]int]uint64{}
	var was, is lists.Packed // which the loop would otherwise allocate each time
	for _, n := range slices.Sorted(maps.Keys(s.filed)) {
		was, is = s.filed[n], filed[n]
		if was.Encoded[list] == nil || bytes.Equal(was.Encoded[list], is.Encoded[list]) {
			continue
		}
		before, now := l.Topics(&was.Inputs), l.Topics(&is.Inputs)
		for at, ids := range before {
			there := at
			if there >= len(now) || now[there] != ids {
				there = slices.Index(now, ids)
			}
			e := lists.Entry{Topic: lists.Topic{List: list, IDs: ids}, Interval: n, In: &was.Inputs, At: at}
			switch instead := (lists.Entry{Topic: e.Topic, In: &is.Inputs, At: there}); {
			case n > past && (there < 0 || e.Status() != nil && !reflect.DeepEqual(e.Status(), instead.Status())):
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
		for _, ids := range l.Topics(&is.Inputs) {
			if lacked[ids] <= n {
				delete(lacked, ids)
			}
		}
	}
	if len(lacked) == 0 {
		return ""
	}
	ids := slices.MinFunc(slices.Collect(maps.Keys(lacked)), func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
	return lists.Entry{Topic: lists.Topic{List: list, IDs: ids}, Interval: lacked[ids]}.String()
}

// noteCalledOff has each file that next has anew say what it calls off, until it is written again.
// A backup that has lost its date looks just like an edit, so only the operator can tell whether that was meant.
func (s *Store) noteCalledOff(next *contents, f Files) {
	for i, l := range lists.All {
		source, offered := f.Sources[l.Name]
		switch held := s.sources[l.Name]; {
		case !offered || lists.IsMeasured(l.Name):
			continue
		case !s.sources[l.Name].Written.IsZero(): // it is known to be no backup
			continue
		case source.Digest != held.Digest:
			source.CalledOff = s.calledOff(i, next.filed)
		case !slices.Contains(f.Rewritten, l.Name):
			source.CalledOff = held.CalledOff
		}
		next.sources = with(next.sources, l.Name, source)
	}
}

func (c *contents) calledOffWarnings() (all []string) {
	for _, l := range lists.All {
		if row := c.sources[l.Name].CalledOff; row != "" {
			all = append(all, fmt.Sprintf("the last version of %s.csv calls off %s; write or touch it if it is right", l.Name, row))
		}
	}
	return all
}
