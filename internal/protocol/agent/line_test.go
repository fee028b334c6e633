package agent

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

func TestALineRationsUnsignedHeadersByLeader(t *testing.T) {
	l, in := &line{clock: new(timer.Clock), out: new(machine.Output), roster: pooltest.New(4, 2).Pool.Current}, new(inbox)
	shown := func(leader, count int) int {
		l.out.Send = nil
		for range count {
			l.show(in, &message.Share{Header: signed.Header{Leader: leader}})
		}
		return len(l.out.Send) / len(l.roster().Replicas)
	}
	if shown(1, 2*limits.MaxShownPerSecond) != limits.MaxShownPerSecond || shown(2, 1) != 1 {
		t.Error("a leader that floods the agent must use up its own ration, and no other")
	}
	l.clock.Running += time.Second
	if shown(1, 1) != 1 {
		t.Error("the ration is not renewed")
	}
}

func TestARegionOpensOnlyOnItsOwnTerritoryAndDescribesItOnce(t *testing.T) {
	p := pooltest.New(4, 3)
	r := &ownRegion{self: pool.Agent(1), optimiser: region.New()}
	if _, _, err := r.open(p.Pool.Current(), &interval{inputs: p.Regions[1]}, nil, nil, nil); err == nil {
		t.Error("it opened on another region's inputs")
	}
	for _, first := range []bool{true, false} {
		network, _, err := r.open(p.Pool.Current(), &interval{inputs: p.Regions[0]}, nil, nil, nil)
		if err != nil || r.adopt(network, grid.Contingencies{}) != first {
			t.Errorf("its network must be news the first time only: %v", err)
		}
	}
}

// shows hands the agent some messages, and reports whether it then shows a header.
func (b *bench) shows(h signed.Header, messages ...message.Message) bool {
	b.send(1, messages...)
	return slices.ContainsFunc(b.sent, func(m message.Message) bool {
		s, ok := m.(*message.Share)
		return ok && s.Header == h
	})
}

func TestASpentRationHidesNoHeaderThatCouldBeCertifiedNext(t *testing.T) {
	const flood = 2 * limits.MaxShownPerSecond
	b := ready(t)
	unsigned := func(round uint64) *signed.Update { return b.update(numbered(round), inTurn(4, 1)) }
	for round := uint64(1); round <= flood; round++ {
		b.send(1, unsigned(round))
	}
	early := unsigned(flood + 2)
	if b.shows(early.Header, early) {
		t.Fatal("the ration is not spent")
	}
	if !b.shows(early.Header, b.run.Certify(b.update(numbered(flood+1)).Header)) {
		t.Error("it does not show a header that it held back, once that may be the next round's")
	}
	next, further := unsigned(flood+3), unsigned(flood+4)
	if !b.shows(next.Header, next) || b.shows(further.Header, further) {
		t.Errorf("it must show %d headers beyond the certified round, and no more", limits.ShownAhead)
	}
}

func TestAHeaderIsShownHoweverItFirstCame(t *testing.T) {
	b := ready(t)
	lie := b.update(inTurn(4, 1))
	if !b.shows(lie.Header, &signed.Certificate{Header: lie.Header}, lie) {
		t.Error("a false certificate keeps the agent from showing its header")
	}
}

func TestAHeaderThatAWitnessShowsCompletesAProof(t *testing.T) {
	b := ready(t)
	b.send(1, b.update(inTurn(4, 1)))
	if b.send(2, &message.Share{Header: b.update().Header}); sent[signed.Proof](b) == nil {
		t.Error("the agent holds two headers for one round, and sends no proof")
	}
}
