package replica

import (
	"crypto/rand"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// outlookAfter has the bench's replica save the open interval, and starts its second.
func (b *bench) outlookAfter() *Replica {
	b.close().countersigns(b.run.Final())
	saved := b.run.Save()
	b.commit(saved)
	ledger := new(history.ShortLedger)
	ledger.Append(must(b.ledger.Get(saved.Last())))
	return must(b.Outlook(rand.Reader).Start(ledger, func(err error) { b.Error(err) }))
}

func TestAnOutlookBeginsWithoutTheAbsentAndKeepsItsOwnEvidence(t *testing.T) {
	b := readyIn(t, pooltest.New(4, 3).WithOutlook(2))
	b.outlookAfter()
	b.open(2)
	b.wait(b.it.timing.Patience + time.Second)
	second := b.outlookAfter()
	if out := second.it.leftOut(); len(out) != 1 || out[0].Region != 2 {
		t.Errorf("it begins without %v", out)
	}

	lie := func(r *Replica, liar pool.Party) *signed.Proof {
		var headers [2]signed.Header
		for i := range headers {
			headers[i] = signed.Header{Roster: r.it.roster.Hash, Interval: 3, Turn: uint64(liar.ID), Round: 1, Leader: liar.ID, Update: pool.Hash{byte(i)}}
			headers[i].Sign(b.p.Secret(liar))
		}
		return signed.ProveEquivocation(headers[0], headers[1])
	}
	proof := lie(second, leader1)
	second.Receive(b.now, peer2, proof)
	b.Receive(b.now, peer2, proof)
	if !second.evidenceStore.Bars(leader1) || b.evidenceStore.Bars(leader1) {
		t.Error("a lie in an outlook must bar its leader there, and only there")
	}
	b.Receive(b.now, peer2, lie(b.Replica, leader1))
	if !b.evidenceStore.Copy(second.it.roster).Bars(leader1) {
		t.Error("a party that the binding run has barred is heard in an outlook")
	}
}

func TestNoJobOfAnOutlookIsGivenTimeBeyondItsEndOrAsksForData(t *testing.T) {
	b := readyIn(t, pooltest.New(4, 3).WithOutlook(2))
	second := b.outlookAfter()
	const left = 3 * time.Second
	now := second.it.roster.Ends().Add(-left)
	second.Open(now.Add(-second.it.timing.Hurry-time.Second), 2)
	second.it.optimisingSince = 1
	for at := now.Add(-10 * time.Second); !at.After(now); at = at.Add(100 * time.Millisecond) {
		second.setTime(at)
		second.it.opening.find(second.it.roster, 2, at)
	}
	if w := second.worker; w.timeLeft() != left || w.roundsLeft() != left || w.roundsOverdue() {
		t.Errorf("a job has %v, the rounds have %v, and they are overdue: %t", w.timeLeft(), w.roundsLeft(), w.roundsOverdue())
	}
}
