package replica

import (
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

const crowd = 400

var crowdedPool = sync.OnceValue(func() *pooltest.Pool { return pooltest.New(crowd, 3) })

// crowded returns a replica of a large pool, at a given time after an interval's opening, and an ask of each agent.
func crowded(t *testing.T, after time.Duration) (*bench, []*message.Ask) {
	b := startedIn(t, crowdedPool(), Founded())
	opening := b.p.Pool.Current().Settings.Opening(1)
	b.now, b.it.opening.at = opening.Add(after), opening
	var asks []*message.Ask
	for region := 1; region <= crowd; region++ {
		b.retransmitter.link(region).connected = true
		asks = append(asks, b.ask(region, 1))
		asks[region-1].Agreed = bls.NewBitmap(crowd)
	}
	return b, asks
}

// passesOn has agents ask once a second, and counts the queries that the last agent is sent, and the batches. It never replies.
func (b *bench) passesOn(asks []*message.Ask, within time.Duration) (queries, batches int) {
	for passed := time.Duration(0); passed < within; passed += limits.Heartbeat {
		b.now = b.now.Add(limits.Heartbeat)
		if passed%time.Second == 0 {
			for _, ask := range asks {
				b.Receive(b.now, pool.Agent(ask.Query.Region), ask)
			}
		}
		for _, e := range b.Step(b.now).Send {
			if m, ok := e.Message.(*message.Queries); ok && e.To == pool.Agent(crowd) {
				queries, batches = queries+len(m.List), batches+1
			}
		}
	}
	return queries, batches
}

func TestQueriesWithNotesCannotSwampAnOpenIntervalOrHoldUpAStart(t *testing.T) {
	b, asks := crowded(t, time.Second)
	if queries, batches := b.passesOn(asks, 10*time.Second); queries < 100 || queries > 130 || batches > 4 {
		t.Errorf("in 10 s an agent is sent %d queries, in %d batches", queries, batches)
	}
	start := b.ask(1, 2)
	start.Query.Note, start.Agreed = nil, bls.NewBitmap(crowd)
	if queries, _ := b.passesOn([]*message.Ask{start}, time.Second); queries != 1 {
		t.Errorf("in the second after a start it is sent %d", queries)
	}
}

func TestBetweenIntervalsEveryAgentsQueryIsPassedOnWellWithinARequestsTime(t *testing.T) {
	b, asks := crowded(t, -time.Minute)
	if queries, _ := b.passesOn(asks, 7*time.Second); queries < crowd-1 {
		t.Errorf("an agent is sent only %d queries", queries)
	}
}

func TestAnAgentThatIsSlowToReplyIsSentAQueryAgainOnlyMuchLaterOrOnANewLink(t *testing.T) {
	b, asks := crowded(t, -time.Minute)
	if queries, _ := b.passesOn(asks[:1], 7*time.Second); queries != 2 {
		t.Errorf("in 7 s it is sent the query %d times", queries)
	}
	b.Connected(b.now, pool.Agent(crowd))
	if queries, _ := b.passesOn(asks[:1], limits.Retry); queries != 1 {
		t.Errorf("on a new link it is sent the query %d times", queries)
	}
}

func TestAQueryThatIsSettledIsTakenOutOfLine(t *testing.T) {
	b, asks := crowded(t, time.Second)
	asks = asks[:2*limits.NotesAtOnce]
	if queries, _ := b.passesOn(asks, time.Second); queries != limits.NotesAtOnce {
		t.Fatalf("an agent is sent %d of %d queries, so half are not in line", queries, len(asks))
	}
	all := bls.NewBitmap(crowd)
	for index := range crowd {
		all.Set(index)
	}
	for i, ask := range asks[:len(asks)-1] { // the last still waits, and so shows that the line has moved
		asks[i] = &message.Ask{Query: ask.Query, Agreed: all}
	}
	if queries, _ := b.passesOn(asks, 5*time.Second); queries != 1 {
		t.Errorf("an agent is sent %d queries, though just one is waited for", queries)
	}
}

// An agent signs some ten times in an interval's rounds, and once for each query.
func TestOneRequestFromEachAgentCostsTheOthersLittleMoreThanAnInterval(t *testing.T) {
	if openbug.Expect(t, `must sign \d+ replies`) {
		return
	}
	b, asks := crowded(t, -time.Minute)
	if queries, _ := b.passesOn(asks, 7*time.Second); queries > 100 {
		t.Errorf("each agent must sign %d replies", queries)
	}
}
