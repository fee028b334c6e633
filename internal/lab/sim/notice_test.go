package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// While the agents are away for a moment, some replicas start on a clock that is a day ahead. Then all is put right.
func TestAClockThatWasAheadLeavesNoNoticeOfTheFuture(t *testing.T) {
	longtest.Medium(t)
	for name, wrong := range map[string]int{"two clocks": 2, "one clock and a liar": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newHandPool(t, 4)
			p.reach(1, p.nodes...)
			p.unjudged = true
			for _, n := range p.agents {
				p.stop(n, false)
			}
			liar := p.replicas[2]
			p.hatch(func(pk packet) []packet {
				if s, is := pk.Message.(*message.ReplicaStatus); is && wrong == 1 && pk.From == liar.party {
					s = clone(s)
					s.ClockMs += (48 * time.Hour).Milliseconds()
					return carrying(pk, s)
				}
				return []packet{pk}
			})
			for _, skew := range []time.Duration{24 * time.Hour, 0} {
				for _, n := range p.replicas[:wrong] {
					p.stop(n, false)
					n.skew = skew
					p.start(n)
					p.idle(3 * time.Second)
				}
			}
			for _, n := range p.agents {
				p.start(n)
			}
			if p.idle(3 * time.Second); wrong == 1 {
				p.stop(liar, false)
			}
			p.reach(6, p.replicas[0])
			if o := p.outcomeAt(p.replicas[0], 6); !o.Saved() {
				t.Errorf("interval 6 is refused, long after every clock is right, and the dispatch in force is of interval %d", o.Refusal.InForce)
			}
		})
	}
}

// restart stops and starts some nodes together, and gives them time to catch up.
func (p handPool) restart(nodes ...*node) {
	p.exchangeDisks(p.copyDisks(nodes))
	p.idle(3 * time.Second)
}

// Whatever the replicas have signed by then, they give notice unless one has given a receipt. Afterwards every agent
// restarts, and so adopts any lock. The pool must go on with no voter to spare.
func TestAQuorumThatHangsUpAtAnyMomentBeforeTheFirstReceiptLeavesANotice(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	step := longtest.Choose(40*time.Millisecond, 5*time.Millisecond)
	for after := time.Duration(0); after <= 240*time.Millisecond; after += step {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			p := newHandPool(t, 4)
			p.reach(1, p.nodes...)
			p.within(time.Minute, func() bool { return p.agents[0].agent.Status().Open == 2 })
			receipts := p.result.Counts["receipted"]
			for _, n := range p.nodes {
				p.trouble(n) // so that the referee expects none of them to keep up
			}
			p.idle(after)
			p.stop(p.agents[0], false)
			p.stop(p.agents[1], false)
			p.untilDeadline(2)
			noticed := p.lapsed(2) && p.agents[3].agent.Status().Notice.Covers(2)
			if receipted := p.result.Counts["receipted"] > receipts; noticed == receipted {
				t.Fatalf("a receipt was given: %t, and all have notice: %t", receipted, noticed)
			}
			p.stop(p.replicas[0], true)
			p.restart(p.agents[1:]...)
			p.reach(3, p.nodes...)
			if noticed && p.outcomeAt(p.replicas[1], 2).Saved() {
				t.Error("the notice was false")
			}
			if p.result.Failure != nil {
				t.Error(p.result.Failure)
			}
		})
	}
}

// Replica 3 shows its pledge to replica 2 alone, which gives notice, and then it falls silent. Replica 2 will not
// sign for the lock again, and all the other voters have adopted it.
func TestANoticeThatStaysAloneDoesNotStopThePool(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	liar, alone := p.replicas[2], false
	p.hatch(func(pk packet) []packet {
		s, is := pk.Message.(*message.ReplicaStatus)
		if !is || s.Lapse == nil {
			return []packet{pk}
		}
		alone = alone || pk.From == p.replicas[1].party && s.Lapse.Notice != nil
		s = clone(s)
		if pk.From == liar.party && pk.To == p.replicas[0].party {
			s.Lapse = nil
		}
		return carrying(pk, s)
	})
	p.loseQuorumAfterSealing(false)
	if !alone || p.result.Counts["noticed"] > 0 {
		t.Fatal("replica 2 is not alone in having given notice")
	}
	p.restart(p.replicas[0])
	p.stop(liar, true)
	p.restart(p.agents[1:]...)
	if p.reach(3, p.nodes...); p.outcomeAt(p.replicas[0], 2).Saved() {
		t.Error("a void lock is saved")
	}
}

func TestANoticeOutlastsRestartsAndIsSignedAgainWithNewKeys(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.loseQuorumAfterSealing(false)
	p.restart(p.replicas[0], p.agents[3])
	if !p.lapsed(2) || !p.agents[3].agent.Status().Notice.Covers(2) {
		t.Fatal("a restart has lost the notice")
	}
	p.read(p.replicas[0])
	if p.idle(time.Second); len(p.replicas[0].reads) > 0 {
		t.Error("a read waits for the void lock")
	}
	p.readmit(p.replicas[1].party)
	p.idle(5 * time.Second)
	if !p.lapsed(2) || slices.ContainsFunc(p.replicas, func(n *node) bool { return n.replica.Notice().Verify(p.pool) != nil }) {
		t.Error("some replica has no notice by the keys in force")
	}
}

// Keys change at each step of the notice, with or without a lost disk.
func TestANoticeIsGivenThoughKeysChangeAtAnyMoment(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for after := time.Duration(0); after <= 100*time.Millisecond; after += 20 * time.Millisecond {
		for id := 0; id <= 3; id++ { // the replica that is replaced, or 0 if all three are rekeyed and keep their disks
			p := newHandPool(t, 4)
			p.reach(1, p.nodes...)
			for _, n := range p.agents {
				p.stop(n, false)
			}
			pledged := false
			p.sever(func(pk packet) bool {
				s, is := pk.Message.(*message.ReplicaStatus)
				pledged = pledged || is && s.Lapse != nil
				return false
			})
			if !p.within(time.Minute, func() bool { return pledged }) {
				t.Fatal("no replica has pledged")
			}
			if p.idle(after); id == 0 {
				p.readmit(pool.Replica(1), pool.Replica(2), pool.Replica(3))
				p.agentsLookIn()
			} else {
				p.stop(p.replicas[id-1], true)
				p.swapDisk(p.replicas[id-1], EmptyDisk)
				p.start(p.replicas[id-1])
				p.readmit(pool.Replica(id))
			}
			if !p.within(10*time.Second, func() bool { return p.lapsed(2) }) {
				t.Errorf("after %v, with replica %d replaced, there is no notice", after, id)
			}
			for _, n := range p.agents {
				p.start(n)
			}
			p.reach(4, p.nodes...)
			for _, n := range p.replicas {
				if p.outcomeAt(n, 2).Saved() || !p.outcomeAt(n, 4).Saved() {
					t.Errorf("after %v, with replica %d replaced, %s has saved interval 2, or not 4", after, id, n.party)
				}
			}
		}
	}
}
