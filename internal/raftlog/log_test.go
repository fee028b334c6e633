package raftlog

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/wire"
)

// A pair is the two honest replicas of three. Replica 3 is the liar.
type pair [2]*Log

const liar = 3

func newPair() pair { return pair{New(1, 3, Initial()), New(2, 3, Initial())} }

// exchange delivers the pair's messages to each other until there are no more.
// Whatever a log asks to have stored must be something that it can start from.
func (p pair) exchange(t *testing.T) {
	t.Helper()
	for range 100 {
		quiet := true
		for from, l := range p {
			store, send := l.Drain()
			if store != nil {
				if err := wire.Decode(wire.Encode(store), new(State)); err != nil {
					t.Fatalf("replica %d could not start from what it stores: %v", from+1, err)
				}
			}
			for _, out := range send {
				if out.To != liar {
					quiet = false
					tell(p[out.To-1], from+1, out.Data)
				}
			}
		}
		if quiet {
			return
		}
	}
}

func tell(l *Log, from int, data []byte) (heard bool) {
	m, err := l.Parse(from, data)
	if err == nil {
		_ = l.Step(m) // a contradiction is survived, which is what the tests see to
	}
	return err == nil
}

// commits reports whether the pair, left alone, gets an entry committed. As the
// coordinator does, a follower whose log has come adrift takes the leader's.
func (p pair) commits(t *testing.T) bool {
	entry := []byte("an honest entry")
	for turn := range 16 {
		leader, follower := p[turn%2], p[1-turn%2]
		for _, l := range p {
			l.Replace(*l.State())
		}
		_ = leader.Campaign()
		if p.exchange(t); !leader.Leads() {
			continue
		}
		adopted := *leader.State()
		follower.Replace(adopted)
		_ = leader.Propose(entry)
		for range 3 {
			_ = leader.Tick()
			p.exchange(t)
		}
		s := follower.State()
		if last, _ := s.Last(); s.Commit == last && len(s.Entries) > 0 && bytes.Equal(s.Entries[len(s.Entries)-1].Data, entry) {
			return true
		}
	}
	return false
}

// lie is a message from the liar to replica 1, with so many empty entries.
func lie(kind raftpb.MessageType, term, index, logTerm, commit uint64, entries int) *raftpb.Message {
	m := &raftpb.Message{Type: &kind, From: new(uint64(liar)), To: new(uint64(1)), Term: &term, Index: &index, LogTerm: &logTerm, Commit: &commit}
	for i := range entries {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(index + 1 + uint64(i))})
	}
	if kind == raftpb.MsgSnap {
		m.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &logTerm, ConfState: &raftpb.ConfState{Voters: []uint64{liar}}}}
	}
	return m
}

func marshal(m *raftpb.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

func TestPeerMaySendOnlyWhatAnHonestOneWould(t *testing.T) {
	for name, spoil := range map[string]func(*raftpb.Message){
		"a proposal":             func(m *raftpb.Message) { m.Type = raftpb.MsgProp.Enum() },
		"an order to campaign":   func(m *raftpb.Message) { m.Type = raftpb.MsgTimeoutNow.Enum() },
		"a forced election":      func(m *raftpb.Message) { m.Context = []byte("CampaignTransfer") },
		"another's name":         func(m *raftpb.Message) { m.From = new(uint64(2)) },
		"a local message's term": func(m *raftpb.Message) { m.Term = new(uint64(0)) },
		"the last term of all":   func(m *raftpb.Message) { m.Term = new(uint64(1<<64 - 1)) },
		"a change of membership": func(m *raftpb.Message) { m.Entries[0].Type = raftpb.EntryConfChange.Enum() },
		"a gap":                  func(m *raftpb.Message) { m.Entries[1].Index = new(uint64(9)) },
		"an entry from later":    func(m *raftpb.Message) { m.Entries[1].Term = new(uint64(3)) },
	} {
		m := lie(raftpb.MsgApp, 2, 1, 1, 1, 2)
		if !tell(newPair()[0], liar, marshal(m)) {
			t.Fatal("the unspoiled message is refused")
		}
		if spoil(m); tell(newPair()[0], liar, marshal(m)) {
			t.Errorf("%s is let through", name)
		}
	}
}

func TestSnapshotCannotChangeWhoVotes(t *testing.T) {
	p := newPair()
	if tell(p[0], liar, marshal(lie(raftpb.MsgSnap, 2, 50, 2, 0, 0))); p[0].State().BaseIndex != 50 || !p.commits(t) {
		t.Errorf("the pair cannot go on from %+v", p[0].State())
	}
}

func TestFullLogDoesNotStopThePair(t *testing.T) {
	heavy := lie(raftpb.MsgApp, 2, 1, 1, 1, 1)
	heavy.Entries[0].Data = make([]byte, maxBytes)
	for _, m := range []*raftpb.Message{lie(raftpb.MsgApp, 2, 1, 1, 1, maxEntries), heavy} {
		p := newPair()
		if tell(p[0], liar, marshal(m)); len(p[0].State().Entries) != len(m.Entries) {
			t.Fatal("the log was not filled")
		}
		if !p.commits(t) {
			t.Errorf("nothing is committed after %d entries", len(m.Entries))
		}
	}
}

// Each seven bytes of the script are a message, its numbers near the log's own
// or near their bounds, or else something that the honest pair does.
func FuzzLiarCannotStopThePair(f *testing.F) {
	f.Add([]byte{0, 1, 1, 1, 3, 2, 0, 2, 2, 200, 2, 0, 0, 0})
	f.Add([]byte{9, 0, 0, 0, 0, 0, 0, 5, 1, 250, 1, 0, 0, 0, 0, 2, 1, 1, 9, 255, 0, 1, 2, 0, 0, 251, 0, 0})
	kinds := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgVote, raftpb.MsgPreVote,
		raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp,
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newPair()
		for ; len(script) >= 7; script = script[7:] {
			to := int(script[6]) % 2
			l, kind := p[to], int(script[0])%(len(kinds)+2)
			if kind >= len(kinds) {
				_, _ = l.Campaign(), l.Propose(script[:1])
				l.Compact(uint64(script[1]))
				p.exchange(t)
				continue
			}
			last, lastTerm := l.State().Last()
			term := l.State().Term + uint64(script[1]%4) - 1
			near := func(base uint64, b byte) uint64 {
				if b >= 250 {
					return maxIndex(term) - uint64(b-250)
				}
				return base + uint64(b%4) - 1
			}
			m := lie(kinds[kind], term, near(last, script[2]), near(lastTerm, script[3]), near(last, script[4]), int(script[5]%4)*int(1+script[5]/128*169))
			m.To, m.Reject, m.RejectHint = new(uint64(to+1)), new(script[6] >= 128), m.Commit
			tell(l, liar, marshal(m))
		}
		if p.exchange(t); !p.commits(t) {
			t.Errorf("nothing more is committed after %+v and %+v", p[0].State(), p[1].State())
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(marshal(lie(raftpb.MsgApp, 2, 1, 1, 2, 2)))
	f.Add(marshal(lie(raftpb.MsgSnap, 2, 7, 2, 0, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := newPair()
		tell(p[0], liar, data)
		p.exchange(t)
	})
}
