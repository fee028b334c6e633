package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// syncsTake is a disk each of whose syncs lasts so long. As in a real node, the loop reads and sends nothing meanwhile.
func syncsTake(each time.Duration) Harm {
	return Harm{"slow syncs", func(w *world, n *node) func() {
		syncs, busyUntil, longest := n.disk.Syncs(), time.Duration(0), time.Duration(0)
		return w.hatch(func(p packet) []packet {
			if _, besideTheLoop := p.Message.(*message.Busy); p.From != n.party || besideTheLoop {
				return []packet{p}
			}
			if more := n.disk.Syncs() - syncs; more > 0 {
				syncs, busyUntil = syncs+more, w.now+time.Duration(more)*each
				w.after(busyUntil-w.now, Pause.begin(w, n))
				w.sayBusy(n, each, longest, busyUntil)
				longest = each
			}
			if w.now < busyUntil {
				w.after(busyUntil-w.now, func() { w.transmit(p) })
				return nil
			}
			return []packet{p}
		})
	}}
}

func playSlowSyncs(t *testing.T, whom Target, method string) {
	t.Helper()
	s := audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: whom, What: syncsTake(4500 * time.Millisecond)})
	s.Regions, s.Data, s.Settings.PeriodMs, s.Settings.Method = 7, meshed(7), 60_000, method
	play(t, s, allSaved, savedWithin(time.Minute))
}

// A change of leader would only cost the agents another sync.
func TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	playSlowSyncs(t, Agents(0, 1, 2, 3, 4, 5, 6), "")
}

func TestAPoolAllOfWhoseSyncsTakeSecondsSavesItsInterval(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	needsBids(t) // the next test has the other method
	playSlowSyncs(t, Everyone, "")
}

func TestAPoolAllOfWhoseSyncsTakeSecondsSavesItsIntervalUnderADMM(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `interval 2 .* is not committed by its deadline`) {
		return
	}
	playSlowSyncs(t, Everyone, pool.ADMM)
}

// Too many regions are gone for any dispatch, so the verdict is the notice. That takes three syncs.
func TestReplicasWhoseSyncsTakeSecondsGiveNoticeByTheDeadline(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, periodMs := range []int64{0, 60_000} {
		at := Moment{Interval: 2, Message: "Update"}
		s := audited(3, 2,
			Fault{At: Moment{Interval: 1, Message: "Update"}, Whom: AllReplicas, What: syncsTake(4 * time.Second)},
			Fault{At: at, Whom: Agents(0, 1, 2), For: 70 * time.Second, What: Cut(Both)})
		s.Regions, s.Data, s.Settings.PeriodMs, s.Owed = 7, meshed(7), periodMs, false
		if it := play(t, s).Intervals[2]; it.Took() > time.Minute {
			t.Errorf("with a period of %d ms the verdict took %v", periodMs, it.Took())
		}
	}
}

// One leader needs only four syncs to save an interval, so the deadline of a minute has room for them.
func TestReplicasWhoseSyncsTakeSecondsSaveTheirIntervalByItsDeadline(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, each := range []time.Duration{time.Second, 4500 * time.Millisecond} {
		s := inRing(3, Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: syncsTake(each)})
		s.Owed = false
		if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || it.Took() > time.Minute {
			t.Errorf("with syncs of %v, interval 2 is not saved in time, but ends after %v and %d turns", each, it.Took(), it.Turns)
		}
	}
}
