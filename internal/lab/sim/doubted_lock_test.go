package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A lockKeeper is replica 3 while the agents are away. It helps with no refusal of interval 2, and keeps what the others sign for its own.
type lockKeeper struct {
	handPool
	honestAgain func()
	round       uint64
	signatures  map[pool.Party]signed.Countersignature // the newest from each
}

func newLockKeeper(t *testing.T) *lockKeeper {
	h := &lockKeeper{handPool: newHandPool(t, 4), round: 100_000, signatures: map[pool.Party]signed.Countersignature{}}
	h.reach(1, h.nodes...)
	for _, n := range h.agents {
		h.stop(n, false)
	}
	h.honestAgain = h.sever(func(pk packet) bool {
		switch m := pk.Message.(type) {
		case *signed.Countersignature:
			h.signatures[pk.From] = *m
		case *signed.Proposal:
		default:
			return false
		}
		return pk.From == pool.Replica(3) || pk.To == pool.Replica(3)
	})
	h.idle(45 * time.Second)
	return h
}

// obtain has some witnesses sign a new refusal in a turn of the lockKeeper's. It returns a lock that has only their signatures.
func (h *lockKeeper) obtain(witnesses ...*node) *signed.Lock {
	roster, liar := h.pool.Current(), h.replicas[2]
	inForce, previous := h.outcomeAt(liar, 1).InForce()
	turn := func() uint64 { return witnesses[0].replica.Snapshot().Turn }
	for range 20 {
		h.within(time.Minute, func() bool { return signed.LeaderOf(roster, turn()) == 3 })
		for h.round++; !signed.SetAside(h.round); {
			h.round++
		}
		proposal := &signed.Proposal{
			Header:  signed.Header{Roster: roster.Hash, Interval: 2, Previous: previous, Turn: turn(), Round: h.round, Leader: 3},
			Refusal: &signed.Refusal{Roster: roster.Hash, First: 2, Last: 2, InForce: inForce, Previous: previous, Reason: fmt.Sprint("late ", h.round)},
		}
		proposal.Sign(liar.keys[0])
		for _, n := range witnesses {
			h.transmit(packet{From: liar.party, To: n.party, Message: proposal})
		}
		lock := &signed.Lock{Certificate: signed.Certificate{Header: proposal.Header}, Refusal: proposal.Refusal}
		h.idle(limits.LongGrace + 200*time.Millisecond)
		for _, n := range witnesses {
			if s := h.signatures[n.party]; s.Header == proposal.Header.Digest() {
				lock.Certificate.Witnesses = append(lock.Certificate.Witnesses, s)
			}
		}
		if len(lock.Certificate.Witnesses) == len(witnesses) {
			return lock
		}
	}
	h.t.Fatal("the witnesses sign no refusal")
	return nil
}

// showAndLeave gives replica 1 a new key, and shows it the lock. The lockKeeper then falls silent, and the agents return.
func (h *lockKeeper) showAndLeave(lock *signed.Lock) {
	noError(lock.Verify(h.pool))
	h.readmit(pool.Replica(1))
	h.idle(3 * time.Second)
	h.transmit(packet{From: pool.Replica(3), To: pool.Replica(1), Message: lock})
	h.idle(time.Second)
	h.stop(h.replicas[2], true)
	for _, n := range h.agents {
		h.start(n)
	}
	if !h.within(time.Minute, func() bool { return h.replicas[0].committed() >= 3 }) {
		h.t.Error("a majority of the replicas and every agent are up, and nothing is committed")
	}
	h.swapDisk(h.replicas[2], EmptyDisk) // as when it is replaced
	h.start(h.replicas[2])
	h.honestAgain()
	h.reach(h.replicas[0].committed()+1, h.nodes...)
}

func lockAndMoreRefusals(t *testing.T, more int) {
	h := newLockKeeper(t)
	lock := h.obtain(h.replicas[:2]...)
	for range more {
		h.obtain(h.replicas[1])
	}
	h.showAndLeave(lock)
}

func TestALockThatBothHonestReplicasRememberOutlastsAChangeOfKeys(t *testing.T) {
	t.Parallel()
	lockAndMoreRefusals(t, 8)
}

// The liar uses no key but its own.
func TestALiarThatHasOneReplicaForgetARefusalCannotStopThePool(t *testing.T) {
	t.Parallel()
	lockAndMoreRefusals(t, limits.RefusalsRemembered+2)
}

func TestAForgedLockOnARefusalThatOneReplicaSignedCannotStopThePool(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `nothing is committed`) {
		return
	}
	h := newLockKeeper(t)
	lock := h.obtain(h.replicas[0])
	retired := h.replicas[1].keys[0]
	h.readmit(pool.Replica(2))
	lock.Certificate.Witnesses = append(lock.Certificate.Witnesses, *signed.Countersign(lock.Certificate.Header.Digest(), 2, retired))
	h.showAndLeave(lock)
}
