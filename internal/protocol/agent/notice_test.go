package agent

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAnAgentShowsOnlyAWholeNoticeThatFitsItsHistory(t *testing.T) {
	b := ready(t)
	short, elsewhere := b.p.Notice(1), b.p.Fork()
	short.Signatures = short.Signatures[:2]
	elsewhere.Save()
	if b.send(1, short, elsewhere.Notice(1)); b.Status().Notice != nil {
		t.Fatal("it shows the notice of a majority, or one with another dispatch in force")
	}
	whole := b.p.Notice(2)
	if b.send(1, whole); !b.notes(machine.Noticed) {
		t.Error("it does not tell its node")
	}
	if b.send(2, whole, b.p.Notice(1)); b.notes(machine.Noticed) {
		t.Error("it tells its node again")
	}
	b.restart()
	if b.commit(b.p.Refuse(1, "late")); !b.Status().Notice.Covers(2) {
		t.Error("a restart, or the refusal of its first interval, has lost the notice")
	}
	if b.commit(b.p.Refuse(1, "late")); b.Status().Notice != nil {
		t.Error("the notice outlasts its intervals")
	}
}

func TestAnAgentDropsANoticeWhoseKeysAreRetired(t *testing.T) {
	b := ready(t)
	b.send(1, b.p.Notice(1))
	if b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(2))}}); b.Status().Notice != nil {
		t.Error("it shows a notice that no longer verifies")
	}
}

func TestOnlyEveryPledgeFreesAnAgentFromALockThatItHasAdopted(t *testing.T) {
	b := started(t)
	challenge := &message.StatusToAgent{Challenge: sent[message.AgentStatus](b).Challenge}
	b.send(1, b.p.Lock(b.p.NextDispatch(), ballot(1, 5)), challenge)
	b.send(2, challenge)
	refusal := b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 6), nil)
	whole, short := b.p.Pledge(b.p.Lapse(1, 1)), b.p.Pledge(b.p.Lapse(1, 1))
	short.Signatures = short.Signatures[:2]
	if b.signs(short, b.p.Pledge(b.p.Lapse(1, 0)), refusal) {
		t.Fatal("a majority's pledges have freed it, or those of an earlier turn")
	}
	if !b.signs(whole) {
		t.Error("it stays locked")
	}
}

func TestAnAgentKeepsOnlyRecentRefusalsAndOnlyUntilTheNextDispatch(t *testing.T) {
	var kept refusals
	var out machine.Output
	var newest *signed.Outcome
	for interval := uint64(1); interval <= limits.RefusalsKept+2; interval++ {
		next := &signed.Outcome{Refusal: &signed.Refusal{First: interval, Last: interval}}
		kept.follow(newest, next, &out)
		newest = next
	}
	kept = loadRefusals(out.Store)
	if kept.after(0) != nil || kept.after(1).Last() != 2 || len(kept.list) != limits.RefusalsKept {
		t.Errorf("it keeps %d", len(kept.list))
	}
	if kept.follow(newest, started(t).p.Save(), &out); len(loadRefusals(out.Store).list) > 0 {
		t.Error("they outlast a dispatch")
	}
}
