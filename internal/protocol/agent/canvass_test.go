package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (b *bench) link(replicas ...int) {
	for _, id := range replicas {
		b.Connected(b.now, id)
	}
	b.send(1)
}

// asks lets a second pass, and returns the query that the agent then sends, or nil.
func (b *bench) asks() *signed.Query {
	b.now = b.now.Add(limits.IdleHeartbeat)
	if b.send(1); sent[message.Ask](b) == nil {
		return nil
	}
	return &sent[message.Ask](b).Query
}

func (b *bench) asked() *signed.Query {
	b.Helper()
	q := b.asks()
	if q == nil {
		b.Fatal("the agent does not ask the others")
	}
	return q
}

// agree has the replies of other agents, which keep nothing that the query's disk lacks.
func (b *bench) agree(q *signed.Query, keepers ...int) *message.Replies {
	m := new(message.Replies)
	for _, id := range keepers {
		signature := b.p.Secret(pool.Agent(id)).Sign(q.ReplyDigest(b.p.Pool.Current()))
		m.List = append(m.List, &signed.Reply{Region: q.Region, Keeper: id, Serial: q.Serial, Signature: signature})
	}
	return m
}

func showing(q *signed.Query, keeper int, n *signed.RevisionNote) *message.Replies {
	return &message.Replies{List: []*signed.Reply{{Region: q.Region, Keeper: keeper, Serial: q.Serial, Lacked: n}}}
}

// withReplica3Away returns an agent that replicas 1 and 2 have answered, and its query.
func withReplica3Away(t *testing.T) (*bench, *told, *signed.Query) {
	b, disk := restartedAtRevision5(t)
	b.send(1, b.shown(1, 5))
	b.send(2, b.shown(1, 5))
	return b, disk, b.asked()
}

func TestAMajorityOfTheReplicasCannotClearADiskWithoutAQuorumOfTheAgents(t *testing.T) {
	b, disk, q := withReplica3Away(t)
	b.send(1, b.agree(q, 2))
	if b.send(2, b.agree(q, 2, 1)); b.Status().Compared || b.Status().Open != 0 || disk.version != 0 {
		t.Fatal("the agent went by a majority of the replicas and one other agent")
	}
	if b.send(2, b.agree(q, 4)); !b.Status().Compared || b.Status().Open == 0 {
		t.Error("the agent still waits")
	}
}

func TestAnAgentThatHearsEveryReplicaAsksNoOtherAgent(t *testing.T) {
	b, disk := restartedAtRevision5(t)
	for id := 1; id <= 3; id++ {
		if b.send(id, b.shown(1, 5)); sent[message.Ask](b) != nil {
			t.Fatal("the agent does not wait for the last replica")
		}
	}
	if b.asks() != nil || !b.Status().Compared {
		t.Fatal("the agent has not gone by the replicas")
	}
	disk.newest.Count++
	b.send(1)
	stored := &message.Note{Signed: sent[message.Note](b).Signed, Stored: true}
	for id := 1; id <= 3; id++ {
		b.send(id, stored)
	}
	if b.asks() != nil || b.Status().Confirmed != disk.newest {
		t.Error("the replicas have not confirmed the change by themselves")
	}
}

func TestAReplicaCannotMakeUpOrReplayAnAgentsReply(t *testing.T) {
	b, _, old := withReplica3Away(t)
	b.restart()
	b.admit()
	b.send(1, b.shown(1, 5))
	b.send(2, b.shown(1, 5))
	q := b.asked()
	b.send(2, b.agree(q, 2))
	for name, change := range map[string]func(*signed.Reply){
		"one of the last run": func(r *signed.Reply) { r.Signature = b.agree(old, 3).List[0].Signature },
		"another agent's":     func(r *signed.Reply) { r.Signature = b.agree(q, 2).List[0].Signature },
		"a stranger's":        func(r *signed.Reply) { r.Keeper = 9 },
	} {
		m := b.agree(b.asked(), 3)
		change(m.List[0])
		if b.send(1, m); b.Status().Compared {
			t.Fatal("the agent took", name)
		}
	}
	if b.send(2, b.agree(q, 3)); !b.Status().Compared {
		t.Error("the false replies have shut out the true one")
	}
}

