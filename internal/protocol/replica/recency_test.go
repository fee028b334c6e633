package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnAgentIsToldWhatIsNewestOnlyAfterAProbeThatFollowsItsLastQuestion(t *testing.T) {
	b := ready(t)
	b.send(pool.Agent(4), &message.Recency{Nonce: 7})
	if sent[message.Recency](b) != nil {
		t.Fatal("it answered before any peer had echoed its probe")
	}
	b.wait(limits.Heartbeat).forget()
	b.send(pool.Agent(4), &message.Recency{Nonce: 8})
	b.send(pool.Agent(4), &message.Recency{Nonce: 9})
	if b.heartbeat(); sent[message.Recency](b) != nil {
		t.Fatal("it answered after a probe that is older than the last question")
	}
	if got := sent[message.Recency](b.wait(time.Second)); got == nil || *got != (message.Recency{Nonce: 9}) {
		t.Errorf("it answers %v", got)
	}
}

func TestAnIntervalThatIsLockedCountsAsOneThatAnAgentMayHaveMissed(t *testing.T) {
	b := ready(t).close()
	final := b.run.Final()
	b.countersigns(final)
	b.send(leader1, b.run.Lock(final))
	b.send(pool.Agent(4), &message.Recency{Nonce: 7})
	if got := sent[message.Recency](b.wait(time.Second)); got == nil || got.Newest != 1 {
		t.Errorf("it answers %v", got)
	}
}

func TestAReplicaThatKnowsOfARivalHistoryTellsNoAgentWhatIsNewest(t *testing.T) {
	b := ready(t)
	b.send(pool.Agent(4), &message.Recency{Nonce: 7})
	b.self.rival = b.p.NextDispatch()
	if got := sent[message.Recency](b.wait(time.Second)); got != nil {
		t.Errorf("it answers %v", got)
	}
}
