package vault

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestAReplicaStoresNoEntryThatIsNotTheLatestRunsToGive(t *testing.T) {
	coming := Entry{Stamp: Stamp{2 * thiefsRun, 1}} // a place that the region's next key may need
	stray := Entry{Stamp: Stamp{5, 1}}
	for name, send := range map[string]func(s *stage, claim Note) Entry{
		"an earlier run's": func(s *stage, _ Note) Entry {
			s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(Ref{Stamp: Stamp{Run: 5}})}, Tip: stray.Ref(), Entries: []Entry{stray}})
			return stray
		},
		"one that a chain puts before its time": func(s *stage, claim Note) Entry {
			e := Entry{Stamp: Stamp{thiefsRun, 1}, Prev: coming.Ref()}
			s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{claim}, Tip: e.Ref(), Entries: []Entry{e, coming}})
			return coming
		},
		"a later run's": func(s *stage, claim Note) Entry {
			s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{claim}, Tip: coming.Ref(), Entries: []Entry{coming}})
			return coming
		},
		"a run's that has not claimed": func(s *stage, _ Note) Entry {
			s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{{Stamp: coming.Stamp}}, Tip: coming.Ref(), Entries: []Entry{coming}})
			return coming
		},
		"a later run's, by way of a peer": func(s *stage, _ Note) Entry {
			s.replicas[1].send(pool.Replica(1), &Page{Region: 1, Wanted: coming.Ref(), Entries: []Entry{coming}})
			return coming
		},
		"a region's that has left, or never joined": func(s *stage, claim Note) Entry {
			s.cfg.Regions, s.cfg.Former = []int{2, 3, 4}, []int{1}
			s.amend()
			offer := &Offer{Notes: []Note{claim}, Tip: stray.Ref(), Entries: []Entry{stray}}
			s.agents[0].send(pool.Replica(1), offer)
			s.replicas[0].receive(pool.Agent(99), offer)
			return stray
		},
	} {
		s := newStage(t, 3, 4)
		claim := s.note(Ref{Stamp: Stamp{Run: thiefsRun}})
		s.replicas[0].receive(pool.Replica(2), &Gossip{Notes: []Note{claim}})
		e := send(s, claim)
		if s.run(time.Second, nil); ReadEntry(s.replicas[0].disk, 1, e.Ref()) != nil {
			t.Errorf("it stores %s", name)
		}
	}
}

func TestAnOfferThatIsReplayedTakesNoReplicaBack(t *testing.T) {
	s := newStage(t, 3, 4)
	first := s.put("plan", []byte("no outage"))
	second := s.put("plan", []byte("outage"))
	s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(first)}, Tip: first})
	if s.run(time.Second, nil); s.replicas[0].keeper.desks.byRegion[1].holds != second {
		t.Error("its receipts no longer say that it has the newest entry")
	}
}

func TestWhatIsNotTheEndOfAWriteIsNotRead(t *testing.T) {
	s := newStage(t, 3, 4)
	agent := s.agents[0]
	last := s.put("forecast", make([]byte, 2*MaxBoxBytes))
	empty := Entry{Stamp: Stamp{5, 1}}
	_ = agent.disk.Write([]Record{{Place{1, empty.Stamp}, wire.Encode(&empty)}})
	for _, ref := range []Ref{ReadEntry(agent.disk, 1, last).Prev, {Stamp: last.Stamp}, empty.Ref()} {
		if _, err := agent.archive().At(ref); err == nil {
			t.Errorf("%v is read", ref)
		}
	}
	list := must(List(agent.disk, 1, StoredHead(new(pool.Pool), 1, agent.disk.stored), 10))
	if len(list) != 2 || list[0].Ref != last || !list[0].Counts || list[1].Counts {
		t.Errorf("the writes are listed as %v", list)
	}
}

func TestANewDiskIsNotReadyOnGossipWhoseNotesItLacks(t *testing.T) {
	for name, m := range map[string]*Gossip{
		"rows alone":     {Marks: Marks{Version: 1}, Rows: []Row{{Region: 1, Claimed: 5}}},
		"a later roster": {Marks: Marks{Version: 2}, Rows: []Row{{Region: 9, Claimed: 5}}},
	} {
		s := newStage(t, 3, 4)
		n := s.replicas[0]
		s.cut(n)
		s.replace(n)
		n.receive(pool.Replica(2), m)
		if n.receive(pool.Replica(3), m); s.ready(n) {
			t.Errorf("%s make it ready", name)
		}
	}
}

func TestAnAnswerAboutAnotherEntryDoesNotEndASearch(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	for _, peer := range s.replicas[1:] {
		peer.say = func(e Envelope) wire.Value {
			if _, is := e.Message.(*Page); is {
				return &Page{Region: 1}
			}
			return e.Message
		}
	}
	if s.cut(s.agents...); s.replace(s.replicas[0]) {
		t.Error("a new disk is ready without the entry")
	}
}

// A liar kept back the note of a write that emptied the map, and shows it once the next run has gone on without it.
func TestANoteThatWasNeverConfirmedDoesNotHaveTheMapDropped(t *testing.T) {
	s := newStage(t, 3, 4)
	last := s.put("plan", []byte("outage"))
	at := Stamp{last.Run, 2 * VolumeEntries}
	emptied := Entry{Stamp: at, From: at}
	s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(last)}, Tip: emptied.Ref(), Entries: []Entry{emptied}})
	s.run(time.Second, nil)
	s.claims(s.agents[0])
	s.run(time.Second, nil)
	s.replicas[2].send(pool.Replica(1), &Gossip{Notes: []Note{s.note(emptied.Ref())}})
	if s.pass(2 * s.cfg.Period); ReadEntry(s.replicas[0].disk, 1, last) == nil {
		t.Error("the entry that the live run builds on is dropped")
	}
}

func TestAConfirmationSpeaksForNoOtherRun(t *testing.T) {
	if (Stamp{2, 9}).Includes(Stamp{1, 5}) {
		t.Error("a later run confirms a write that it may never have seen")
	}
	w := newStage(t, 3, 4).agents[0].writer
	if w.Receive(1, &Receipt{Settled: Stamp{1, 5}}); w.Confirmed() != (Stamp{}) {
		t.Error("a writer that has yet to claim takes a receipt")
	}
}

func TestGossipOfForgedNotesCostsOneCheck(t *testing.T) {
	s := newStage(t, 3, 4)
	r, checks := s.replicas[0], 0
	r.own.Verify = func(pool.Party, uint64, pool.Hash, pool.Signature) bool { checks++; return false }
	m := new(Gossip)
	for range 800 {
		m.Notes = append(m.Notes, Note{Region: 1, Stamp: Stamp{Run: thiefsRun}})
	}
	r.receive(pool.Replica(3), m)
	if checks > 2 {
		t.Errorf("%d signatures were checked", checks)
	}
}