func TestAReplicaCanHaveOnlyOneReplyOfEachAgentCheckedForEachAsk(t *testing.T) {
	b, _, q := withReplica3Away(t)
	spoilt := b.agree(q, 3)
	spoilt.List[0].Signature[0]++
	if b.send(1, spoilt, b.agree(q, 2, 3)); b.Status().Compared {
		t.Fatal("the agent checks without end")
	}
	if b.send(1, b.agree(b.asked(), 3)); !b.Status().Compared {
		t.Error("the replica is never heard again")
	}
}

func TestALateReplyToAnEarlierQueryDoesNotUseUpAnAgentsReply(t *testing.T) {
	b, _, q := withReplica3Away(t)
	earlier := *q
	earlier.Serial--
	if b.send(1, b.agree(&earlier, 2, 3), b.agree(q, 2, 3)); !b.Status().Compared {
		t.Error("the agent still waits")
	}
}

func TestRepliesToNoOpenQueryCountForNothing(t *testing.T) {
	b, _ := restartedAtRevision5(t)
	unasked := b.agree(new(signed.Query), 2, 3)
	b.send(1, unasked)
	b.link(1, 2)
	b.send(1, b.agree(b.noted.canvass.query, 2, 3)) // it has yet to be sent
	q := b.asked()
	amendment := b.p.Rotate(pool.Agent(4))
	b.Receive(b.now, 1, &message.Amendments{List: []*pool.Amendment{amendment}})
	b.Receive(b.now, 1, b.agree(q, 2, 3))
	if agreed := b.noted.canvass.agreed.Count(); agreed != 1 {
		t.Errorf("%d agents are taken to have agreed", agreed)
	}
}

func TestAnotherAgentCanShowALossButCannotInventOne(t *testing.T) {
	b, disk, q := withReplica3Away(t)
	raised := b.shown(1, 5).Signed
	raised.Count++
	for _, n := range []*signed.RevisionNote{raised, b.shown(2, 9).Signed, b.shown(1, 5).Signed} {
		if b.send(1, showing(b.asked(), 2, n)); disk.lost != nil {
			t.Fatalf("the agent took %+v for a loss", n)
		}
	}
	twice := showing(q, 3, b.shown(1, 6).Signed)
	twice.List = append(twice.List, showing(q, 4, b.shown(1, 6).Signed).List...)
	b.send(1, twice)
	if b.send(2, b.agree(q, 2, 3)); len(disk.lost) != 1 || b.Status().Compared {
		t.Fatalf("the agent should have found its loss, and begun anew: %+v", disk)
	}
	if b.send(1, b.agree(b.asked(), 2, 4)); !b.Status().Compared {
		t.Error("the agent still waits")
	}
}

func TestAnotherAgentCannotShowANoteFromBeforeTheRegionLeftThePool(t *testing.T) {
	b, disk := started(t), new(told)
	b.revisions = disk
	lapsed := b.shown(1, 9).Signed
	b.send(1, &message.Amendments{List: b.p.Readmit(1)})
	b.restart()
	b.link(1, 2)
	if b.send(1, showing(b.asked(), 2, lapsed)); disk.lost != nil {
		t.Errorf("the agent has lost %v", disk.lost)
	}
}

// Until it has rejoined, the roster may be years old, and those agents' keys retired.
func TestTheAgentsOfAnOldRosterClearNoDisk(t *testing.T) {
	b := started(t)
	b.revisions = &told{newest: signed.Revision{Version: 1, Count: 5}}
	b.restart()
	b.link(1, 2)
	q := b.asked()
	old := b.agree(q, 2, 3)
	b.send(1, old)
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(2))}}, old, new(message.Note))
	b.send(2, new(message.Note))
	b.link(1)
	if b.admit(); !b.signer.Rejoined() || b.Status().Compared {
		t.Fatal("the agent went by the replies of the old roster")
	}
	if b.send(1, b.agree(b.asked(), 2, 3)); !b.Status().Compared {
		t.Error("the agent still waits")
	}
}

