package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A Kind groups Raft's messages by the part that their sender plays.
type Kind int

const (
	FromLeader    Kind = iota // appends, heartbeats and snapshots
	FromCandidate             // requests for votes and pre-votes
	Reply
)

// A Message is a Raft message from a peer, checked for shape.
type Message struct {
	Kind Kind
	Term uint64
	// Binding says that Raft would adopt Term if it is newer. A pre-vote, and
	// a yes to one, only sound out a term.
	Binding bool

	raw *raftpb.Message
}

// Parse decodes a peer's message. It lets through only what an honest peer
// sends: no proposals, transfers, changes of membership or internal messages.
func (l *Log) Parse(from int, data []byte) (*Message, error) {
	raw := new(raftpb.Message)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: 8}).Unmarshal(data, raw); err != nil {
		return nil, fmt.Errorf("malformed Raft message: %w", err)
	}
	m := &Message{Term: raw.GetTerm(), Binding: true, raw: raw}
	switch raw.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		m.Kind = FromLeader
	case raftpb.MsgVote, raftpb.MsgPreVote:
		m.Kind, m.Binding = FromCandidate, raw.GetType() == raftpb.MsgVote
	case raftpb.MsgPreVoteResp:
		m.Kind, m.Binding = Reply, raw.GetReject()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		m.Kind = Reply
	default:
		return nil, fmt.Errorf("a peer may not send Raft's %v", raw.GetType())
	}
	if raw.GetFrom() != uint64(from) || raw.GetTo() != l.id || m.Term == 0 || m.Term > maxTerm ||
		raw.GetLogTerm() > m.Term || raw.GetIndex() > maxIndex(m.Term)-uint64(len(raw.Entries)) ||
		len(raw.Entries) > maxEntries || len(raw.Context) > 0 || len(raw.Responses) > 0 {
		return nil, errors.New("a Raft message is misaddressed or out of range")
	}
	term := raw.GetLogTerm()
	for i, e := range raw.Entries {
		if e.GetType() != raftpb.EntryNormal || e.GetIndex() != raw.GetIndex()+1+uint64(i) || e.GetTerm() < term || e.GetTerm() > m.Term {
			return nil, errors.New("a Raft message's entries are out of order")
		}
		term = e.GetTerm()
	}
	if raw.GetType() == raftpb.MsgSnap {
		meta := raw.GetSnapshot().GetMetadata()
		if meta.GetIndex() > maxIndex(m.Term) || meta.GetTerm() == 0 || meta.GetTerm() > m.Term {
			return nil, errors.New("a Raft snapshot is out of range")
		}
		raw.Snapshot = l.snapshot(meta.GetIndex(), meta.GetTerm())
	}
	return m, nil
}

// admit keeps from the library what it would take for impossible.
func (l *Log) admit(m *raftpb.Message) bool {
	last, _ := l.state.Last()
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if m.GetCommit() > last {
			m.Commit = nil // the leader remembers entries that this disk has lost
		}
	case raftpb.MsgAppResp:
		return m.GetIndex() <= last
	}
	return true
}
