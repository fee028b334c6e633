package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxIndex is far beyond any turn's log, and far below where counting overflows.
const maxIndex = 1 << 48

// admit is the fence around Raft. It returns a message only if an honest peer
// could have sent it in this turn. One of another turn is dropped with no error.
func (l *Log) admit(from uint64, data []byte) (*raftpb.Message, error) {
	m := new(raftpb.Message)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: 8}).Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("malformed Raft message: %w", err)
	}
	if m.GetTerm() != l.term {
		return nil, nil
	}
	var fits bool
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		fits = from == l.leader
	case raftpb.MsgVoteResp, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		fits = l.id == l.leader && len(m.Entries) == 0
	}
	if !fits || m.GetFrom() != from || m.GetTo() != l.id {
		return nil, fmt.Errorf("it may not send Raft's %v in this turn", m.GetType())
	}
	if !l.wellFormed(m) {
		return nil, errors.New("a Raft message is out of range")
	}
	last, _ := l.storage.LastIndex()
	switch m.GetType() {
	case raftpb.MsgSnap:
		m.Snapshot = l.snapshot(m.GetSnapshot().GetMetadata().GetIndex(), l.term)
	case raftpb.MsgHeartbeat:
		if m.GetCommit() > last {
			m.Commit = nil // the leader remembers entries that this replica lost in a restart
		}
	case raftpb.MsgAppResp:
		if m.GetIndex() > last {
			return nil, nil
		}
	}
	return m, nil
}

func (l *Log) wellFormed(m *raftpb.Message) bool {
	if max(m.GetIndex(), m.GetSnapshot().GetMetadata().GetIndex()) > maxIndex || m.GetLogTerm() > l.term ||
		len(m.Entries) > 1 || len(m.Context) > 0 || len(m.Responses) > 0 {
		return false
	}
	for _, e := range m.Entries {
		if m.GetType() != raftpb.MsgApp || m.GetLogTerm() == 0 ||
			e.GetType() != raftpb.EntryNormal || e.GetIndex() != m.GetIndex()+1 || e.GetTerm() != l.term {
			return false
		}
	}
	return true
}
