package agent

import (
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
	if _, _, err := r.open(p.Pool.Current(), &interval{inputs: p.Regions[1]}, nil); err == nil {
		t.Error("it opened on another region's inputs")
	}
	for _, first := range []bool{true, false} {
		network, _, err := r.open(p.Pool.Current(), &interval{inputs: p.Regions[0]}, nil)
		if err != nil || r.adopt(network, grid.Contingencies{}) != first {
			t.Errorf("its network must be news the first time only: %v", err)
		}
	}
}
