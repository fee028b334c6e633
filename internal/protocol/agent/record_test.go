package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vault"
)

func closedWithStandby(t *testing.T) *bench {
	b := startedIn(t, pooltest.New(4, 3, pooltest.WithStandby))
	for replica := 1; replica <= 2; replica++ { // nobody has claimed, so the first copy begins
		b.send(replica, &message.Watch{Silent: true})
	}
	b.admit()
	b.open()
	return b.close()
}

func TestAnAgentWithAStandbySealsOnlyOnceItsBidIsConfirmed(t *testing.T) {
	b := closedWithStandby(t)
	if b.seals(b.final()) || !sent[message.Share](b).Auditing {
		t.Fatal("it seals before any replica has its bid, or does not say that it will answer later")
	}
	// The bench's keepers save no entry, so the test answers for them.
	stored := &vault.Receipt{Holds: b.vault.record.write}
	if b.send(1, stored); b.seals() {
		t.Fatal("it seals when one replica has the entry")
	}
	if b.send(2, stored); sent[message.Share](b) == nil || !sent[message.Share](b).Sealed {
		t.Error("it does not seal once the replicas have its note")
	}
}

func TestAnAgentWithAStandbyPromisesNoAnswerToADispatchThatItLacks(t *testing.T) {
	b := closedWithStandby(t)
	b.send(1, b.final(func(rd *signed.Round) { rd.Draft.Head.Rounds[0]++ }))
	if share := sent[message.Share](b); share == nil || share.Auditing {
		t.Errorf("its share is %+v", share)
	}
}

func TestAnAgentRecordsItsBidsUntilAnOutcomeIsMadeWithoutItsStandby(t *testing.T) {
	b := closedWithStandby(t)
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.SetStandbys(false, 1)}})
	if b.isPaired() || !b.awaitsRecord() {
		t.Error("it would seal at once, though replicas that lack the amendment may let the standby claim")
	}
	if b.commit(b.p.Save()); b.mayBeSucceeded() {
		t.Error("it goes on writing intents")
	}
}

func TestARecordServesOnlyItsOwnOpeningAndOnlyWithTheIntent(t *testing.T) {
	b := closedWithStandby(t)
	b.send(1, b.final())
	stored := &vault.Receipt{Holds: b.vault.record.write}
	b.send(1, stored)
	if b.send(2, stored); b.awaitsRecord() {
		t.Fatal("the record is not confirmed")
	}
	r := b.vault.record
	for name, other := range map[string]record{
		"another opening of the interval": {new(*r.of), r.intent, r.write},
		"an earlier intent":               {r.of, r.intent - 1, r.write},
	} {
		if b.vault.record = other; !b.awaitsRecord() {
			t.Errorf("it would seal on a record of %s", name)
		}
	}
}

func TestACopyWithNoOpenIntervalAwaitsNoRecord(t *testing.T) {
	if b, _ := following(t); b.awaitsRecord() {
		t.Error("it would promise an answer to a dispatch that it has no bid in")
	}
}

func TestAnOutlookAwaitsNoRecord(t *testing.T) {
	b := closedWithStandby(t)
	p := pooltest.New(4, 3, pooltest.WithStandby).WithOutlook(1)
	base := p.Save()
	advisory, err := p.Pool.Advisory(pool.Base{Roster: base.Head.Roster, Interval: base.Last(), Dispatch: base.Digest()})
	if err != nil {
		t.Fatal(err)
	}
	if b.pool = advisory; b.awaitsRecord() {
		t.Error("it would wait for a vault that it never writes")
	}
}

// oneChange is a book with a request that has yet to be written.
type oneChange struct{}

func (oneChange) Restore(map[string][]byte) {}
func (oneChange) Confirm(uint64)            {}

func (oneChange) Unwritten() ([]vault.Change, uint64) {
	return []vault.Change{{Key: "plan", Value: []byte("1")}}, 1
}

func TestALaterChangeIsWrittenOnlyOnceTheRecordIsConfirmed(t *testing.T) {
	b := closedWithStandby(t)
	b.send(1, b.final())
	b.cfg.Book = oneChange{}
	stored := &vault.Receipt{Holds: b.vault.record.write}
	b.send(1, stored)
	if b.writeBook(); b.vault.written != 0 {
		t.Fatal("it gives the replicas a newer write to answer for")
	}
	b.send(2, stored)
	if b.writeBook(); b.vault.written != 1 {
		t.Error("the change is never written")
	}
}

func TestTheChangesOfABidAreWrittenBeforeItsRecordIsMade(t *testing.T) {
	b := closedWithStandby(t)
	b.cfg.Book, b.vault.record = oneChange{}, record{}
	if b.writeBook(); b.vault.written != 1 {
		t.Error("the record would lack a change that is in the bid")
	}
}
