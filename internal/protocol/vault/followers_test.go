package vault

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAFollowersQuestionDrawsNoReceiptForTheSpeaker(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("1"))
	s.pass(milestoneEvery)
	r := s.replicas[0]
	if r.keeper.Receive(r.clock(), pool.Standby(1), new(Offer)); r.keeper.desks.byRegion[1].owed {
		t.Error("the speaker is owed one")
	}
}

func TestAFollowerAddsNothingToTheSpeakersRun(t *testing.T) {
	s := newStage(t, 3, 4)
	head := s.put("plan", []byte("1"))
	r, e := s.replicas[0], Entry{Stamp: Stamp{head.Run, head.Seq + 1}, Prev: head}
	offer := &Offer{Notes: s.agents[0].writer.shelf.notes(), Tip: e.Ref(), Entries: []Entry{e}}
	for _, from := range []pool.Party{pool.Standby(1), pool.Agent(1)} {
		r.keeper.Receive(r.clock(), from, offer)
		if taken := r.keeper.desks.byRegion[1].tip == e.Ref(); taken == from.IsStandby() {
			t.Errorf("from %s, taken is %t", from, taken)
		}
	}
}

// The keeper's output may have to wait for seconds, while a replica keeps its disk for the rounds.
func TestAFollowersFloodOfOffersDrawsOneReceipt(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("1"))
	r, follower := s.replicas[0], pool.Standby(1)
	for range 100 {
		r.keeper.Receive(r.clock(), follower, new(Offer))
		r.keeper.Receive(r.clock(), follower, &Offer{Notes: s.agents[0].writer.shelf.notes()})
	}
	out, _ := r.keeper.Step(r.clock())
	receipts := 0
	for _, e := range out.Send {
		if e.To == follower {
			receipts++
		}
	}
	if receipts != 1 {
		t.Errorf("it is sent %d", receipts)
	}
}
