package raftlog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Replica 1 leads turn 4, whose term is 5.
const turn, term = 4, 5

// A trio is three replicas' logs, by ID. One that is nil is down.
type trio struct {
	logs [4]*Log
	got  [4][]string // the entries that each has been brought
	now  time.Duration
}

func seated(t *testing.T) *trio {
	c := new(trio)
	for id := 1; id <= 3; id++ {
		c.restart(id)
	}
	if c.run(); !c.logs[1].Leads() {
		t.Fatal("the turn's leader is not seated")
	}
	return c
}

func (c *trio) restart(id int) { c.logs[id], c.got[id] = New(id, 3, turn, 1), nil }

// run passes messages around for a few heartbeats.
func (c *trio) run() {
	for range 40 {
		c.now += tickEvery / 4
		c.logs[1].Lead(c.now)
		for from, l := range c.logs {
			if l == nil {
				continue
			}
			for _, m := range l.Drain() {
				if to := c.logs[m.To]; to != nil {
					if entry, _ := to.Receive(from, m.Data); len(entry) > 0 {
						c.got[m.To] = append(c.got[m.To], string(entry))
					}
				}
			}
		}
	}
}

// carries reports whether a new entry reaches a witness.
func (c *trio) carries(entry string, witness int) bool {
	c.logs[1].Propose([]byte(entry))
	c.run()
	return slices.Contains(c.got[witness], entry) && c.logs[1].Delivered(witness)
}

func message(kind raftpb.MessageType, from, to uint64, changes ...func(*raftpb.Message)) []byte {
	m := &raftpb.Message{Type: &kind, From: &from, To: &to, Term: new(uint64(term))}
	for _, change := range changes {
		change(m)
	}
	data, _ := proto.Marshal(m)
	return data
}

func withEntry(m *raftpb.Message) {
	m.Index, m.LogTerm = new(uint64(2)), new(uint64(term))
	m.Entries = []*raftpb.Entry{{Index: new(uint64(3)), Term: new(uint64(term)), Data: []byte("entry")}}
}

func TestALeaderWithoutAMajorityIsNotSeatedAndKeepsItsTerm(t *testing.T) {
	c := new(trio)
	c.restart(1)
	if c.run(); c.logs[1].Leads() {
		t.Fatal("it seated itself")
	}
	c.restart(2)
	if c.run(); !c.carries("a", 2) || c.logs[1].Delivered(3) {
		t.Error("it cannot lead with one witness, after standing many times")
	}
}

func TestARestartedWitnessFollowsAgain(t *testing.T) {
	c := seated(t)
	c.carries("a", 3)
	c.carries("b", 3)
	c.restart(3)
	if c.run(); !c.carries("c", 3) {
		t.Errorf("it was brought %q", c.got[3])
	}
}

func TestAWitnessThatWasAwayGetsTheNewestEntryAndTheLogStaysShort(t *testing.T) {
	c := seated(t)
	away := c.logs[3]
	c.logs[3] = nil
	for range 100 {
		c.carries("old", 2)
	}
	c.carries("new", 2)
	c.logs[3] = away
	c.run()
	first, _ := c.logs[1].storage.FirstIndex()
	last, _ := c.logs[1].storage.LastIndex()
	if !slices.Contains(c.got[3], "new") || last-first > 2 {
		t.Errorf("it was brought %q, and the leader holds entries %d to %d", c.got[3], first, last)
	}
}

