package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A world runs one process for each party. So the other copy of an agent is a folder that is put aside.
type otherCopy struct {
	disk *disktest.FS
	copy vault.Copy
}

func newStandby() *otherCopy { return &otherCopy{disktest.New(), vault.Copy{Moving: true}} }

// changeCopies cuts an agent's power, and starts its other copy.
func (p handPool) changeCopies(n *node, other *otherCopy) {
	p.stop(n, true)
	n.disk, other.disk = other.disk, n.disk
	n.copy, other.copy = other.copy, n.copy
	p.start(n)
}

// callRoll plays a standby's visits, and each replica's part in them as package node does. Those that are mute pass nothing on.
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

func newStandbyPool(t *testing.T, replicas int) handPool {
	s := Calm(1)
	s.Regions, s.Replicas, s.Data, s.Desks = 4, replicas, meshed(4), true
	p := startByHand(t, s)
	p.reach(1, p.nodes...)
	return p
}

func (p handPool) isReady(n *node) func() bool {
	return func() bool { return n.agent.Status().Rejoined }
}

// The old machine loses its power just as an interval opens. As many replicas as may be faulty help with nothing.
func TestAStandbyTakesOverWithinThePatienceWhateverTheLiarsWithhold(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, faulty := range []int{0, replicas / 2} {
			p := newStandbyPool(t, replicas)
			n, liars, settings := p.agents[0], p.replicas[replicas-faulty:], p.pool.Current().Settings
			for _, liar := range liars {
				p.hideVault(liar)
			}
			p.idle(settings.Opening(2).Sub(epoch.Add(p.now)))
			p.stop(n, true)
			began := p.now
			noError(p.callRoll(n, 1, liars...))
			p.changeCopies(n, newStandby())
			if !p.within(limits.PatienceOf(settings)-(p.now-began), p.isReady(n)) {
				t.Errorf("with %d liars it has not taken over within the patience", faulty)
			}
			t.Log(faulty, "liars:", p.now-began)
			if p.savesTheNext(2, p.replicas[0]); p.result.Failure != nil {
				t.Error(p.result.Failure)
			}
		}
	})
}

func TestAStandbyDeclinesWhileAnyOneReplicaHearsASlowOldCopy(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := newStandbyPool(t, replicas)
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

// The old copy reaches only one replica, and that is one which the new copy never has.
func TestAnOldCopyThatComesBackStops(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := newStandbyPool(t, replicas)
		n, other, far := p.agents[0], newStandby(), p.replicas[0].party
		reach := func(onlyFar bool) {
			cut := func(a, b pool.Party) bool { return a == n.party && (b == far) != onlyFar }
			p.weather = []*weather{{loss: 1, hits: func(from, to pool.Party) bool { return cut(from, to) || cut(to, from) }}}
		}
		p.stop(n, true)
		reach(false)
		for move := range 2 { // there and back
			p.changeCopies(n, other)
			p.savesTheNext(1, p.replicas[1])
			term := n.copy.Term
			reach(true)
			p.changeCopies(n, other)
			if !p.within(time.Second, func() bool { return n.agent.Status().Superseded }) {
				t.Fatalf("after move %d the old copy goes on", move)
			}
			n.copy = vault.Copy{Moving: true}
			reach(false)
			p.changeCopies(n, other)
			if p.savesTheNext(1, p.replicas[1]); n.copy.Term != term || term == 0 {
				t.Fatalf("the live copy had term %d, and has %+v", term, n.copy)
			}
		}
		if p.result.Failure != nil {
			t.Error(p.result.Failure)
		}
	})
}

