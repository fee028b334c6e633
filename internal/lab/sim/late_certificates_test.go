package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vote"
)

func (p handPool) tell(n *node, from pool.Party, m message.Message) {
	p.input(n, n.process, func() {
		if n.party.IsReplica() {
			n.replica.Receive(p.clock(n), from, m)
		} else {
			n.agent.Receive(p.clock(n), from.ID, m)
		}
	})
}

// keepShowing has the liar send a lock for a second, since a replica that has just started takes none until it has heard a peer.
func (p handPool) keepShowing(l *signed.Lock, to ...*node) {
	for range 50 {
		for _, n := range to {
			p.tell(n, pool.Replica(3), l)
		}
		p.idle(20 * time.Millisecond)
	}
}

// lateLock lets the turns pass until replica 3, a liar, leads. That puts a proposal to the agents alone, and keeps their signatures.
// Replica 2 then gets new keys. Once every party knows that, but for some that are stopped first, the liar completes the certificate with the old one.
// The earlier faults end, and until the result's heal is called only amendments get through.
func (p handPool) lateLock(proposal *signed.Proposal, healEarlier func(), stopped ...*node) (l *signed.Lock, heal func()) {
	liar, roster, h := p.replicas[2], p.pool.Current(), &proposal.Header
	turn := p.replicas[0].replica.Snapshot().Turn + 2
	for signed.LeaderOf(roster, turn) != liar.party.ID {
		turn++
	}
	_, previous := p.outcomeAt(p.replicas[0], 1).InForce()
	*h = signed.Header{Roster: roster.Hash, Interval: 2, Previous: previous, Turn: turn, Round: signed.RoundCeiling(turn, 0) - limits.MaxRoundJump/2, Leader: 3}
	proposal.Sign(liar.keys[0])
	shares := vote.NewTally(roster, h.Digest())
	heal = p.sever(func(pk packet) bool {
		if m, is := pk.Message.(*message.Share); is && m.Signed && m.Header.Digest() == h.Digest() {
			index, _ := roster.Index(pk.From.ID)
			shares.Add(index, m.Share)
		}
		_, amends := pk.Message.(*message.Amendments)
		return !amends
	})
	healEarlier()
	view := &signed.NewView{}
	for _, n := range p.replicas[1:] {
		view.Changes = append(view.Changes, signed.SignViewChange(roster, turn-1, n.party.ID, n.keys[0]))
	}
	for _, n := range p.agents {
		p.tell(n, liar.party, view)
		p.tell(n, liar.party, proposal)
	}
	p.idle(200 * time.Millisecond)
	agents, _ := shares.Aggregate(map[int]bool{})
	if agents == nil {
		p.t.Fatal("the agents do not sign the liar's round")
	}
	for _, n := range stopped {
		p.stop(n, false)
	}
	p.readmit(pool.Replica(2))
	for _, n := range p.nodes {
		if n.up() {
			p.tell(n, liar.party, &message.Amendments{List: p.pool.Amendments})
		}
	}
	p.idle(200 * time.Millisecond)
	o, retired := proposal.Outcome(), signed.Countersign(h.Digest(), 2, p.replicas[1].keys[0])
	certificate := signed.Certificate{Header: *h, Agents: agents, Witnesses: []signed.Countersignature{*retired}}
	return &signed.Lock{Certificate: certificate, Head: o.Head, Seal: o.Seal, Refusal: o.Refusal}, heal
}

// refusedUnseen has the agents seal a dispatch of interval 2, whose lock no witness sees, and then cuts them off. The replicas
// refuse the interval by themselves, and only replica 3 has all the receipts. The result's heal ends those faults.
func (p handPool) refusedUnseen() (sealed *signed.Lock, refusal *signed.Outcome, heal func()) {
	p.letTheLiarLead()
	hide := p.sever(func(pk packet) bool {
		switch m := pk.Message.(type) {
		case *signed.Lock:
			if m.Head != nil {
				sealed = m
			}
		case *signed.Outcome:
			if pk.From == pool.Replica(3) && !m.Saved() {
				refusal = p.signedByRetiredKeys(*m.Refusal, m.Ballot) // which are still in force
			}
			return pk.To != pool.Replica(3)
		case *message.Detour:
			return true
		}
		return false
	})
	h := p.hideConfirmation(nothing)
	p.forget()
	if !p.within(2*time.Minute, func() bool { return refusal != nil }) {
		p.t.Fatal("the replicas confirm no refusal")
	}
	p.idle(100 * time.Millisecond) // by when the others have confirmed it
	return sealed, refusal, func() { h.heal(); hide() }
}

