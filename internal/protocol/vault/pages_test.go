package vault

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestAReplicaCannotFillAnAgentsLineByAsking(t *testing.T) {
	s := newStage(t, 3, 4)
	head := s.put("forecast", make([]byte, 650_000))
	s.every(10*time.Millisecond, func() { s.replicas[2].send(pool.Agent(1), &Want{Region: 1, Entry: head}) })
	if sent := sentBytes[Page](s, s.agents[0], time.Second); sent > 5<<20 {
		t.Errorf("100 small requests have the agent send %d MB in a second", sent>>20)
	}
	if sent := sentBytes[Page](s, s.agents[0], time.Minute); sent > 60*25_000 {
		t.Errorf("the agent goes on sending %d bytes a second", sent/60)
	}
}

func TestAnAgentCannotFillAReplicasLineByAsking(t *testing.T) {
	s := newStage(t, 3, 4)
	head := s.put("forecast", make([]byte, 650_000))
	s.every(10*time.Millisecond, func() { s.agents[0].send(pool.Replica(1), &Want{Region: 1, Entry: head}) })
	if sent := sentBytes[Page](s, s.replicas[0], 5*time.Second); sent > 40<<20 {
		t.Errorf("the replica sends %d MB in 5 s", sent>>20)
	}
}

func TestAnAgentIsSentNoOtherRegionsEntries(t *testing.T) {
	s := newStage(t, 3, 4)
	s.agents[1].send(pool.Replica(1), &Want{Region: 1, Entry: s.put("forecast", make([]byte, 10_000))})
	if sent := sentBytes[Page](s, s.replicas[0], time.Second); sent > 100 {
		t.Errorf("it is sent %d bytes", sent)
	}
}

func TestALargeWriteIsWholeOrNotThere(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("forecast", []byte("short"))
	long := bytes.Repeat([]byte("long"), 1<<20)
	pages := 0
	s.lost = func(from, _ *node, m wire.Value) bool {
		_, page := m.(*Page)
		if page {
			pages++
		}
		return page && from == s.agents[0] && pages > 20
	}
	if s.confirms(s.agents[0], Change{"forecast", long}) {
		t.Fatal("half of a write is confirmed")
	}
	s.expect("forecast", "short")
	s.cut()
	s.put("forecast", long)
	s.expect("forecast", string(long))
}

func TestALiarsPageTakesNoEntrysPlace(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	s.put("loads", []byte("high"))
	for spoilt := range 2 {
		s.replicas[0].say = func(e Envelope) wire.Value {
			if page, is := e.Message.(*Page); is && spoilt < len(page.Entries) {
				page.Entries[spoilt].TimeMs++
			}
			return e.Message
		}
		s.delay = func(from, _ *node, _ wire.Value) (time.Duration, bool) {
			return time.Duration(from.party.ID) * 50 * time.Millisecond, false
		}
		s.expect("plan", "outage")
	}
}

// The liar answers first, with one entry. From then on it alone is asked, and it answers just within a beat.
func TestALiarThatDripsPagesDoesNotSlowAnAgentsStart(t *testing.T) {
	s := newStage(t, 3, 4)
	for i := range 200 {
		s.put(fmt.Sprint("plan ", i), []byte("x"))
	}
	liar, agent, alone := s.replicas[2], s.agents[0], false
	liar.say = func(e Envelope) wire.Value {
		if p, is := e.Message.(*Page); is && len(p.Entries) > 1 {
			p.Entries = p.Entries[:1]
		}
		return e.Message
	}
	s.delay = func(from, to *node, m wire.Value) (time.Duration, bool) {
		if _, page := m.(*Page); !page || to != agent {
			return time.Millisecond, false
		} else if from != liar {
			return 60 * time.Millisecond, false
		} else if !alone {
			alone = true
			return time.Millisecond, false
		}
		return 200 * time.Millisecond, false
	}
	s.every(time.Millisecond, agent.step)
	began := s.now
	s.readBack()
	if took := s.now - began; took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestALiarThatDripsQuicklyDoesNotHaveTheOthersSendAPageForEachEntry(t *testing.T) {
	s := newStage(t, 3, 4)
	for i := range 200 {
		s.put(fmt.Sprint("plan ", i), make([]byte, 1000))
	}
	liar, agent := s.replicas[2], s.agents[0]
	liar.say = func(e Envelope) wire.Value {
		if p, is := e.Message.(*Page); is && len(p.Entries) > 1 {
			p.Entries = p.Entries[:1]
		}
		return e.Message
	}
	pages := 0
	s.delay = func(from, to *node, m wire.Value) (time.Duration, bool) {
		if _, page := m.(*Page); page && to == agent && from != liar {
			pages++
			return 60 * time.Millisecond, false
		}
		return time.Millisecond, false
	}
	if s.readBack(); pages > 4 {
		t.Errorf("the honest replicas send %d pages", pages)
	}
}
