package raftlog

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
)

// feed runs source 1 and learner 2 until the learner is level, and counts the records sent.
func feed(t *testing.T, s *Source, held, committed uint64) (sent uint64) {
	for ticks := 0; held < committed; ticks++ {
		if ticks > 100 {
			t.Fatalf("the learner is stuck at %d of %d", held, committed)
		}
		s.Tick()
		for send := s.Drain(); len(send) > 0; send = s.Drain() {
			for _, m := range send {
				if m.To != 2 {
					continue
				}
				verified := held
				if m.First <= held+1 && m.Last > held {
					verified, sent = m.Last, sent+m.Last-m.First+1
				}
				appended, answer := Learn(2, 1, held, verified, &m.Message)
				held = appended
				s.Receive(2, answer)
			}
		}
	}
	return sent
}

func TestSevenYearsReachAnEmptyDiskTwice(t *testing.T) {
	const committed = 736_000
	s := NewSource(1, 3, committed)
	s.Extend(committed, 40)
	for range 2 {
		if sent := feed(t, s, 0, committed); sent != committed {
			t.Errorf("%d records were sent", sent)
		}
	}
}

func TestALiarNeitherPanicsTheLibraryNorStopsAnotherLearner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 {
		return []uint64{0, 1, random.Uint64N(1100), random.Uint64(), 1<<64 - 1}[random.IntN(5)]
	}
	flag := func() bool { return random.IntN(2) == 0 }
	s := NewSource(1, 3, 1000)
	s.Extend(1000, 40)
	for range 200_000 {
		s.Receive(3, &message.Learned{Heartbeat: flag(), Rejects: flag(), Index: number(), Last: number()})
		s.Drain()
		if appended, _ := Learn(2, 1, 500, 500, &message.Records{Heartbeat: flag(), After: number()}); appended != 500 {
			t.Fatal("a message with no records lengthened the ledger")
		}
	}
	feed(t, s, 0, 1000)
}