func TestAChangeIsConfirmedOnlyByAllTheReplicasOrByAMajorityAndAQuorumOfTheAgents(t *testing.T) {
	for _, c := range []struct {
		replicas, agents []int
		want             bool
	}{
		{[]int{1, 2, 3}, nil, true},
		{[]int{1, 2}, []int{2, 4}, true},
		{[]int{1, 2}, []int{2}, false},
		{[]int{1}, []int{2, 3, 4}, false},
		{nil, nil, false},
	} {
		b, disk := restartedAtRevision5(t)
		for id := 1; id <= 3; id++ {
			b.send(id, b.shown(1, 5))
		}
		disk.newest.Count++
		b.send(1)
		q := b.asked()
		if q.Note.Revision != disk.newest || q.Verify(b.p.Pool) != nil {
			t.Fatalf("the agent asks %+v", q)
		}
		disk.newest.Count++ // a busy desk must not keep the query from being answered
		b.send(1, b.agree(q, c.agents...))
		for _, id := range c.replicas {
			b.send(id, &message.Note{Signed: q.Note, Stored: true})
		}
		if got := b.Status().Confirmed; (got == q.Note.Revision) != c.want || got == disk.newest {
			t.Errorf("with notes at replicas %v and agents %v, %v is confirmed", c.replicas, c.agents, got)
		}
	}
}

// Replica 3's note of revision 9 is of the history that was lost, and not of this disk's revision 6.
func TestTheNoteThatShowsALossConfirmsNothing(t *testing.T) {
	b, disk := atRevision5(t)
	b.send(2, new(message.Note))
	b.send(1, new(message.Note))
	disk.newest.Count++
	b.now = b.now.Add(time.Second)
	b.send(1)
	stored := &message.Note{Signed: sent[message.Note](b).Signed, Stored: true}
	b.send(1, stored)
	b.send(2, stored)
	if b.send(3, b.shown(1, 9)); disk.lost == nil || b.Status().Confirmed.Count != 0 {
		t.Errorf("the losses are %v, and %v is confirmed", disk.lost, b.Status().Confirmed)
	}
}

func TestAnAgentWithdrawsAQueryThatTheLastReplicaHasMadeNeedless(t *testing.T) {
	b, _, q := withReplica3Away(t)
	b.send(3, b.shown(1, 5))
	if ask := sent[message.Ask](b); ask == nil || ask.Query.Serial != q.Serial || ask.Agreed.Count() != 4 {
		t.Errorf("the agent sends %+v", ask)
	}
	if b.asks() != nil {
		t.Error("the agent goes on asking")
	}
}

// A replica that is busy and one that never answers look alike, until the second misses a note that is confirmed without it.
func TestInALargePoolAReplicaThatHasALinkIsWaitedForButOnlyOnce(t *testing.T) {
	b, disk := startedIn(t, pooltest.New(400, 3)), &told{newest: signed.Revision{Version: 1, Count: 5}}
	b.revisions = disk
	b.restart()
	b.admit()
	for id := 1; id <= 3; id++ {
		b.send(id, b.shown(1, 5))
	}
	disk.newest.Count++
	b.send(1)
	for range 2 {
		if b.asks() != nil {
			t.Fatal("the agent asks the others within 2 s")
		}
	}
	q := b.asked()
	for id := 1; id <= 2; id++ {
		b.send(id, &message.Note{Signed: q.Note, Stored: true})
	}
	for keeper := 2; b.Status().Confirmed != disk.newest; keeper++ {
		b.send(1, b.agree(q, keeper))
	}
	disk.newest.Count++
	if b.send(1); sent[message.Ask](b) == nil {
		t.Error("the agent waits for the silent replica again")
	}
}

func TestAnAgentThatAQuorumHasClearedKnowsThatAReplicaIsStillUnheard(t *testing.T) {
	b, _, q := withReplica3Away(t)
	if b.send(1, b.agree(q, 2, 4)); !b.Status().Compared || b.Status().HeardAll {
		t.Fatal("replica 3 has not answered")
	}
	if b.send(3, b.shown(1, 5)); !b.Status().HeardAll {
		t.Error("now it has")
	}
}