func TestARetiredKeyCannotCompleteACertificateThatUndoesARefusal(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"a dispatch", "another refusal"} {
		for _, liarThen := range []string{"votes", "is silent", "votes, and all restart"} {
			for _, served := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, the liar %s, replica 2 serves the first: %t", second, liarThen, served), func(t *testing.T) {
					t.Parallel()
					p := newHandPool(t, 4)
					liar := p.replicas[2]
					sealed, first, healFirst := p.refusedUnseen()
					if served {
						p.tell(p.replicas[1], liar.party, first)
					}
					proposal := &signed.Proposal{Earlier: sealed}
					if second == "another refusal" {
						proposal = &signed.Proposal{Refusal: new(*first.Refusal)}
						proposal.Refusal.Reason = "the liar says so"
					}
					late, heal := p.lateLock(proposal, healFirst)
					p.forget()
					for _, n := range p.nodes {
						if liarThen == "votes, and all restart" {
							p.stop(n, false)
							p.start(n)
						}
						p.tell(n, liar.party, late)
					}
					if liarThen == "is silent" {
						p.stop(liar, true)
					}
					heal()
					p.keepShowing(late, p.replicas[:2]...)
					p.reach(2, p.replicas[0])
					if p.outcomeAt(p.replicas[0], 2).Digest() != first.Digest() {
						t.Fatal("interval 2 was refused, and has a second outcome")
					}
					p.reach(first.Last()+3, p.nodes...)
				})
			}
		}
	}
}

// Agents sign a refusal whatever its reason, since that is for the witnesses to check.
func TestAKeyThatIsRetiredInAnIntervalCannotStandInForItsWitness(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	healFirst := p.sever(func(pk packet) bool { _, updates := pk.Message.(*signed.Update); return updates })
	p.within(time.Minute, func() bool { return p.agents[0].agent.Status().Open == 2 })
	inForce, previous := p.outcomeAt(p.replicas[0], 1).InForce()
	refusal := &signed.Refusal{Roster: p.pool.Current().Hash, First: 2, Last: 2, InForce: inForce, Previous: previous, Reason: "the liar says so"}
	late, heal := p.lateLock(&signed.Proposal{Refusal: refusal}, healFirst)
	for _, n := range p.replicas {
		p.tell(n, pool.Replica(3), late)
	}
	heal()
	if p.reach(2, p.nodes...); p.outcomeAt(p.replicas[0], 2).Digest() == late.Digest() {
		t.Error("an outcome that no witness has checked is committed")
	}
}

// Agent 1 is down as the keys change, and takes the liar's lock as it starts. Agent 2 is down, so the leader needs agent 1.
func TestOneAgentThatHearsLateOfNewKeysCannotBeUsedToHaveAnIntervalRefused(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `a feasible interval is refused`) {
		return
	}
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	healFirst := p.sever(func(pk packet) bool { _, updates := pk.Message.(*signed.Update); return updates })
	p.within(time.Minute, func() bool { return p.agents[0].agent.Status().Open == 2 })
	inForce, previous := p.outcomeAt(p.replicas[0], 1).InForce()
	refusal := &signed.Refusal{Roster: p.pool.Current().Hash, First: 2, Last: 2, InForce: inForce, Previous: previous, Reason: "the liar says so"}
	late, heal := p.lateLock(&signed.Proposal{Refusal: refusal}, healFirst, p.agents[0])
	p.start(p.agents[0])
	p.tell(p.agents[0], pool.Replica(3), late)
	p.stop(p.agents[1], false)
	p.stop(p.replicas[2], true)
	heal()
	if p.reach(2, p.nodes...); !p.outcomeAt(p.replicas[0], 2).Saved() {
		t.Error("a feasible interval is refused")
	}
}

// The witnesses are sent nothing of the dispatch until the liar has completed its certificate.
func TestAKeyThatIsRetiredInAnIntervalCannotSaveADispatchThatNoWitnessChecked(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `a dispatch that no witness has checked is saved`) {
		return
	}
	p := newHandPool(t, 4)
	p.letTheLiarLead()
	var sealed *signed.Lock
	healFirst := p.sever(func(pk packet) bool {
		switch m := pk.Message.(type) {
		case *signed.Round:
			if m.Draft != nil { // the liar needs a lock to put its dispatch forward again, and does not show that one
				signature := signed.Countersign(m.Header.Digest(), 2, p.replicas[1].keys[0])
				p.after(10*time.Millisecond, func() { p.tell(p.replicas[2], pool.Replica(2), signature) })
				return true
			}
		case *signed.Lock:
			sealed = m
		}
		return sealed != nil
	})
	if !p.within(time.Minute, func() bool { return sealed != nil }) {
		t.Fatal("the agents seal nothing")
	}
	late, heal := p.lateLock(&signed.Proposal{Earlier: sealed}, healFirst)
	for _, n := range p.nodes {
		p.tell(n, pool.Replica(3), late)
	}
	heal()
	if p.reach(2, p.nodes...); p.outcomeAt(p.replicas[0], 2).Digest() == late.Digest() {
		t.Error("a dispatch that no witness has checked is saved")
	}
}

