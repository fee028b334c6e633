package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
)

// syncsTake is a disk each of whose syncs lasts so long. As in a real node, the loop reads and sends nothing meanwhile.
func syncsTake(each time.Duration) Harm {
	return Harm{"slow syncs", func(w *world, n *node) func() {
		syncs, busyUntil := n.disk.Syncs(), time.Duration(0)
		return w.hatch(func(p packet) []packet {
			if p.From != n.party {
				return []packet{p}
			}
			if more := n.disk.Syncs() - syncs; more > 0 {
				syncs, busyUntil = syncs+more, w.now+time.Duration(more)*each
				w.after(busyUntil-w.now, Pause.begin(w, n))
			}
			if w.now < busyUntil {
				w.after(busyUntil-w.now, func() { w.transmit(p) })
				return nil
			}
			return []packet{p}
		})
	}}
}

// One leader needs only four syncs to save an interval, so the deadline of a minute has room for them.
func TestReplicasWhoseSyncsTakeSecondsSaveTheirIntervalByItsDeadline(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `with syncs of 4.5s, interval 2 is not saved`) {
		return
	}
	for _, each := range []time.Duration{time.Second, 4500 * time.Millisecond} {
		s := inRing(3, Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: syncsTake(each)})
		s.Owed = false
		if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || it.Took() > time.Minute {
			t.Errorf("with syncs of %v, interval 2 is not saved in time, but ends after %v and %d turns", each, it.Took(), it.Turns)
		}
	}
}
