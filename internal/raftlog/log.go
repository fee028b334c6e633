// Package raftlog runs go.etcd.io/raft/v3 for one turn, as a pure state machine.
// Raft seats the turn's leader, and carries its final rounds to the witnesses,
// in order and until they have arrived.
//
// Raft believes whatever it is told, so it is told little. A turn has one term
// and one candidate, and only messages of that term, to or from that candidate,
// get through. Each turn starts with an empty log. So a liar cannot raise the
// term, depose a leader, or spoil the log of a later turn.
//
// Safety does not rest on Raft, and nothing here is stored. No vote can go to a
// second candidate, no replica leads the turn in which it restarted, and a voter
// stores an outcome itself before it signs for it.
package raftlog

import (
	"fmt"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/timer"
)

// tickEvery is how often a leader sends Raft's heartbeats, whose answers tell it
// which entries to send again, and how often a candidate asks again for votes.
const tickEvery = 100 * time.Millisecond

// A Log is one replica's part in one turn. It is not safe for concurrent use.
type Log struct {
	id, leader, term uint64
	voters           []uint64

	node     *raft.RawNode
	storage  *raft.MemoryStorage
	tick     timer.Timer
	outgoing []Outgoing
}

// An Outgoing message is for the peer's Receive.
type Outgoing struct {
	To   int
	Data []byte
}

// New starts a turn at replica id, of replicas in all. The turn's term is the
// next number up, because Raft keeps term 1 for the snapshot that a log starts from.
func New(id, replicas int, turn uint64, leader int) *Log {
	l := &Log{id: uint64(id), leader: uint64(leader), term: turn + 1}
	for v := 1; v <= replicas; v++ {
		l.voters = append(l.voters, uint64(v))
	}
	l.restart(1, 1)
	return l
}

// restart makes this replica a follower that has not voted in the turn's term,
// with a log that is empty after the given entry.
func (l *Log) restart(index, term uint64) {
	l.storage = raft.NewMemoryStorage()
	must(l.storage.ApplySnapshot(l.snapshot(index, term)))
	must(l.storage.SetHardState(&raftpb.HardState{Term: new(max(l.term-1, term)), Commit: &index}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: l.id, Storage: l.storage, Applied: index, HeartbeatTick: 1, ElectionTick: 2, // only a leader is ticked
		MaxSizePerMsg: 1, MaxInflightMsgs: 8, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	l.node = node
}

func (l *Log) snapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: l.voters}}}
}

func must(err error) {
	if err != nil {
		panic("raftlog: " + err.Error())
	}
}

// Leads reports whether a majority has seated this replica.
func (l *Log) Leads() bool { return l.node.BasicStatus().RaftState == raft.StateLeader }

// Lead is called at each step by the turn's leader. It stands for election until
// it is seated, and then sends heartbeats.
func (l *Log) Lead(now time.Duration) {
	switch {
	case !l.tick.Due(now, tickEvery):
	case l.Leads():
		l.node.Tick()
	default:
		l.restart(1, 1) // standing again would otherwise raise the term
		_ = l.node.Campaign()
	}
	l.absorb()
}

// Propose sends an entry to the witnesses. The replica must lead.
func (l *Log) Propose(data []byte) {
	// Each final round supersedes those before it, so a witness that has fallen
	// behind gets an empty snapshot in their place.
	if committed := l.node.BasicStatus().GetCommit(); committed > 1 {
		if _, err := l.storage.CreateSnapshot(committed, &raftpb.ConfState{Voters: l.voters}, nil); err == nil {
			must(l.storage.Compact(committed))
		}
	}
	_ = l.node.Propose(data)
	l.absorb()
}

// Delivered reports whether a witness has acknowledged every entry.
func (l *Log) Delivered(witness int) (delivered bool) {
	last, _ := l.storage.LastIndex()
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		delivered = delivered || id == uint64(witness) && p.Match == last
	})
	return delivered
}

// Receive hands Raft a peer's message, and returns the entry that it brought, if
// any. A witness need not wait for that to be committed, since it only votes on it.
func (l *Log) Receive(from int, data []byte) (entry []byte, err error) {
	m, err := l.admit(uint64(from), data)
	if m == nil {
		return nil, err
	}
	// The library panics when a leader contradicts itself. Nothing has been
	// promised on the strength of this log, so it is safe to start it over.
	defer func() {
		if cause := recover(); cause != nil {
			l.restart(1, 1)
			entry, err = nil, fmt.Errorf("the Raft log was contradicted: %v", cause)
		}
	}()
	if len(m.Entries) > 0 {
		// A witness has no use for earlier entries. By dropping them it keeps its
		// log short, and can follow a leader that remembers what it acknowledged
		// before it restarted.
		if last, _ := l.storage.LastIndex(); m.GetIndex() >= last {
			l.restart(m.GetIndex(), m.GetLogTerm())
			entry = m.Entries[0].Data
		}
	}
	_ = l.node.Step(m)
	l.absorb()
	return entry, nil
}

// absorb takes in all that the library has to append and to send.
func (l *Log) absorb() {
	for l.node.HasReady() {
		ready := l.node.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			must(l.storage.ApplySnapshot(ready.Snapshot))
		}
		must(l.storage.Append(ready.Entries))
		l.node.Advance(ready)
		for _, m := range ready.Messages {
			data, err := proto.Marshal(m)
			must(err)
			l.outgoing = append(l.outgoing, Outgoing{int(m.GetTo()), data})
			if m.GetType() == raftpb.MsgSnap {
				l.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // if it is lost, probe again
			}
		}
	}
}

// Drain returns the messages to send.
func (l *Log) Drain() (send []Outgoing) {
	send, l.outgoing = l.outgoing, nil
	return send
}
