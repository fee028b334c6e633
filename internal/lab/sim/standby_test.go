package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The speaker loses its power just as an interval opens. As many replicas as may be faulty help with nothing.
func TestAStandbyTakesOverWithinThePatienceWhateverTheLiarsWithhold(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, faulty := range []int{0, replicas / 2} {
			p := newStandbyPool(t, replicas, true)
			n, settings := p.agents[0], p.pool.Current().Settings
			for _, liar := range p.replicas[replicas-faulty:] {
				p.hideVault(liar)
			}
			p.idle(settings.Opening(2).Sub(epoch.Add(p.now)))
			p.stop(n, true)
			if !p.within(limits.PatienceOf(settings), func() bool { return p.isReady(n.other)() && !n.other.follows() }) {
				t.Errorf("with %d liars it has not taken over within the patience", faulty)
			}
			if p.savesTheNext(2, p.replicas[0]); p.result.Failure != nil {
				t.Error(p.result.Failure)
			}
		}
	})
}

// callRoll plays the visits of a folder that starts in a new place, and each replica's part in them as package node does. Those that are mute pass nothing on.
func (p handPool) callRoll(n *node, nonce byte, mute ...*node) error {
	call, began := agent.NewRollCall(p.pool, n.party, n.keys.Public(), pool.Hash{nonce}), p.now
	defer p.sever(func(pk packet) bool {
		present, is := pk.Message.(*message.Present)
		if is {
			call.Receive(pk.To.ID, present)
		}
		return is
	})()
	for _, r := range p.replicas {
		if r.up() {
			call.Asked(r.party.ID, 0)
		}
	}
	for ; ; p.idle(limits.Heartbeat) {
		if over, err := call.Verdict(p.now - began); over {
			return err
		}
		for _, r := range p.replicas {
			switch {
			case !r.up() || slices.Contains(mute, r):
			case r.links[n.party] == nil:
				call.Receive(r.party.ID, &message.Present{RollCall: call.Message})
			default:
				p.transmit(packet{From: r.party, To: n.party, Message: &call.Message})
			}
		}
	}
}

func newStandbyPool(t *testing.T, replicas int, standbys bool) handPool {
	s := Calm(1)
	if standbys {
		s = paired(1, 4)
	}
	s.Regions, s.Replicas, s.Data, s.Desks = 4, replicas, meshed(4), true
	p := startByHand(t, s)
	p.reach(1, p.nodes...)
	return p
}

func (p handPool) isReady(n *node) func() bool {
	return func() bool { return n.agent.Status().Rejoined }
}

func TestACopyDeclinesWhileAnyOneReplicaHearsASlowOldCopy(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := newStandbyPool(t, replicas, false)
		n := p.agents[0]
		p.weather = []*weather{{delay: limits.SlowRegion, hits: func(from, _ pool.Party) bool { return from == n.party }}}
		for i := range p.replicas {
			others := slices.Delete(slices.Clone(p.replicas), i, i+1)
			if err := p.callRoll(n, byte(i), others...); !errors.Is(err, agent.ErrRunning) {
				t.Errorf("with only replica %d to hear it: %v", i+1, err)
			}
		}
	})
}

// An agent takes a change just as an interval opens, and loses its power as its seal leaves. Its writes reach the replicas late.
func TestAStandbyHasEveryChangeInABidThatWasSealed(t *testing.T) {
	withAndWithout(t, func(t *testing.T, hasStandby bool) {
		p := newStandbyPool(t, 3, hasStandby)
		n, settings := p.agents[0], p.pool.Current().Settings
		p.idle(settings.Opening(2).Sub(epoch.Add(p.now)) - limits.Retry)
		p.Desks = false // so that the desks make no change but this
		delayed, sealed := true, false
		p.sever(func(pk packet) bool {
			share, is := pk.Message.(*message.Share)
			sealed = sealed || is && share.Sealed && pk.From == n.party
			return delayed && pk.From == n.party && ofVault(message.Name(pk.Message))
		})
		n.desk.change()
		bid := n.desk.made
		p.after(limits.SlowRegion, func() { delayed = false })
		if !p.within(limits.PatienceOf(settings), func() bool { return sealed }) {
			t.Fatal("it has not sealed")
		}
		if p.stop(n, true); hasStandby {
			n = n.other
		} else {
			p.swapDisk(n, EmptyDisk)
			p.start(n)
		}
		if !p.within(limits.PatienceOf(settings), func() bool { return p.isReady(n)() && !n.follows() }) {
			t.Fatal("the standby has not taken over")
		}
		if has := n.desk.read >= bid; has != hasStandby {
			t.Errorf("the bid had change %d, and the standby reads %d", bid, n.desk.read)
		}
	})
}

// Every region's seal waits for a change. One party takes no part in the vaults, and does all else. It may be the leader.
func TestNoOnePartyHasARegionLeftOutByTheWaitForItsVault(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for liar := range 4 {
		p := newStandbyPool(t, 3, true)
		var excused []int
		if p.hideVault(p.nodes[liar]); !p.nodes[liar].party.IsReplica() {
			excused = []int{p.nodes[liar].party.ID}
		}
		const intervals = 4 // which is enough for lateness to add up to strikes
		for interval := uint64(2); interval < 2+intervals; interval++ {
			p.after(p.pool.Current().Settings.Opening(interval).Sub(epoch.Add(p.now))-time.Millisecond, func() {
				for _, n := range p.agents {
					n.desk.change()
				}
			})
		}
		p.savesTheNext(intervals, p.replicas[(liar+1)%3], excused...)
		if p.result.Failure != nil {
			t.Error(p.result.Failure)
		}
		t.Log(p.nodes[liar].party, "hides:", p.result.Reasons)
	}
}