// The liar has all the notes of an earlier move, a retired key, and the claim of a move that was given up.
func TestALiarCannotStopAnHonestAgent(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		p := newStandbyPool(t, replicas)
		n, liar, cut := p.agents[0], p.replicas[2].party, false
		var hoard []vault.Note
		p.sever(func(pk packet) bool {
			if o, is := pk.Message.(*vault.Offer); is && pk.From == n.party && pk.To == liar {
				hoard = append(hoard, o.Notes...)
			}
			return cut && pk.From == n.party
		})
		for range 2 {
			p.changeCopies(n, newStandby())
			p.savesTheNext(1, p.replicas[0])
		}
		p.readmit(n.party)
		p.savesTheNext(1, p.replicas[0])
		live := newStandby()
		cut, n.skew = true, time.Hour
		p.changeCopies(n, live)
		p.idle(3 * time.Second)
		cut, n.skew = false, 0
		p.changeCopies(n, live)
		p.within(time.Minute, p.isReady(n))

		forged, stolen := hoard[len(hoard)-1], vault.Note{Region: 1, Stamp: vault.Stamp{Run: 1<<pool.EraShift - 1}, Term: 1 << 62}
		forged.Run, forged.Term = forged.Run+1<<40, 1<<62
		stolen.Signature = p.signForVault("vault note", &stolen, n.keys[0])
		for _, note := range append(hoard, forged, stolen) {
			p.tell(n, liar, &vault.Receipt{Notes: []vault.Note{note}})
			p.tell(p.replicas[0], liar, &vault.Gossip{Notes: []vault.Note{note}})
		}
		if p.savesTheNext(2, p.replicas[0]); n.agent.Status().Superseded || p.result.Failure != nil {
			t.Error("the agent has stopped, or: ", p.result.Failure)
		}
	})
}

// This is TestSecondCopiesOfOverAThirdOfTheAgentsCanSaveASecondDispatch, with operators who use 'tieline takeover'.
// Only the second side is played. The first saves interval 2, so this one must not.
func TestStandbysThatTakeOverBehindAPartitionSaveNoSecondDispatch(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, oldIsOff := range []bool{false, true} {
			t.Run(fmt.Sprint("the old copies are said to be off: ", oldIsOff), func(t *testing.T) {
				p := newStandbyPool(t, replicas)
				for _, n := range slices.Concat(p.replicas[:replicas/2], p.agents[:3]) {
					p.stop(n, true)
				}
				for i, n := range p.agents[:2] {
					noError(p.callRoll(n, byte(i)))
					n.oldIsOff = oldIsOff
					p.changeCopies(n, newStandby())
				}
				p.idle(3 * time.Minute)
				liar := p.replicas[replicas-1]
				if committed := liar.committed() >= 2; committed != oldIsOff || p.agents[0].copy.Moving == oldIsOff {
					t.Fatalf("the side has committed up to %d, and its first standby is %+v", liar.committed(), p.agents[0].copy)
				}
				// Once the other replicas are back, the moves go through.
				for _, n := range p.replicas {
					p.start(n)
				}
				p.idle(20 * time.Second)
				p.savesTheNext(1, liar, 3)
			})
		}
	})
}

// An agent takes a change just as an interval opens, and loses its power as its seal leaves. Its writes reach the replicas late.
func TestAStandbyHasEveryChangeInABidThatWasSealed(t *testing.T) {
	withAndWithout(t, func(t *testing.T, knowsOfStandby bool) {
		p := newStandbyPool(t, 3)
		n, settings := p.agents[0], p.pool.Current().Settings
		p.changeCopies(n, &otherCopy{n.disk, vault.Copy{Copied: knowsOfStandby}})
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
		p.changeCopies(n, newStandby())
		if !p.within(limits.PatienceOf(settings), p.isReady(n)) {
			t.Fatal("the standby has not taken over")
		}
		if has := n.desk.read >= bid; has != knowsOfStandby {
			t.Errorf("the bid had change %d, and the standby reads %d", bid, n.desk.read)
		}
	})
}

// Every region's seal waits for a change. One party takes no part in the vaults, and does all else. It may be the leader.
func TestNoOnePartyHasARegionLeftOutByTheWaitForItsVault(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for liar := range 4 {
		p := newStandbyPool(t, 3)
		for _, n := range p.agents {
			p.changeCopies(n, &otherCopy{n.disk, vault.Copy{Copied: true}})
			p.within(limits.SlowRegion, p.isReady(n))
		}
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
