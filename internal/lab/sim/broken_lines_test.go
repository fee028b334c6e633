package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
)

// The line between two of three sites fails, and stays down. Every region that is up is in every dispatch.
func TestLineBetweenTwoSitesCostsNoRegionItsPlace(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, regions := range []int{15, 40} {
			for name, at := range map[string]Moment{"between intervals": {Interval: 1, Message: "Decision", Delay: time.Second}, "at the dispatch": {Interval: 2, Message: "Final"}} {
				t.Run(fmt.Sprint(regions, " regions, ", name), func(t *testing.T) {
					t.Parallel()
					s := audited(replicas, 3, Fault{At: at, Whom: Leader, For: 3 * time.Minute, What: lineBetweenSitesDown},
						Fault{At: at, Whom: Agents(2), For: 3 * time.Minute, What: gone})
					s.Regions, s.Data, s.Settings.PeriodMs, s.Settings.MaxAbsent = regions, meshed(regions), 60_000, regions/4
					r := play(t, s, savedWithin(30*time.Second))
					for n := uint64(2); n <= 3; n++ {
						if absent := r.Intervals[n].Outcome.Head.Absent; len(absent) > 1 {
							t.Errorf("regions %v are absent from interval %d", absent, n)
						}
					}
				})
			}
		}
	})
}

// The link breaks at the worst moment.
func TestLeaderAndALinkThatBreaksInTheHurryLeaveNoRegionOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, at := range []Moment{{Interval: 2, Delay: 24 * time.Second}, {Interval: 2, Message: "Update"}, {Interval: 2, Message: "Final"}} {
		for _, late := range []time.Duration{time.Millisecond, limits.SlowRegion} {
			t.Run(fmt.Sprint(at, late), func(t *testing.T) {
				t.Parallel()
				s := inRing(3, stalledUntilHurry, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: ostrich},
					Fault{At: at, Whom: Agents(0), What: cutFromNextLeader}, from2(0, Slow(Outbound, late)))
				s.Regions, s.Data = 10, meshed(10)
				play(t, s, allSaved)
			})
		}
	}
}

// A large report takes no detour, and its region may stand at any of the three sites.
func TestLineBetweenTwoSitesCostsALargeRegionNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for skipped := range 3 {
		t.Run(fmt.Sprint("after ", skipped, " changes of leader"), func(t *testing.T) {
			t.Parallel()
			s := withLargeRegion(3, 5, Fault{At: Moment{Interval: 3, Message: "Decision"}, Whom: Leader, For: 3 * time.Minute, What: lineBetweenSitesDown})
			for n := range uint64(skipped) {
				s.Faults = append(s.Faults, Fault{At: Moment{Interval: n + 1, Message: "Update"}, Whom: Leader, For: 2 * time.Second, What: Pause})
			}
			play(t, s, allSaved)
		})
	}
}
