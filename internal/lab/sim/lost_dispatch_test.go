package sim

import (
	"reflect"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// lockWithoutReplica3 has the agents lock on the dispatch of interval 2, which only replicas 1 and 2 store.
// Their confirmations are lost until the result is called.
func (p handPool) lockWithoutReplica3() (heal func()) {
	p.reach(1, p.nodes...)
	p.stop(p.replicas[2], true)
	confirmations := 0
	heal = p.sever(func(pk packet) bool {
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
		p.t.Fatal("no agent has locked")
	}
	p.idle(200 * time.Millisecond)
	return heal
}

// loseEveryCopy empties the disks of those two replicas, and of so many agents. That is more than the pool is promised to bear.
func loseEveryCopy(t *testing.T, agents int) handPool {
	p := newHandPool(t, 4)
	heal := p.lockWithoutReplica3()
	lost := append([]*node{p.replicas[0], p.replicas[1]}, p.agents[:agents]...)
	for _, n := range lost {
		p.stop(n, true)
		p.swapDisk(n, EmptyDisk)
	}
	heal()
	for _, n := range append(lost, p.replicas[2]) {
		p.start(n)
	}
	p.within(time.Minute, func() bool { return p.replicas[2].committed() >= 2 })
	return p
}

func TestALockedDispatchWhoseEveryCopyIsLostIsRebuiltFromTheAgents(t *testing.T) {
	t.Parallel()
	p := loseEveryCopy(t, 0)
	if o := p.outcomeAt(p.replicas[2], 2); o == nil || !o.Saved() {
		t.Error("interval 2 is not saved, though its dispatch may have been read")
	}
}

// This and the next pin a limit: see SECURITY.md.
func TestALockedDispatchOfWhichAPartIsLostEverywhereIsNeverContradicted(t *testing.T) {
	t.Parallel()
	p := loseEveryCopy(t, 1)
	if p.replicas[2].committed() != 1 || p.result.Counts["noticed"] > 0 {
		t.Error("interval 2 has a verdict, though its dispatch is lost and may have been read")
	}
}

// Of the two replicas that stored the dispatch, one loses its disk and the other is down. A hostile agent keeps back its piece.
func TestAnIntervalWhoseOnlyWholeCopyIsAwayIsSavedOnceThatIsBack(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	heal := p.lockWithoutReplica3()
	p.stop(p.replicas[0], true)
	p.stop(p.replicas[1], true)
	p.swapDisk(p.replicas[1], EmptyDisk)
	heal()
	p.sever(func(pk packet) bool {
		_, piece := pk.Message.(*message.Piece)
		return piece && pk.From == p.agents[0].party
	})
	p.start(p.replicas[1])
	p.start(p.replicas[2])
	if p.idle(19 * time.Second); p.replicas[2].committed() != 1 {
		t.Fatal("interval 2 is committed without its dispatch")
	}
	p.start(p.replicas[0])
	p.idle(5 * time.Second)
	if o := p.outcomeAt(p.replicas[2], 2); o == nil || !o.Saved() {
		t.Error("the copy is back, and interval 2 is not saved")
	}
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
