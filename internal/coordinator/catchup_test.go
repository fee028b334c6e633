package coordinator

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// raftAppend is an empty MsgApp, in the library's encoding.
var raftAppend = []byte{8, 3}

// asked reports whether the replica has asked a peer for something by digest.
func (b *bench) asked(peer pool.Party, digest protocol.Hash) bool {
	return slices.ContainsFunc(b.sent, func(e protocol.Envelope) bool {
		need, ok := e.Message.(*protocol.Need)
		return ok && e.To == peer && slices.Contains(need.Digests, digest)
	})
}

func TestAStandInThatNobodyLendsDoesNotStopTheSearchForALockedDispatch(t *testing.T) {
	b := started(t, Founded())
	inForce := b.p.Save()
	ahead := b.statusOfPeer(1)
	ahead.Settled = 1
	b.now = b.now.Add(protocol.Retry)
	b.send(peer2, ahead)
	if b.send(peer2, &protocol.Records{Raft: raftAppend, Records: b.p.Records}); b.ledger.Last() != 1 {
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
