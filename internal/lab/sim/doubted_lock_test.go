package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vote"
)

// A lockKeeper is replica 3 while the agents are away. It helps with no refusal of interval 2, and keeps what the others sign for its own.
type lockKeeper struct {
	handPool
	honestAgain func()
	round       uint64
	signatures  map[pool.Party]signed.Countersignature // the newest from each
}

func newLockKeeper(t *testing.T) *lockKeeper {
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	return lockKeeperIn(p)
}

func lockKeeperIn(p handPool) *lockKeeper {
	h := &lockKeeper{handPool: p, round: 100_000, signatures: map[pool.Party]signed.Countersignature{}}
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
func (h *lockKeeper) obtain(witnesses ...*node) *signed.Lock { return h.obtainAgain(nil, witnesses...) }

// obtainAgain is obtain, for the refusal of an earlier lock if there is one.
func (h *lockKeeper) obtainAgain(earlier *signed.Lock, witnesses ...*node) *signed.Lock {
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
		if earlier != nil {
			proposal.Refusal, proposal.Earlier = nil, earlier
		}
		proposal.Sign(liar.keys[0])
		for _, n := range witnesses {
			h.transmit(packet{From: liar.party, To: n.party, Message: proposal})
		}
		lock := &signed.Lock{Certificate: signed.Certificate{Header: proposal.Header}, Refusal: proposal.Outcome().Refusal}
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
	h.leave(h.agents...)
}

// leave has the lockKeeper fall silent, and some agents return.
func (h *lockKeeper) leave(returning ...*node) {
	h.stop(h.replicas[2], true)
	for _, n := range returning {
		h.start(n)
	}
	if !h.within(time.Minute, func() bool { return h.replicas[0].committed() >= 3 }) {
		h.t.Error("a majority of the replicas and a quorum of the agents are up, and nothing is committed")
	}
	h.swapDisk(h.replicas[2], EmptyDisk) // as when it is replaced
	h.start(h.replicas[2])
	h.honestAgain()
	for _, n := range h.agents {
		if !n.up() {
			h.start(n)
		}
	}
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
	lockAndMoreRefusals(t, 66)
}

func TestAForgedLockOnARefusalThatOneReplicaSignedCannotStopThePool(t *testing.T) {
	t.Parallel()
	h := newLockKeeper(t)
	lock := h.obtain(h.replicas[0])
	retired := h.replicas[1].keys[0]
	h.readmit(pool.Replica(2))
	lock.Certificate.Witnesses = append(lock.Certificate.Witnesses, *signed.Countersign(lock.Certificate.Header.Digest(), 2, retired))
	h.showAndLeave(lock)
}

// Each honest replica has signed another refusal, and is shown a forged lock on it before it has rejoined.
func TestForgedLocksThatRestartingReplicasAreShownCannotStopThePool(t *testing.T) {
	t.Parallel()
	h := newLockKeeper(t)
	locks := map[pool.Party]*signed.Lock{}
	for i, n := range h.replicas[:2] {
		l, other := h.obtain(n), h.replicas[1-i]
		forged := signed.Countersign(l.Certificate.Header.Digest(), other.party.ID, other.keys[0])
		l.Certificate.Witnesses = slices.Insert(l.Certificate.Witnesses, 1-i, *forged)
		noError(l.Verify(h.pool))
		locks[n.party] = l
	}
	h.readmit(pool.Replica(1), pool.Replica(2))
	h.idle(3 * time.Second)
	h.hatch(func(pk packet) []packet {
		if _, is := pk.Message.(*message.ReplicaStatus); is && pk.From == pool.Replica(3) {
			return append([]packet{pk}, carrying(pk, locks[pk.To])...)
		}
		return []packet{pk}
	})
	for _, n := range h.replicas[:2] {
		h.stop(n, false)
		h.start(n)
		h.idle(3 * time.Second)
	}
	h.leave(h.agents...)
}

// confirmedOnlyBy gets a genuine lock, and has one voter confirm it. No other hears of it until replica 2 has a new key.
func (h *lockKeeper) confirmedOnlyBy(n *node) {
	heal := h.sever(func(pk packet) bool {
		switch pk.Message.(type) {
		case *signed.Lock, *signed.Certificate, *signed.Proposal, *signed.Outcome:
			return pk.From == n.party
		}
		return false
	})
	confirmed := false
	var lock *signed.Lock
	h.hatch(func(pk packet) []packet {
		if status, is := pk.Message.(*message.ReplicaStatus); is && pk.From == pool.Replica(3) && pk.To == n.party && lock != nil && !confirmed {
			asking := *status
			asking.Locked = lock.Ballot()
			return carrying(pk, &asking)
		}
		return []packet{pk}
	})
	for try := 0; !confirmed; try++ {
		if try == 20 {
			h.t.Fatalf("%s confirms no lock", n.party)
		}
		lock = h.obtain(h.replicas[:2]...)
		h.transmit(packet{From: pool.Replica(3), To: n.party, Message: lock})
		h.idle(500 * time.Millisecond)
		confirmed = h.lockOf(n).Ballot() == lock.Ballot()
	}
	h.readmit(pool.Replica(2))
	h.idle(3 * time.Second)
	if h.lockOf(h.replicas[1]) != nil {
		h.t.Fatal("replica 2 is locked too")
	}
	heal()
}

// The others cannot tell this lock from a forged one, and need the vote of the party that holds it.
func TestAGenuineLockThatOneVoterHoldsOutlastsAChangeOfKeys(t *testing.T) {
	t.Parallel()
	t.Run("a replica", func(t *testing.T) {
		h := newLockKeeper(t)
		h.confirmedOnlyBy(h.replicas[0])
		for _, n := range h.replicas[:2] {
			h.stop(n, false)
			h.start(n)
		}
		h.leave(h.agents...)
	})
	t.Run("an agent, while another stays away", func(t *testing.T) {
		h := newLockKeeper(t)
		lock, agent := h.obtain(h.replicas[:2]...), h.agents[0]
		quiet := h.hatch(func(pk packet) []packet { // it adopts the lock as it starts, and tells nobody
			switch m := pk.Message.(type) {
			case *signed.Lock, *signed.Certificate:
				return nil
			case *message.StatusToAgent:
				if claim := *m; pk.From == pool.Replica(3) {
					claim.Locked = lock.Ballot()
					return append(carrying(pk, &claim), carrying(pk, lock)...)
				} else if pk.From == pool.Replica(2) {
					return nil
				}
			}
			return []packet{pk}
		})
		h.start(agent)
		if h.idle(3 * time.Second); h.lockOf(agent).Ballot() != lock.Ballot() {
			t.Fatal("the agent has not adopted the lock")
		}
		h.readmit(pool.Replica(2))
		h.idle(3 * time.Second)
		quiet()
		h.leave(h.agents[1:3]...)
	})
}

// lockOf is the lock that a party has stored.
func (h *lockKeeper) lockOf(n *node) *signed.Lock {
	return must(signer.LoadVoter(n.process.store.All())).Lock()
}

// Replica 3 had a dispatch sealed just before the agents went, and hid its lock. They are shown that as they restart.
func TestAgentsThatAdoptAnOlderLockAreReleasedByARefusalThatOneReplicaHasConfirmed(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	for _, n := range p.replicas[:2] { // each loses its turn
		p.stop(n, false)
		p.start(n)
		p.idle(2 * time.Second)
	}
	var sealed *signed.Lock
	hiding := true
	p.sever(func(pk packet) bool {
		if l, is := pk.Message.(*signed.Lock); is && l.Head != nil && l.Head.Interval == 2 && pk.From == pool.Replica(3) {
			sealed = l
		}
		_, isStatus := pk.Message.(*message.ReplicaStatus)
		return hiding && sealed != nil && pk.From == pool.Replica(3) && !isStatus
	})
	if !p.within(time.Minute, func() bool { return sealed != nil }) {
		t.Fatal("no dispatch is sealed")
	}
	for _, n := range p.agents {
		p.stop(n, false)
	}
	h := lockKeeperIn(p)
	h.confirmedOnlyBy(h.replicas[0])
	h.transmit(packet{From: pool.Replica(3), To: pool.Replica(2), Message: sealed})
	h.idle(time.Second)
	h.stop(h.replicas[2], true)
	hiding = false
	h.leave(h.agents...)
}

// Every lock is genuine. Replica 1 restarts, adopts the first, signs for its refusal again, and only then adopts the second.
// Replica 2 confirms the third, which is on the first refusal, and which must release replica 1 after the keys have changed.
func TestAReplicaThatAdoptsAnOlderLockIsReleasedByARefusalThatItHadSignedAgain(t *testing.T) {
	t.Parallel()
	h := newLockKeeper(t)
	one, two := h.replicas[0], h.replicas[1]
	first, second := h.obtain(one, two), h.obtain(one, two)
	shown, anchored, listens := map[pool.Party]*signed.Lock{one.party: first}, false, false
	quiet := h.hatch(func(pk packet) []packet {
		switch m := pk.Message.(type) {
		case *signed.Lock, *signed.Certificate, *signed.Proposal, *signed.Outcome, *message.Detour:
			if !pk.From.IsReplica() || pk.From.ID != 3 {
				return nil
			}
		case *message.ReplicaStatus:
			claim := *m
			claim.Locked, claim.Anchored = signed.Ballot{}, m.Anchored && anchored
			if l := shown[pk.To]; l != nil && pk.From == pool.Replica(3) {
				if pk.To == two.party || !listens {
					claim.Locked = l.Ballot()
				}
				return append(carrying(pk, &claim), carrying(pk, l)...)
			}
			return carrying(pk, &claim)
		}
		return []packet{pk}
	})
	holds := func(n *node, l *signed.Lock) bool {
		return h.within(3*time.Second, func() bool { return h.lockOf(n).Ballot() == l.Ballot() })
	}
	h.stop(one, false)
	h.start(one)
	if !holds(one, first) {
		t.Fatal("replica 1 has not adopted the first lock")
	}
	listens = true
	for try := 0; ; try++ {
		if try == 20 {
			t.Fatal("replica 2 confirms no lock")
		}
		if shown[two.party] = h.obtainAgain(first, one, two); holds(two, shown[two.party]) {
			break
		}
	}
	shown[one.party] = second
	h.idle(2 * time.Second)
	if anchored = true; !holds(one, second) {
		t.Fatal("replica 1 has not adopted the second lock")
	}
	h.readmit(pool.Replica(3))
	h.stop(h.replicas[2], true)
	h.idle(3 * time.Second)
	quiet()
	h.leave(h.agents...)
}

// Agent 1 confirms one refusal, and stops. The liar has the other agents certify another, and then has that certified again by
// the replicas alone. Only this last lock is left when the keys change, and agent 1 returns while agent 4 is away.
func TestAnAgentThatConfirmedWhatWasNeverCommittedIsReleasedAfterAChangeOfKeys(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `a majority of the replicas and a quorum of the agents are up, and nothing is committed`) {
		return
	}
	h := newLockKeeper(t)
	one, two, liar, roster := h.replicas[0], h.replicas[1], h.replicas[2], h.pool.Current()
	shown, receipts, shares := map[pool.Party]*signed.Lock{}, []signed.Receipt(nil), map[int]*message.Share{}
	quiet := h.hatch(func(pk packet) []packet { // nothing gets anywhere but what the liar sends
		switch m := pk.Message.(type) {
		case *signed.Outcome:
			if pk.From == one.party && m.Last() == 2 {
				receipts = m.Receipts
			}
			return nil
		case *message.Share:
			if m.Signed && m.Header.Leader == 3 {
				shares[pk.From.ID] = m
			}
			return carrying(pk, &message.Share{Header: m.Header})
		case *signed.Lock, *signed.Certificate, *signed.Proposal, *signed.Confirmation, *message.Detour:
			return nil
		case *message.StatusToAgent:
			claim := *m
			claim.Locked = signed.Ballot{}
			return carrying(pk, &claim)
		case *message.ReplicaStatus:
			claim := *m
			if claim.Locked = (signed.Ballot{}); pk.From == liar.party {
				claim.Locked = shown[pk.To].Ballot()
			}
			return carrying(pk, &claim)
		}
		return []packet{pk}
	})
	h.start(h.agents[0])
	h.idle(3 * time.Second)
	confirms := func(n *node, l *signed.Lock, more ...message.Message) bool {
		shown[n.party] = l
		for _, m := range append([]message.Message{l}, more...) {
			h.transmit(packet{From: liar.party, To: n.party, Message: m})
		}
		return h.within(500*time.Millisecond, func() bool { return h.lockOf(n).Ballot() == l.Ballot() })
	}
	manage := func(what string, try func() bool) {
		for range 20 {
			if try() {
				return
			}
		}
		t.Fatalf("the liar does not get %s", what)
	}
	manage("agent 1 to confirm", func() bool {
		l := h.obtain(one, two)
		if !confirms(one, l) {
			return false
		}
		h.idle(20 * time.Millisecond)
		list := append(slices.Clone(receipts), signed.NewReceipt(l.Outcome(), 3, liar.keys[0]))
		return confirms(h.agents[0], l, &signed.Receipts{Digest: l.Outcome().ConfirmationDigest(), List: list})
	})
	h.stop(h.agents[0], false)
	for _, n := range h.agents[1:] {
		h.start(n)
	}
	h.idle(3 * time.Second)

	other, round := *h.lockOf(one).Refusal, uint64(0)
	other.Reason = "in other words"
	var withAgents *signed.Lock
	manage("the other agents to sign", func() bool {
		before := two.replica.Snapshot().Turn
		turn := func() uint64 { return two.replica.Snapshot().Turn }
		h.within(time.Minute, func() bool { return turn() > before && signed.LeaderOf(roster, turn()) == 3 })
		h.idle(50 * time.Millisecond)
		for round = signed.RoundCeiling(turn(), 0); signed.SetAside(round); {
			round--
		}
		proposal := &signed.Proposal{
			Header: signed.Header{Roster: roster.Hash, Interval: 2, Previous: other.Previous, Turn: turn(), Round: round, Leader: 3}, Refusal: &other,
		}
		proposal.Sign(liar.keys[0])
		for _, n := range append([]*node{two}, h.agents[1:]...) {
			h.transmit(packet{From: liar.party, To: n.party, Message: proposal})
		}
		h.idle(limits.LongGrace + 200*time.Millisecond)
		tally := vote.NewTally(roster, proposal.Header.Digest())
		for region, s := range shares {
			tally.Add(region-1, s.Share)
		}
		agents, _ := tally.Aggregate(map[int]bool{})
		withAgents = &signed.Lock{Certificate: signed.Certificate{Header: proposal.Header, Agents: agents, Witnesses: []signed.Countersignature{h.signatures[two.party]}}, Refusal: &other}
		return withAgents.Verify(h.pool) == nil
	})
	h.stop(h.agents[3], false)
	h.idle(3 * time.Second)
	h.round = round // which is certified
	manage("both replicas to confirm", func() bool {
		l := h.obtainAgain(withAgents, one, two)
		return confirms(one, l) && confirms(two, l)
	})
	h.readmit(liar.party)
	h.stop(liar, true)
	h.idle(3 * time.Second)
	quiet()
	h.leave(h.agents[0])
}
