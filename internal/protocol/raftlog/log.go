// Package raftlog has etcd's Raft library (go.etcd.io/raft/v3) copy committed outcomes from
// one replica's ledger to another's. The library finds where a peer's ledger ends, decides
// what to send it next, keeps two batches in flight, and sends again what was lost.
//
// It has no part in agreement. Raft trusts its peers: plain_test.go shows one liar making
// it commit two different entries at one index. So an outcome is committed, by signatures,
// before it enters this log, and nothing is elected or committed here. Every replica is the
// Source and only voter of a group of its own, in which the others are learners. That needs
// no majority, and a replica that lies or has lost its disk spoils only its own group.
//
// The ledger is the library's storage, and entry n+1 stands for interval n. An entry has no
// data: the caller reads the outcomes when a message leaves, and verifies them before one
// is stepped, because the library would do both without letting the replica work.
//
// This package is a fence. The library sees no bytes, term, commit index, entry, snapshot or
// change of configuration that came from a peer. Every message that it steps is built here,
// from the few numbers of a message.Records or message.Learned. Its flow control believes
// acknowledgements, and so protects nothing: history.Mesh gives each peer a budget.
package raftlog

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tieline.dev/tieline/internal/protocol/message"
)

const (
	// term never changes, because two ledgers may hold one outcome under the ballots of two turns.
	term = uint64(2)
	// maxEntries is the most that are made at once. One refusal may cover millions of intervals.
	maxEntries = 4096
	// InFlight is how many batches the library sends a learner ahead of its answers.
	InFlight = 2
)

// storage is the ledger as Raft sees it.
type storage struct {
	last, batch, term uint64
	members           *raftpb.ConfState
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Commit: new(s.last)}, s.members, nil
}
func (s *storage) FirstIndex() (uint64, error) { return 1, nil }
func (s *storage) LastIndex() (uint64, error)  { return s.last, nil }
func (s *storage) Term(uint64) (uint64, error) { return term, nil }
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
func (s *storage) Entries(lo, hi, _ uint64) ([]*raftpb.Entry, error) {
	return entries(lo, min(hi, lo+s.batch)), nil
}

// entries makes those from index lo up to, but not including, hi.
func entries(lo, hi uint64) (list []*raftpb.Entry) {
	for i := lo; i < hi; i++ {
		list = append(list, &raftpb.Entry{Index: new(i), Term: new(term)})
	}
	return list
}

func start(id uint64, s *storage) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: s, Applied: s.last, HeartbeatTick: 1, ElectionTick: 2, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: InFlight,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil { // only this package's own constants can be at fault
		panic("raftlog: " + err.Error())
	}
	return node
}

// admit builds what the library is told that a peer has sent.
func admit(kind raftpb.MessageType, from, to, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: &from, To: &to, Term: new(term), LogTerm: new(term), Index: &index}
}

// A Source leads the group in which the other replicas learn its ledger.
type Source struct {
	id       uint64
	learners []uint64
	storage  *storage
	node     *raft.RawNode
}

// An Outgoing message must travel with the outcomes of the intervals First to Last, if any.
type Outgoing struct {
	To          int
	Message     message.Records
	First, Last uint64
}

// NewSource starts a group on a ledger that ends at the interval committed.
func NewSource(id, replicas int, committed uint64) *Source {
	s := &Source{id: uint64(id)}
	for peer := 1; peer <= replicas; peer++ {
		if peer != id {
			s.learners = append(s.learners, uint64(peer))
		}
	}
	s.found(committed)
	return s
}

// found starts the group anew. A new leader appends an empty entry, which the ledger has no
// place for. So it starts one entry short, and the empty one stands for the newest interval.
func (s *Source) found(committed uint64) {
	members := &raftpb.ConfState{Voters: []uint64{s.id}, Learners: s.learners}
	s.storage = &storage{last: committed, batch: 1, term: term - 1, members: members}
	s.node = start(s.id, s.storage)
	_ = s.node.Campaign() // the only voter cannot lose
	s.Drain()
}

