package sim

import (
	"reflect"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Replica 3 is down while the agents lock on a dispatch. The two replicas that stored it then lose their disks, and
// perhaps an agent that sealed it does too. Both are more faults than the pool is promised to bear.
func TestALockedDispatchWhoseEveryCopyIsLostDoesNotStopThePool(t *testing.T) {
	t.Parallel()
	lose := func(t *testing.T, agents int) {
		p := newHandPool(t, 4)
		p.reach(1, p.nodes...)
		p.stop(p.replicas[2], true)
		confirmations := 0
		heal := p.sever(func(pk packet) bool {
			switch pk.Message.(type) {
			case *signed.Confirmation:
				confirmations++
				return true
			case *message.Decision:
				return true
			}
			return false
		})
		if !p.within(time.Minute, func() bool { return confirmations > 0 }) {
			t.Fatal("no agent has locked")
		}
		p.idle(200 * time.Millisecond)
		lost := append([]*node{p.replicas[0], p.replicas[1]}, p.agents[:agents]...)
		for _, n := range lost {
			p.stop(n, true)
			p.swapDisk(n, EmptyDisk)
		}
		heal()
		for _, n := range append(lost, p.replicas[2]) {
			p.start(n)
		}
		if !p.within(time.Minute, func() bool { return p.replicas[2].committed() >= 2 }) {
			t.Error("interval 2 is still unknown")
		} else if !p.outcomeAt(p.replicas[2], 2).Saved() {
			t.Error("interval 2 is refused, though its dispatch may have been read")
		}
	}
	t.Run("the agents keep their parts", func(t *testing.T) { lose(t, 0) })
	t.Run("one loses its part", func(t *testing.T) {
		if openbug.Expect(t, `interval 2 is still unknown`) {
			return
		}
		lose(t, 1)
	})
}

// In one run the two replicas save the dispatch, and could show it to a client. In the other they never do. If they and one
// agent then lose their disks, all that is left is the same. So no rule can refuse the interval in the second run only.
func TestThoseWhoRemainCannotTellWhetherALostDispatchWasSaved(t *testing.T) {
	t.Parallel()
	remains := func(saved bool) (stores []map[string][]byte) {
		p := newHandPool(t, 4)
		p.reach(1, p.nodes...)
		p.stop(p.replicas[2], true)
		confirmations := 0
		p.sever(func(pk packet) bool {
			switch pk.Message.(type) {
			case *signed.Confirmation:
				confirmations++
				return !saved
			case *message.Decision:
				return true
			}
			return false
		})
		p.within(time.Minute, func() bool { return confirmations > 0 })
		if p.idle(200 * time.Millisecond); (p.replicas[0].committed() == 2) != saved {
			t.Fatalf("replica 1 holds interval %d", p.replicas[0].committed())
		}
		for _, n := range append([]*node{p.replicas[2]}, p.agents[1:]...) {
			p.stop(n, false)
			stores = append(stores, must(disk.OpenStore(n.disk)).All())
		}
		return stores
	}
	if !reflect.DeepEqual(remains(true), remains(false)) {
		t.Error("the disks that remain tell the two runs apart, so a cure may exist")
	}
}
