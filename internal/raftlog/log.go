// Package raftlog drives go.etcd.io/raft/v3 as a pure state machine, and
// shields it from the two things that it does not expect: a peer that lies, and
// a disk that goes back in time.
//
// The log holds only how the leader means to end the running interval. What is
// settled moves to the ledger, where Raft cannot touch it, so a snapshot is
// just an index and history is fetched apart.
//
// The caller decides when to campaign. Only a leader is ever ticked, so the
// library's own random timeouts play no part, and a run can be replayed.
package raftlog

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// quorumTicks is how many ticks a leader lasts without hearing from a majority.
const quorumTicks = 15

// A Log is one replica's part in Raft. It is not safe for concurrent use.
type Log struct {
	id       uint64
	voters   []uint64
	node     *raft.RawNode
	storage  *raft.MemoryStorage
	state    State
	outgoing []Outgoing
	unsaved  bool
	revision uint64
}

// An Outgoing message is for the peer's Parse.
type Outgoing struct {
	To   int
	Data []byte
}

// New starts replica id, of replicas in all, as a follower.
func New(id, replicas int, s State) *Log {
	l := &Log{id: uint64(id)}
	for v := 1; v <= replicas; v++ {
		l.voters = append(l.voters, uint64(v))
	}
	l.Replace(s)
	l.unsaved = false
	return l
}

// Replace starts over, as a follower, from a state that passed decoding.
//
// A log that is overfull loses all its entries, as if to a snapshot, which a
// liar could have sent anyway. That may cost an interval. Refusing more entries
// would cost them all, since it takes a new entry to be rid of the old.
func (l *Log) Replace(s State) {
	if s.overfull() {
		s.BaseIndex, s.BaseTerm = s.Last()
		s.Commit, s.Entries = s.BaseIndex, nil
	}
	l.storage = raft.NewMemoryStorage()
	must(l.storage.ApplySnapshot(l.snapshot(s.BaseIndex, s.BaseTerm)))
	must(l.storage.SetHardState(&raftpb.HardState{Term: new(s.Term), Vote: new(s.Vote), Commit: new(s.Commit)}))
	for i, e := range s.Entries {
		must(l.storage.Append([]*raftpb.Entry{{Term: new(e.Term), Index: new(s.BaseIndex + 1 + uint64(i)), Data: e.Data}}))
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: l.id, Storage: l.storage, Applied: s.Commit,
		HeartbeatTick: 1, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: 16 << 20, MaxInflightMsgs: 8, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	l.node, l.state, l.unsaved = node, s, true
	l.revision++
}

func (l *Log) snapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: &raftpb.ConfState{Voters: l.voters}}}
}

func must(err error) {
	if err != nil {
		panic("raftlog: " + err.Error())
	}
}

// State is the log as it now stands. It must not be modified.
func (l *Log) State() *State { return &l.state }

// Revision changes whenever State does.
func (l *Log) Revision() uint64 { return l.revision }

// Leads reports whether this replica has won its term's election.
func (l *Log) Leads() bool { return l.node.BasicStatus().RaftState == raft.StateLeader }

// Step hands Raft a peer's message.
func (l *Log) Step(m *Message) error {
	if !l.admit(m.raw) {
		return nil
	}
	return l.run(func() { _ = l.node.Step(m.raw) })
}

// Tick makes a leader send heartbeats, or step down if it has no majority.
func (l *Log) Tick() error {
	if !l.Leads() {
		return nil
	}
	return l.run(l.node.Tick)
}

// Forget lets a follower vote for another leader at once.
func (l *Log) Forget() error { return l.run(func() { _ = l.node.ForgetLeader() }) }

// Campaign sounds out the others, and stands for election if enough agree.
func (l *Log) Campaign() error { return l.run(func() { _ = l.node.Campaign() }) }

// Propose appends an entry, if this replica leads and the log has room.
func (l *Log) Propose(data []byte) error {
	if last, _ := l.state.Last(); last >= maxIndex(l.state.Term) {
		return nil
	}
	return l.run(func() { _ = l.node.Propose(data) })
}

// Compact drops the committed entries up to an index.
func (l *Log) Compact(index uint64) {
	if index = min(index, l.state.Commit); index <= l.state.BaseIndex {
		return
	}
	_, err := l.storage.CreateSnapshot(index, &raftpb.ConfState{Voters: l.voters}, nil)
	must(err)
	must(l.storage.Compact(index))
	l.readState()
}

// Drain returns the messages to send and, if it must be durable before they
// leave, the state to store.
func (l *Log) Drain() (store *State, send []Outgoing) {
	if l.unsaved {
		store = &l.state
	}
	send, l.outgoing, l.unsaved = l.outgoing, nil, false
	return store, send
}

// run makes one call into the library and absorbs its effects. The library
// panics when a peer contradicts what was committed. Nothing has been promised
// beyond the last good state, so it is safe to start over from that.
func (l *Log) run(call func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the Raft log was contradicted: %v", cause)
			l.Replace(l.state)
		}
	}()
	call()
	var send []Outgoing
	changed, sync := false, false
	for l.node.HasReady() {
		ready := l.node.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			must(l.storage.ApplySnapshot(ready.Snapshot))
			sync = true
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			must(l.storage.SetHardState(ready.HardState))
			changed = true
		}
		must(l.storage.Append(ready.Entries))
		sync = sync || ready.MustSync
		l.node.Advance(ready)
		for _, m := range ready.Messages {
			data, err := proto.Marshal(m)
			must(err)
			send = append(send, Outgoing{int(m.GetTo()), data})
			if m.GetType() == raftpb.MsgSnap {
				l.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // if it is lost, probe again
			}
		}
	}
	if changed || sync {
		l.readState()
	}
	if l.state.overfull() {
		l.Replace(l.state)
	}
	l.outgoing, l.unsaved = append(l.outgoing, send...), l.unsaved || sync
	return nil
}

func (l *Log) readState() {
	hard, _, _ := l.storage.InitialState()
	first, _ := l.storage.FirstIndex()
	last, _ := l.storage.LastIndex()
	baseTerm, _ := l.storage.Term(first - 1)
	s := State{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: hard.GetCommit(), BaseIndex: first - 1, BaseTerm: baseTerm}
	if last >= first {
		entries, err := l.storage.Entries(first, last+1, math.MaxUint64)
		must(err)
		for _, e := range entries {
			s.Entries = append(s.Entries, Entry{e.GetTerm(), e.Data})
		}
	}
	must(s.check())
	l.state = s
	l.revision++
}
