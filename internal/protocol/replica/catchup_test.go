package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// asked reports whether the replica has asked a peer for something by digest.
func (b *bench) asked(peer pool.Party, digest pool.Hash) bool {
	return slices.ContainsFunc(b.sent, func(e message.Envelope) bool {
		need, ok := e.Message.(*message.GetByDigest)
		return ok && e.To == peer && slices.Contains(need.Digests, digest)
	})
}

func TestAStandInThatNobodyLendsDoesNotStopTheSearchForALockedDispatch(t *testing.T) {
	b := started(t, Founded())
	inForce := b.p.Save()
	ahead := b.statusOfPeer(1)
	ahead.Committed = 1
	b.now = b.now.Add(limits.Retry)
	b.send(peer2, ahead)
	if b.send(peer2, offer(b.p.Records...)); b.ledger.Last() != 1 {
		t.Fatalf("the replica has not caught up: %v", b.events)
	}
	lock := b.p.Lock(b.p.NextDispatch(), ballot(1, 9))
	b.wait(time.Second).send(peer2, lock)
	b.forget()
	b.wait(2 * time.Second)
	for _, peer := range []pool.Party{leader1, peer2} {
		if !b.asked(peer, inForce.Parts[0].StandIn) {
			t.Errorf("%s is not asked for a stand-in of the dispatch in force", peer)
		}
		if !b.asked(peer, lock.Digest()) {
			t.Errorf("%s is not asked for the locked dispatch", peer)
		}
	}
}

// The ledger was restored or filled without the store, which has the turn.
func TestAStartTakesItsTurnFromTheNewestOutcome(t *testing.T) {
	b := started(t, Founded())
	o := b.p.Confirm(b.p.NextRefusal(1, "late"), ballot(7, 9), 3, 1, 2)
	if err := b.ledger.Append(history.Encode(&machine.Record{Outcome: *o})); err != nil {
		t.Fatal(err)
	}
	if b.restart(); b.status.Turn != 7 {
		t.Errorf("it is in turn %d, and its newest outcome was committed in turn 7", b.status.Turn)
	}
}

// All the ledgers end in turn 1, and the stores know of no turn. One replica has learned the turn from
// an outcome that it fetched. It holds no signatures to show for that, and the others must match it.
func TestReplicasThatStartOnLedgersAloneAllRejoin(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		p := pooltest.NewWithReplicas(replicas, 4, 2)
		p.Save()
		p.Save()
		y := newYard(t, p, 2, 0)
		y.run(3*time.Second, nil)
		for _, h := range y.hosts[1:] {
			if h.Recovering() {
				t.Errorf("replica %d of %d is still recovering", h.id, replicas)
			}
		}
	}
}

func TestAProofThatCannotBeReadDoesNotStopAStart(t *testing.T) {
	b := ready(t)
	b.send(peer2, b.p.DoubleReport())
	for key := range b.stored {
		if strings.HasPrefix(key, "proof") {
			b.stored[key] = []byte("garbage")
		}
	}
	if b.restart(); b.wait(time.Second).status.Recovering || !b.says(machine.Rejected, "passed over") {
		t.Fatalf("it must go on, and say what it has lost: %v", b.events)
	}
	if b.send(peer2, b.p.DoubleReport()); !b.bars(pool.Agent(2)) {
		t.Error("a peer cannot give the proof back")
	}
}

// The line of replica 2 takes seconds for the proof, and all its peers go on hearing that it lacks it.
func TestALargeProofIsSentOnceAndBehindHistory(t *testing.T) {
	p := pooltest.New(4, 2000)
	proof := p.DoubleReport()
	proof.Reports[1].Values.Slopes = slices.Repeat([][]float64{slices.Repeat([]float64{1.1}, 200)}, 200)
	proof.Reports[1].Sign(p.Secret(proof.Accused()))
	proof = signed.ProveDoubleReport(proof.Reports[0], proof.Reports[1])
	p.Save()
	y := newYard(t, p, 1, 0, -1)
	y.hosts[2].rate = megabit
	y.hosts[1].setTime(y.epoch)
	if err := y.hosts[1].court.convict(proof); err != nil {
		t.Fatal(err)
	}
	caughtUp := y.catchUp(2, time.Minute)
	convinced := caughtUp + y.run(time.Minute, func() bool { return len(y.hosts[2].Incidents()) > 0 })
	y.run(5*time.Second, nil)
	copies := y.pipe(1, 2).sent / message.Size(proof)
	if caughtUp > 1500*time.Millisecond || convinced > 5*time.Second || copies != 1 {
		t.Errorf("history took %v, and a proof of %d bytes %v and %d copies", caughtUp, message.Size(proof), convinced, copies)
	}
}