func TestAPeerMaySendOnlyWhatAnHonestOneWould(t *testing.T) {
	entry := func(change func(*raftpb.Message)) []byte { return message(raftpb.MsgApp, 1, 2, withEntry, change) }
	for name, c := range map[string]struct {
		from, to int
		data     []byte
	}{
		"garbage":                     {1, 2, []byte{0xff}},
		"a witness stands":            {3, 2, message(raftpb.MsgVote, 3, 2)},
		"a witness appends":           {3, 2, message(raftpb.MsgApp, 3, 2, withEntry)},
		"a witness proposes":          {3, 1, message(raftpb.MsgProp, 3, 1)},
		"a witness votes for two":     {3, 1, message(raftpb.MsgVoteResp, 2, 1)},
		"a witness is answered":       {3, 2, message(raftpb.MsgAppResp, 3, 2)},
		"the leader hands over":       {1, 2, message(raftpb.MsgTimeoutNow, 1, 2)},
		"it is for another":           {1, 2, message(raftpb.MsgHeartbeat, 1, 3)},
		"a heartbeat has an entry":    {1, 2, message(raftpb.MsgHeartbeat, 1, 2, withEntry)},
		"an index would overflow":     {1, 2, message(raftpb.MsgApp, 1, 2, func(m *raftpb.Message) { m.Index = new(uint64(1 << 63)) })},
		"the log's term is later":     {1, 2, entry(func(m *raftpb.Message) { *m.LogTerm++ })},
		"the log has no term":         {1, 2, entry(func(m *raftpb.Message) { m.LogTerm = nil })},
		"an entry's term is later":    {1, 2, entry(func(m *raftpb.Message) { *m.Entries[0].Term++ })},
		"an entry leaves a gap":       {1, 2, entry(func(m *raftpb.Message) { *m.Entries[0].Index++ })},
		"an entry changes the voters": {1, 2, entry(func(m *raftpb.Message) { m.Entries[0].Type = new(raftpb.EntryConfChange) })},
		"two entries":                 {1, 2, entry(func(m *raftpb.Message) { m.Entries = slices.Repeat(m.Entries, 2) })},
		"a context":                   {1, 2, entry(func(m *raftpb.Message) { m.Context = []byte{1} })},
		"messages within":             {1, 2, entry(func(m *raftpb.Message) { m.Responses = []*raftpb.Message{{}} })},
	} {
		if m, err := seated(t).logs[c.to].admit(uint64(c.from), c.data); m != nil || err == nil {
			t.Errorf("%s: Raft was handed it", name)
		}
	}
}

func TestAWitnessCannotAcknowledgeWhatWasNeverSent(t *testing.T) {
	c := seated(t)
	_, _ = c.logs[1].Receive(3, message(raftpb.MsgAppResp, 3, 1, func(m *raftpb.Message) { m.Index = new(uint64(50)) }))
	if !c.carries("a", 3) {
		t.Error("the leader's account of the witness is spoiled")
	}
}

func TestASnapshotCannotChangeWhoVotes(t *testing.T) {
	l := seated(t).logs[2]
	_, _ = l.Receive(1, message(raftpb.MsgSnap, 1, 2, func(m *raftpb.Message) {
		m.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(9)), Term: new(uint64(99)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}}}}
	}))
	if status := l.node.Status(); len(status.Config.Voters.IDs()) != 3 || status.GetCommit() != 9 {
		t.Errorf("after a snapshot: %v", status)
	}
}

// lie is a message of any kind, with numbers near those that matter.
func lie(random *rand.Rand, from, to uint64) []byte {
	number := func() *uint64 {
		return new([]uint64{0, 1, 2, 3, 4, term, term + 1, 9, maxIndex, 1<<64 - 1}[random.IntN(10)])
	}
	kinds := []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgSnap, raftpb.MessageType(random.IntN(24))}
	return message(kinds[random.IntN(len(kinds))], from, to, func(m *raftpb.Message) {
		m.Index, m.LogTerm, m.Commit, m.RejectHint, m.Reject = number(), number(), number(), number(), new(random.IntN(2) == 0)
		switch random.IntN(4) {
		case 0:
			m.Term = number()
		case 1:
			m.Entries = []*raftpb.Entry{{Index: new(*m.Index + 1), Term: new(uint64(term))}}
		case 2:
			m.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: number(), Term: number()}}
		}
	})
}

func TestALyingWitnessCannotUnseatTheLeaderOrKeepEntriesFromTheOther(t *testing.T) {
	for seed := range uint64(100) {
		c, random := seated(t), rand.New(rand.NewPCG(seed, 0))
		c.logs[3] = nil
		for i := range 10 {
			for range 20 {
				to := 1 + random.Uint64N(2)
				_, _ = c.logs[to].Receive(3, lie(random, 3, to))
			}
			if !c.logs[1].Leads() || !c.carries(string(rune('a'+i)), 2) || c.logs[1].node.BasicStatus().GetTerm() != term {
				t.Fatalf("seed %d: entry %d did not arrive in the turn's term", seed, i)
			}
		}
	}
}

func TestALyingLeaderCannotCrashAWitnessOrRaiseItsTerm(t *testing.T) {
	for seed := range uint64(100) {
		l, random := seated(t).logs[2], rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			if _, _ = l.Receive(1, lie(random, 1, 2)); l.node.BasicStatus().GetTerm() > term || l.Leads() {
				t.Fatalf("seed %d: %v", seed, l.node.BasicStatus())
			}
		}
	}
}
