package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestOnlyASavedDispatchThatContradictsTheLedgerStopsAReplica(t *testing.T) {
	for _, name := range []string{"a rival", "its own dispatch", "too few receipts", "no agents", "a false seal", "retired keys", "a refusal"} {
		b := ready(t)
		own := b.p.Refuse(1, "late")
		if b.learns(own); name == "its own dispatch" {
			own = b.p.Save()
			b.learns(own)
		}
		other, at := b.p.Fork(), ballot(1, 1)
		shown := other.Fork().Save()
		b.learns(b.p.Refuse(1, "late"))
		b.learns(b.p.Save())
		switch name {
		case "its own dispatch":
			shown = own
		case "too few receipts":
			shown = other.Confirm(other.NextDispatch(), at, 4, 2)
		case "no agents":
			shown = other.Confirm(other.NextDispatch(), at, 0, 1, 2, 3)
		case "a false seal":
			shown.Seal[0]++
		case "retired keys":
			b.amend(pool.Agent(1))
		case "a refusal":
			shown = other.Refuse(1, "another reason")
		}
		b.send(pool.Agent(2), shown.Summary())
		b.wait(time.Second)
		b.restart()
		if b.wait(time.Second); b.Recovering() != (name == "a rival") {
			t.Errorf("it is shown %s, and has stopped: %t", name, b.Recovering())
		}
	}
}

func TestALiarsOldDispatchesNeitherMakeWorkNorHideAFork(t *testing.T) {
	b := ready(t)
	rival := b.p.Fork().Save()
	b.learns(b.p.Refuse(1, "late"))
	old := b.p.Save()
	b.learns(old)
	b.learns(b.p.Save())
	for range 100 {
		b.send(pool.Agent(1), old.Summary())
	}
	if b.send(pool.Agent(2), rival.Summary()); len(b.forkWatch.queue) != 2 {
		t.Errorf("%d dispatches wait", len(b.forkWatch.queue))
	}
	b.forget()
	if b.wait(time.Second); !b.Recovering() || sent[signed.Outcome](b) == nil {
		t.Error("the replica has not stopped, or has not told its peers")
	}
}

func TestTheLedgerIsReadOnlyForOlderDispatchesAndByOneJobAtATime(t *testing.T) {
	b := ready(t)
	old, inForce := b.p.Save(), b.p.Save()
	b.learns(old)
	b.learns(inForce)
	next, w := b.p.Save(), b.forkWatch
	w.onOutcome(leader1, inForce)
	if w.onOutcome(peer2, next); len(w.queue) != 0 {
		t.Error("the dispatch in force, or the next, is queued")
	}
	if contradicts(b.p.Pool, b.ledger, next) {
		t.Error("a record that cannot be read is taken for a fork")
	}
	for _, peer := range []pool.Party{leader1, peer2} {
		w.onOutcome(peer, old)
		b.clock.Running += time.Second
		w.step()
	}
	if len(b.out.Jobs) != 1 {
		t.Errorf("%d jobs run at once", len(b.out.Jobs))
	}
}

// Its pool.json may be years old, and the keys of that roster may all be a thief's.
func TestAReplicaThatIsRecoveringIsStoppedByNoDispatch(t *testing.T) {
	b := ready(t)
	forged := b.p.Fork().Save()
	b.learns(b.p.Refuse(1, "late"))
	b.restart()
	b.send(pool.Agent(1), forged.Summary())
	b.amend(pool.Agent(2))
	if b.wait(time.Second); b.Recovering() {
		t.Error("retired keys have stopped the replica")
	}
}

// learns has a peer send the next outcome as history.
func (b *bench) learns(o *signed.Outcome) {
	b.Helper()
	if b.send(leader1, &message.Records{Outcomes: []*signed.Outcome{o}}); b.ledger.Last() != o.Last() {
		b.Fatalf("interval %d is not committed", o.Last())
	}
}
