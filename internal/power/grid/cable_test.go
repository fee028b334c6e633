package grid_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestACableAtRestIsOfferedEachWayThoughItsEndsCasesDifferOnItsFlow(t *testing.T) {
	reach := func(scheduledMW float64, interval uint64) grid.Reach {
		cable := grid.CaseLink{ID: 1, From: 1, To: 2, MinMW: -80, MaxMW: 80, Loss1: 0.05, ScheduledMW: scheduledMW}
		r := grid.Region{Links: []grid.Link{cable.Between(1, 2)}}
		r.Date(interval)
		return r.Links[0].Reach
	}
	for interval := uint64(2); interval < 6; interval++ {
		if from, to := reach(20, interval), reach(-20, interval); from != to || from == reach(20, interval+1) {
			t.Errorf("interval %d: its ends open %+v and %+v", interval, from, to)
		}
	}
}
