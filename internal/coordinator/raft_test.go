package coordinator

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
)

// exchange passes Raft's messages between replica 1's log and the replica.
func (b *bench) exchange(log *raftlog.Log) {
	for range 4 {
		before := len(b.sent)
		for _, m := range log.Drain() {
			if m.To == 3 {
				b.send(leader1, &protocol.Raft{Data: m.Data})
			}
		}
		for _, e := range b.sent[before:] {
			if m, ok := e.Message.(*protocol.Raft); ok {
				_, _ = log.Receive(3, m.Data)
			}
		}
	}
}

func TestRaftCarriesFinalRoundsAndNothingElse(t *testing.T) {
	b, log := ready(t).close(), raftlog.New(1, 3, 1, 1)
	log.Lead(0)
	b.exchange(log)
	log.Propose(protocol.Encode(b.statusOfPeer(5)))
	if b.exchange(log); !b.says(protocol.Rejected, "not a final round") || b.status.Turn != 1 {
		t.Errorf("a status in the log was taken: %v", b.events)
	}
	b.forget()
	final := b.run.Final()
	log.Propose(protocol.Encode(final))
	log.Lead(time.Second)
	b.exchange(log)
	if b.show(final.Header); !b.signed(final) || b.says(protocol.Rejected, "") {
		t.Errorf("the dispatch is not signed: %v", b.events)
	}
}

func TestAReplicaThatIsHeldBackSeatsNoLeader(t *testing.T) {
	b, log := started(t, Founded()), raftlog.New(1, 3, 1, 1)
	b.send(leader1, b.statusOfPeer(1))
	log.Lead(0)
	if b.exchange(log); log.Leads() {
		t.Error("it voted")
	}
}
