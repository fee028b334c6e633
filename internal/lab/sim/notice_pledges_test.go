package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vote"
)

// certifyWithReplica1 has replica 3 put a proposal, in the round after a lock's, to replica 1 and all agents but the first.
func (p handPool) certifyWithReplica1(proposal *signed.Proposal, after *signed.Lock) *signed.Lock {
	liar, h, last := p.replicas[2], &proposal.Header, after.Certificate.Header
	*h = signed.Header{Roster: last.Roster, Interval: last.Interval, Previous: last.Previous, Turn: last.Turn, Round: last.Round + 1, Leader: 3}
	h.Parent = last.Digest()
	proposal.Sign(liar.keys[0])
	o, shares := proposal.Outcome(), vote.NewTally(p.pool.Current(), h.Digest())
	l := &signed.Lock{Certificate: signed.Certificate{Header: *h}, Head: o.Head, Seal: o.Seal, Refusal: o.Refusal}
	defer p.sever(func(pk packet) bool {
		switch m := pk.Message.(type) {
		case *message.Share:
			if m.Signed && m.Header == *h {
				shares.Add(pk.From.ID-1, m.Share)
			}
		case *signed.Countersignature:
			l.Certificate.Witnesses = []signed.Countersignature{*m}
		}
		return !isBetween(pk, p.replicas[0], p.agents[1:]...)
	})()
	for _, n := range append([]*node{p.replicas[0]}, p.agents[1:]...) {
		p.tell(n, liar.party, proposal)
	}
	p.idle(time.Second)
	l.Certificate.Agents, _ = shares.Aggregate(map[int]bool{})
	if err := l.Verify(p.pool); err != nil {
		p.t.Fatal("the liar gets no lock: ", err)
	}
	return l
}

func isBetween(pk packet, one *node, others ...*node) bool {
	for _, n := range others {
		if pk.From == one.party && pk.To == n.party || pk.From == n.party && pk.To == one.party {
			return true
		}
	}
	return false
}

// Replica 3 lies, and so does agent 4. Replica 2 gives a receipt for a dispatch, which agent 1 alone confirms. It is then moved
// to a lock on a refusal. If it pledged now, agents 1 and 4 would be over a third who say that the pledges are false.
func TestALyingAgentCannotHaveANoticeWithdrawn(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.letTheLiarLead()
	liar, bound := p.replicas[2], p.agents[0]
	p.result.Dishonest[liar.party], p.result.Dishonest[p.agents[3].party], p.unjudged = true, true, true
	var first *signed.Lock
	heal := p.sever(func(pk packet) bool {
		if l, is := pk.Message.(*signed.Lock); is && first == nil {
			first = l
		}
		return first != nil && !isBetween(pk, liar, p.replicas[1], bound)
	})
	if !p.within(time.Minute, func() bool { return first != nil }) {
		t.Fatal("interval 2 has no lock")
	}
	p.idle(500 * time.Millisecond)
	heal()
	heal = p.sever(func(pk packet) bool { return !isBetween(pk, p.replicas[0], p.agents[1:]...) })
	p.untilDeadline(2)
	heal()

	inForce, previous := p.outcomeAt(p.replicas[0], 1).InForce()
	refusal := &signed.Refusal{Roster: p.pool.Current().Hash, First: 2, Last: 2, InForce: inForce, Previous: previous, Reason: "late"}
	second := p.certifyWithReplica1(&signed.Proposal{Refusal: refusal}, first)
	third := p.certifyWithReplica1(&signed.Proposal{Earlier: first}, second)

	heal = p.sever(everything)
	asked := second.Outcome()
	asked.AddReceipt(signed.NewReceipt(asked, 3, liar.keys[0]))
	p.tell(p.replicas[1], liar.party, second)
	p.tell(p.replicas[1], liar.party, asked)
	p.idle(100 * time.Millisecond)
	for _, n := range p.replicas[:2] {
		p.tell(n, liar.party, third)
	}
	p.idle(100 * time.Millisecond)
	heal()

	away, lapse := true, signed.Lapse{}
	p.hatch(func(pk packet) []packet {
		if away && pk.From.Role != pk.To.Role {
			return nil
		}
		if s, is := pk.Message.(*message.AgentStatus); is && pk.From == p.agents[3].party {
			s = clone(s)
			s.Bound = true
			return carrying(pk, s)
		}
		if s, is := pk.Message.(*message.Share); is && s.Header.Refuses && pk.From == p.agents[3].party {
			return nil
		}
		if s, is := pk.Message.(*message.ReplicaStatus); is && pk.To == liar.party && s.Lapse != nil {
			lapse = s.Lapse.Lapse
		} else if is && pk.From == liar.party { // it signs whatever the others do
			s = clone(s)
			s.Bound = false
			if key := liar.keys[0]; lapse.First != 0 {
				s.Lapse = &message.LapseVote{Lapse: lapse, Pledge: key.Sign(lapse.PledgeDigest()), Notice: new(key.Sign(lapse.NoticeDigest()))}
			}
			return carrying(pk, s)
		}
		return []packet{pk}
	})
	noticed := p.within(10*time.Second, func() bool { return p.replicas[0].replica.Notice().Covers(2) })
	away = false
	if p.reach(2, p.replicas[0]); noticed && p.outcomeAt(p.replicas[0], 2).Saved() {
		t.Error("interval 2 is saved, although every replica had given notice of it")
	}
}

// The agents are cut off after the receipts, and every replica gets new keys. The old ones then pledge that there was no receipt.
func TestPledgesByRetiredKeysDoNotStopThePool(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	var lock *signed.Lock
	heal := p.sever(func(pk packet) bool {
		if l, is := pk.Message.(*signed.Lock); is && lock == nil {
			lock = l
		}
		return lock != nil && pk.From.Role != pk.To.Role
	})
	if !p.within(time.Minute, func() bool { return lock != nil }) {
		t.Fatal("interval 2 has no lock")
	}
	p.idle(time.Second)
	old := p.pool.Current()
	p.readmit(pool.Replica(1), pool.Replica(2), pool.Replica(3))
	p.idle(3 * time.Second)
	forged := &signed.Pledge{Lapse: signed.Lapse{Roster: old.Hash, First: 2, Last: 2, Turn: lock.Ballot().Turn}}
	for _, n := range p.replicas {
		signature := n.keys.For(old, n.party).Sign(forged.PledgeDigest())
		forged.Signatures = append(forged.Signatures, signed.Receipt{Replica: n.party.ID, Signature: signature})
	}
	for _, n := range p.replicas[:2] {
		p.tell(n, pool.Replica(3), forged)
	}
	p.idle(time.Second)
	p.stop(p.replicas[2], true)
	heal()
	p.reach(3, p.nodes...)
}
