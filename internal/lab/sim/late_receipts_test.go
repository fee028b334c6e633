package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vote"
)

// hideConfirmation has the agents confirm a dispatch of interval 2, and cuts them off just as they do. Only replica 3 gets
// their confirmations, and it acts as if it had not. The result is what it keeps: that dispatch, with no receipts.
func (p handPool) hideConfirmation() (hidden *signed.Outcome, heal func()) {
	p.reach(1, p.nodes...)
	roster, parts := p.pool.Current(), map[pool.Hash][]dispatch.Part{}
	var tally *vote.Tally
	heal = p.sever(func(pk packet) bool {
		switch m := pk.Message.(type) {
		case *signed.Round:
			if m.Draft != nil {
				parts[m.Header.Update] = m.Draft.Parts
			}
		case *signed.Lock:
			if hidden == nil {
				hidden = m.Outcome()
				hidden.Parts, tally = parts[m.Digest()], vote.NewTally(roster, hidden.ConfirmationDigest())
			}
			return pk.From.Role == pk.To.Role && m.Head != nil || hidden.Confirmed != nil && pk.From.Role != pk.To.Role
		case *signed.Confirmation:
			if index, _ := roster.Index(pk.From.ID); hidden.Confirmed == nil && pk.To == pool.Replica(3) {
				tally.Add(index, m.Share)
				hidden.Confirmed, _ = tally.Aggregate(map[int]bool{})
			}
		}
		return hidden != nil && pk.From.Role != pk.To.Role
	})
	if !p.within(time.Minute, func() bool { return hidden != nil && hidden.Confirmed != nil }) {
		p.t.Fatal("the agents confirm no dispatch")
	}
	return hidden, heal
}

// refusedAndCompleted has replica 3 hide that the agents have confirmed a dispatch of interval 2, and join the others in
// refusing that interval. Some regions' agents then stop. After interval 3 replica 1 gets new keys, and the liar comes by
// the old one. The result is that dispatch, with the receipts that it lacked.
func refusedAndCompleted(t *testing.T, away ...int) (handPool, *signed.Outcome) {
	p := newHandPool(t, 4)
	hidden, heal := p.hideConfirmation()
	if p.reach(2, p.replicas...); p.outcomeAt(p.replicas[1], 2).Saved() {
		t.Fatal("interval 2 is not refused")
	}
	for _, region := range away {
		p.stop(p.agents[region-1], false)
	}
	heal()
	p.reach(3, p.nodes...)
	p.readmit(pool.Replica(1))
	p.reach(4, p.nodes...)
	for _, id := range []int{1, 3} {
		hidden.AddReceipt(signed.NewReceipt(hidden, id, p.replicas[id-1].keys[0]))
	}
	return p, hidden
}

func TestARetiredKeyCannotSaveADispatchWhoseIntervalWasRefused(t *testing.T) {
	t.Parallel()
	const fooled = "interval 2 was refused, and a dispatch for it is believed"
	t.Run("a reader that is offline", func(t *testing.T) {
		if openbug.Expect(t, fooled) {
			return
		}
		p, hidden := refusedAndCompleted(t)
		if hidden.Verify(p.pool) == nil && hidden.BorneOut(p.pool, nil) {
			t.Error(fooled)
		}
	})
	t.Run("an agent that was away", func(t *testing.T) {
		if openbug.Expect(t, fooled) {
			return
		}
		p, hidden := refusedAndCompleted(t, 1)
		victim := p.agents[0]
		p.sever(func(pk packet) bool { _, decides := pk.Message.(*message.Decision); return decides })
		p.start(victim)
		p.idle(time.Second)
		lie := &message.Decision{Latest: hidden.Summary(), Part: &hidden.Parts[0], Path: dispatch.PartsTree(hidden.Parts).Path(0)}
		p.input(victim, victim.process, func() { victim.agent.Receive(p.clock(victim), 3, lie) })
		p.idle(time.Second)
		if victim.agent.Status().Decision.Latest.Digest() == hidden.Digest() {
			t.Error(fooled)
		}
	})
	t.Run("a replica with an empty disk", func(t *testing.T) {
		if openbug.Expect(t, fooled) {
			return
		}
		p, hidden := refusedAndCompleted(t)
		victim, liar := p.replicas[0], p.replicas[2]
		heal := p.hatch(func(pk packet) []packet {
			m, is := pk.Message.(*message.Records)
			switch {
			case !is || pk.To != victim.party:
				return []packet{pk}
			case pk.From != liar.party: // the true history is slow to come
				return nil
			}
			lie := *m
			lie.Outcomes = slices.Clone(m.Outcomes)
			if i := slices.IndexFunc(m.Outcomes, func(o *signed.Outcome) bool { return o.Last() == 2 }); i >= 0 {
				lie.Outcomes = append(lie.Outcomes[:i], hidden)
			}
			return carrying(pk, &lie)
		})
		p.stop(victim, true)
		p.swapDisk(victim, EmptyDisk)
		p.start(victim)
		p.idle(5 * time.Second)
		heal()
		p.idle(30 * time.Second)
		if p.outcomeAt(victim, 2).Saved() {
			t.Error(fooled)
		}
	})
}

func TestADispatchThatARetiredKeyCompletedRepairsNoRefusal(t *testing.T) {
	t.Parallel()
	p, hidden := refusedAndCompleted(t)
	victim, liar := p.replicas[0], p.replicas[2]
	heal := p.hatch(func(pk packet) []packet {
		if _, repairs := pk.Message.(*message.Repair); repairs && pk.From == liar.party {
			return carrying(pk, &message.Repair{Outcome: *hidden})
		}
		return []packet{pk}
	})
	rotRecordOf(victim, 2)
	p.input(victim, victim.process, func() { victim.replica.Repair(2) })
	p.idle(5 * time.Second)
	if o := p.outcomeAt(victim, 2); o != nil && o.Saved() {
		t.Fatal("the dispatch has replaced the refusal")
	}
	heal() // the refusal rests on retired keys, so both peers must send it
	if p.idle(5 * time.Second); p.outcomeAt(victim, 2) == nil {
		t.Error("the refusal is not back in the ledger")
	}
}

// Only a dispatch that is confirmed under the roster in force shows that history has forked.
func TestADispatchThatARetiredKeyCompletedStopsNoReplica(t *testing.T) {
	t.Parallel()
	p, hidden := refusedAndCompleted(t)
	for _, n := range p.replicas[:2] {
		p.transmit(packet{From: pool.Replica(3), To: n.party, Message: hidden.Summary()})
	}
	p.reach(6, p.nodes...)
	for _, n := range p.replicas {
		if n.replica.Recovering() || p.outcomeAt(n, 2).Saved() {
			t.Errorf("%s has stopped, or has taken the dispatch", n.party)
		}
	}
}
