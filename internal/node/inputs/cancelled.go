package inputs

import (
	"fmt"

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
	rows, _ := view.withFormer(f) // TakeFiles tells of any error
	offered, changed := map[topic]uint64{}, map[uint64]*grid.Inputs{}
	for n, held := range view.filed {
		changed[n] = new(differing(held, pack(rows[int(n)])))
	}
	for n, in := range rows {
		for _, e := range entriesOf(uint64(n), in) {
			offered[e.topic] = max(offered[e.topic], e.interval)
		}
	}
	for e := range view.entries(filedClaimsKey) {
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