// Extend proposes the intervals up to committed. A message will carry at most batch of them.
func (s *Source) Extend(committed, batch uint64) {
	if committed > s.storage.last+maxEntries {
		s.found(committed)
	}
	s.storage.batch = batch
	if committed >= s.storage.last {
		_ = s.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &s.id, Entries: entries(s.storage.last+1, committed+2)})
	}
}

// Tick sends heartbeats, whose answers make Raft send again what was lost.
func (s *Source) Tick() { s.node.Tick() }

// Receive takes a learner's answer.
func (s *Source) Receive(from int, answer *message.Learned) {
	// A learner may hold more than its source, which Raft takes for impossible.
	learner, index, last := uint64(from), min(answer.Index, s.storage.last), min(answer.Last, s.storage.last)
	// Raft never lowers its record of what a peer holds, so one with an old disk must be enrolled anew.
	if last < s.matched(learner) {
		s.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &learner})
		s.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &learner})
		return
	}
	kind := raftpb.MsgAppResp
	if answer.Heartbeat {
		kind = raftpb.MsgHeartbeatResp
	}
	m := admit(kind, learner, s.id, index)
	m.Reject, m.RejectHint = new(answer.Rejects), &last
	_ = s.node.Step(m) // it refuses only local messages, and senders that are not in the group
}

// matched is the last entry that a learner has acknowledged.
func (s *Source) matched(learner uint64) (index uint64) {
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == learner {
			index = p.Match
		}
	})
	return index
}

// Drain returns the messages to send.
func (s *Source) Drain() (send []Outgoing) {
	for s.node.HasReady() {
		ready := s.node.Ready()
		s.storage.last += uint64(len(ready.Entries)) // the ledger has them already
		s.node.Advance(ready)
		for _, m := range ready.Messages {
			out := Outgoing{To: int(m.GetTo()), First: max(m.GetIndex(), 1)}
			out.Message = message.Records{Heartbeat: m.GetType() == raftpb.MsgHeartbeat, After: m.GetIndex()}
			if len(m.Entries) > 0 {
				out.Last = m.Entries[len(m.Entries)-1].GetIndex() - 1
			}
			send = append(send, out)
		}
	}
	return send
}

// Learn steps a source's message at a replica whose ledger ends at the interval committed.
// The message came with verified outcomes that continue that ledger up to verified, and
// those alone decide which entries the library is shown. Learn returns the interval up to
// which Raft has appended, and the answer to send once that is durable.
//
// The learner lasts for one message. Receipts lengthen the ledger behind Raft's back, and
// a source can leave nothing behind in a learner that is thrown away.
func Learn(id, from int, committed, verified uint64, sent *message.Records) (appended uint64, answer *message.Learned) {
	learner, source := uint64(id), uint64(from)
	var m *raftpb.Message
	switch {
	case verified > committed:
		committed = max(committed+maxEntries, verified) - maxEntries // a long refusal counts as held but for its end
		m = admit(raftpb.MsgApp, source, learner, committed+1)
		m.Entries = entries(committed+2, verified+2)
	case sent.Heartbeat:
		m = admit(raftpb.MsgHeartbeat, source, learner, 0)
	default:
		m = admit(raftpb.MsgApp, source, learner, sent.After)
	}
	members := &raftpb.ConfState{Voters: []uint64{source}, Learners: []uint64{learner}}
	node := start(learner, &storage{last: committed + 1, term: term, members: members})
	_ = node.Step(m) // as in Receive
	ready := node.Ready()
	appended = committed + uint64(len(ready.Entries))
	reply := ready.Messages[0] // a follower answers every append and heartbeat of its term
	// Raft says where a log ends only when it rejects. In a quiet pool a source would then never notice an old disk.
	return appended, &message.Learned{
		Heartbeat: reply.GetType() == raftpb.MsgHeartbeatResp, Rejects: reply.GetReject(), Index: reply.GetIndex(), Last: appended + 1,
	}
}
