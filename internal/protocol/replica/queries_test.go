package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// linkedToAgents returns a replica that every agent has greeted.
func linkedToAgents(t *testing.T) *bench {
	b := ready(t)
	for region := 1; region <= 4; region++ {
		b.send(pool.Agent(region), &message.AgentStatus{Progress: b.status.Progress})
	}
	b.forget()
	return b
}

func (b *bench) ask(region int, serial uint64) *message.Ask {
	roster := b.p.Pool.Current()
	q := signed.Query{Region: region, Version: roster.Version, Serial: serial, Note: b.note(region, serial)}
	q.Signature = b.p.Secret(pool.Agent(region)).Sign(q.Digest(roster))
	return &message.Ask{Query: q, Agreed: bls.NewBitmap(4)}
}

// carried lists the regions whose queries an agent has been sent, and the keepers whose replies it has.
func (b *bench) carried(to int) (regions, keepers []int) {
	for _, e := range b.sent {
		if m, ok := e.Message.(*message.Queries); ok && e.To == pool.Agent(to) {
			for _, q := range m.List {
				regions = append(regions, q.Region)
			}
		}
		if m, ok := e.Message.(*message.Replies); ok && e.To == pool.Agent(to) {
			for _, r := range m.List {
				keepers = append(keepers, r.Keeper)
			}
		}
	}
	return regions, keepers
}

func TestAReplicaPassesAQueryToThoseThatHaveYetToAgreeAndOneReplyOfEachBack(t *testing.T) {
	b := linkedToAgents(t)
	ask := b.ask(1, 7)
	ask.Agreed.Set(1)
	b.send(pool.Agent(1), ask)
	for to, want := range map[int]int{1: 0, 2: 0, 3: 1, 4: 1} {
		if regions, _ := b.carried(to); len(regions) != want {
			t.Errorf("agent %d is sent the queries of %v", to, regions)
		}
	}
	reply := func(from, region, keeper int, serial uint64) {
		b.send(pool.Agent(from), &message.Replies{List: []*signed.Reply{{Region: region, Keeper: keeper, Serial: serial}}})
		b.wait(limits.Heartbeat)
	}
	reply(2, 1, 2, 7) // it was not asked
	reply(4, 1, 3, 7) // in another's name
	reply(4, 1, 4, 6) // to an earlier query
	reply(4, 9, 4, 7)
	reply(3, 1, 3, 7)
	reply(3, 1, 3, 7)
	if _, keepers := b.carried(1); !slices.Equal(keepers, []int{3}) {
		t.Errorf("the agent is sent the replies of %v", keepers)
	}
}

// When the whole pool starts, the first agents keep asking while the last are still away.
func TestNoRationIsSpentOnAnAgentThatIsAway(t *testing.T) {
	b := linkedToAgents(t)
	b.Disconnected(b.now, pool.Agent(2))
	b.send(pool.Agent(1), b.ask(1, 7))
	if regions, _ := b.carried(2); regions != nil {
		t.Errorf("it is sent the queries of %v", regions)
	}
}

func TestAReplicaPassesOnNoQueryThatAnAgentWouldBlameItFor(t *testing.T) {
	b := linkedToAgents(t)
	changed := b.ask(1, 7)
	changed.Query.Run++
	for _, m := range []*message.Ask{changed, b.ask(2, 7)} {
		b.wait(time.Second).forget()
		if b.send(pool.Agent(1), m); !b.says(machine.Rejected, "query") || sent[message.Queries](b) != nil {
			t.Errorf("it does not reject %+v", m.Query)
		}
	}
}

func TestQueriesAndRepliesOfAnotherRosterAreDropped(t *testing.T) {
	b := linkedToAgents(t)
	ask := b.ask(1, 7)
	b.send(pool.Agent(1), ask)
	b.deliver(peer2, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(2))}})
	b.forget()
	replies := &message.Replies{List: []*signed.Reply{{Region: 1, Keeper: 3, Serial: 7}}}
	b.send(pool.Agent(3), replies)
	b.send(pool.Agent(3), replies)
	b.send(pool.Agent(1), ask)
	if b.wait(time.Second); sent[message.Queries](b) != nil || sent[message.Replies](b) != nil || b.says(machine.Rejected, "") {
		t.Errorf("it passed one on, or blamed an agent that is only behind: %v", b.events)
	}
}

func TestAnAgentThatKeepsAskingCrowdsOutNoOther(t *testing.T) {
	b := linkedToAgents(t)
	const flood = 2 * time.Second
	for serial := range uint64(flood / (10 * time.Millisecond)) {
		b.now = b.now.Add(10 * time.Millisecond)
		b.send(pool.Agent(1), b.ask(1, serial+1))
	}
	b.send(pool.Agent(2), b.ask(2, 1))
	b.wait(limits.Heartbeat)
	if regions, _ := b.carried(3); len(regions) > int(flood/limits.QueryWait(4))+3 || !slices.Contains(regions, 2) {
		t.Errorf("agent 3 is sent the queries of %v", regions)
	}
}

// The ration is spent, and lets one query through at a time. Agent 3 was in line with a note as it restarted.
func TestAnAgentThatHasJustStartedDoesNotWaitBehindBusyDesks(t *testing.T) {
	b := linkedToAgents(t)
	b.send(pool.Agent(4), b.ask(4, 1))
	keeper := b.queries.agents[3]
	allow := func(n int) {
		b.wait(limits.Retry)
		keeper.ration = timer.Ration(b.clock.Running + time.Duration(limits.QueriesAtOnce(4)-n)*limits.PerQuery)
		b.queries.down = 0
		b.step()
		keeper.ration = timer.Ration(time.Hour)
	}
	keeper.ration = timer.Ration(time.Hour)
	for region := 1; region <= 3; region++ {
		b.send(pool.Agent(region), b.ask(region, 1))
	}
	allow(1)
	start := b.ask(3, 2)
	start.Query.Note = nil
	b.send(pool.Agent(3), start)
	allow(1)
	allow(9)
	if regions, _ := b.carried(4); !slices.Equal(regions, []int{1, 3, 2}) {
		t.Errorf("agent 4 is sent the queries of %v", regions)
	}
}

func TestAnAgentCanGiveAReplicaAnothersNoteButCannotMakeItSure(t *testing.T) {
	b := ready(t)
	clear(b.stored)
	b.restart()
	for _, from := range []pool.Party{pool.Agent(2), pool.Agent(3)} {
		b.send(from, &message.Notes{List: []*signed.RevisionNote{b.note(1, 7)}})
	}
	if b.expectNote(1, b.note(1, 7)); !sent[message.Note](b).Unsure {
		t.Error("it took two agents for its peers")
	}
}