// Each of two leaders certifies a dispatch with replica 3 alone, and locks on it. Nobody else hears of either lock, and replica 3 is then replaced.
func TestTwoLocksFromBeforeAReplicaWasReplacedDoNotStopThePool(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	for p.reach(1, p.nodes...); p.leader() != p.replicas[0]; p.idle(2 * time.Second) {
		n := p.leader()
		p.stop(n, false)
		p.idle(2 * time.Second)
		p.start(n)
	}
	locked := map[pool.Party]bool{}
	heal := p.sever(func(pk packet) bool {
		switch pk.Message.(type) {
		case *signed.Outcome:
			locked[pk.From] = true
			return true
		case *signed.Lock:
			return true
		}
		away := pool.Replica(2)
		if locked[pool.Replica(1)] {
			away = pool.Replica(1)
		}
		return pk.From == away || pk.To == away
	})
	if !p.within(time.Minute, func() bool { return locked[pool.Replica(1)] && locked[pool.Replica(2)] }) {
		t.Fatal("the two leaders do not both give a receipt")
	}
	p.stop(p.replicas[2], true)
	p.swapDisk(p.replicas[2], EmptyDisk)
	p.readmit(pool.Replica(3))
	for _, n := range p.nodes {
		p.tell(n, pool.Replica(3), &message.Amendments{List: p.pool.Amendments})
	}
	heal()
	p.reach(4, p.nodes...)
}

// lockedApart leaves one honest replica locked on a refusal, and the other on a later dispatch under the old keys. The liar then falls silent.
func lockedApart(t *testing.T) handPool {
	p := newHandPool(t, 4)
	healLocks := p.sever(func(pk packet) bool {
		l, is := pk.Message.(*signed.Lock)
		return is && l.Refusal != nil && pk.To != pool.Replica(3)
	})
	sealed, first, healFirst := p.refusedUnseen()
	unlocked := p.replicas[0]
	if signed.LeaderOf(p.pool.Current(), first.Ballot.Turn) == 1 {
		unlocked = p.replicas[1]
	}
	late, heal := p.lateLock(&signed.Proposal{Earlier: sealed}, healFirst)
	p.stop(p.replicas[2], true)
	p.stop(unlocked, false)
	p.start(unlocked)
	healLocks()
	heal()
	p.keepShowing(late, unlocked) // which adopts it as it rejoins
	return p
}

// This is the price of the rule. For all that the first knows, the second is the liar, and the silent one is honest and serves the refusal.
func TestAReplicaThatIsAloneLockedOnARefusalFollowsALaterLockThoughKeysHaveChanged(t *testing.T) {
	t.Parallel()
	if !*plainFlag && openbug.Expect(t, `a majority of the replicas and every agent are up, and nothing is committed`) { // under ADMM these faults do not lock them apart
		return
	}
	p := lockedApart(t)
	if !p.within(2*time.Minute, func() bool { return p.replicas[0].committed() >= 2 }) {
		t.Error("a majority of the replicas and every agent are up, and nothing is committed")
	}
}

func TestReplicasThatALiarHasLockedApartAsKeysChangeGoOnOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	p := lockedApart(t)
	p.idle(time.Minute)
	p.swapDisk(p.replicas[2], EmptyDisk)
	p.readmit(pool.Replica(3))
	p.reach(p.replicas[0].committed()+5, p.nodes...)
}

// That is two faulty replicas of three. Neither knows that its disk is old, so neither counts as a sender.
func TestTwoReplicasOnOldDisksLearnARefusalByRetiredKeysFromTheThird(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the replicas do not catch up`) {
		return
	}
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	spare := p.copyDisks(p.replicas[:2])
	for _, n := range p.agents {
		p.stop(n, false)
	}
	p.reach(2, p.replicas...)
	for _, n := range p.agents {
		p.start(n)
	}
	p.reach(3, p.nodes...)
	p.readmit(pool.Replica(3))
	p.reach(5, p.nodes...)
	p.exchangeDisks(spare)
	if !p.within(2*time.Minute, func() bool { return p.replicas[0].committed() >= 5 }) {
		t.Error("the replicas do not catch up")
	}
}
