package raftlog

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These tests use the library as its manual says, with three voters and no fence. They show
// why a receipt cannot attest Raft's append. Replica 1 lies, and the test speaks for it.

type member struct {
	*raft.RawNode
	disk    *raft.MemoryStorage
	applied []string
}

type honest map[uint64]*member

func newHonest() honest {
	h := honest{}
	for id := uint64(2); id <= 3; id++ {
		disk := raft.NewMemoryStorage()
		_ = disk.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
		}})
		node, _ := raft.NewRawNode(&raft.Config{
			ID: id, Storage: disk, HeartbeatTick: 1, ElectionTick: 10, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 8,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		h[id] = &member{RawNode: node, disk: disk}
	}
	return h
}

func (h honest) run() {
	for h[2].HasReady() || h[3].HasReady() {
		for _, m := range []*member{h[2], h[3]} {
			ready := m.Ready()
			_ = m.disk.Append(ready.Entries)
			for _, e := range ready.CommittedEntries {
				m.applied = append(m.applied, string(e.Data))
			}
			m.Advance(ready)
			for _, out := range ready.Messages {
				if to := h[out.GetTo()]; to != nil {
					_ = to.Step(out)
				}
			}
		}
	}
}

func (h honest) lie(to uint64, kind raftpb.MessageType, m *raftpb.Message) {
	m.Type, m.From, m.To, m.Term = &kind, new(uint64(1)), &to, new(max(2, h[to].BasicStatus().GetTerm()))
	_ = h[to].Step(m)
	h.run()
}

func appending(dispatch string) *raftpb.Message {
	return &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1)), Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2)), Data: []byte(dispatch)}}}
}

func TestHonestReplicasCommitTwoDispatchesAtOneIndex(t *testing.T) {
	h := newHonest()
	h.lie(2, raftpb.MsgApp, appending("A"))
	h.lie(3, raftpb.MsgApp, appending("B"))
	_ = h[2].Campaign()
	if h.run(); h[2].applied[0] != "A" || h[3].applied[0] != "B" {
		t.Errorf("they applied %q and %q", h[2].applied, h[3].applied)
	}
}

func TestOneFalseVoteErasesADispatchThatAMajorityHeld(t *testing.T) {
	h := newHonest()
	h.lie(2, raftpb.MsgApp, appending("A")) // replicas 1 and 2 would now give receipts
	h.lie(3, raftpb.MsgHeartbeat, &raftpb.Message{})
	_ = h[3].Campaign()
	h.run() // replica 2 refuses its vote, as it should
	h.lie(3, raftpb.MsgVoteResp, &raftpb.Message{})
	if held, _ := h[2].disk.Entries(2, 3, 1<<20); len(held[0].Data) != 0 {
		t.Errorf("replica 2 still holds %q", held[0].Data)
	}
}

func TestOneHeartbeatMakesAnHonestReplicaPanic(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it did not")
		}
	}()
	newHonest().lie(2, raftpb.MsgHeartbeat, &raftpb.Message{Commit: new(uint64(9))})
}
