package node

import (
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestASwitchedRegionSendsItsLinesWholeOnlyToAReplicaThatHasRestarted(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := newPoolFrom(t, 3, onDemand(), pooltest.New(testRegions, 60).Regions)
		p.startAll()
		p.giveAtOnce(1, noChanges())
		p.await(1)
		p.stop(pool.Replica(3))
		p.start(pool.Replica(3))
		count := func(id int, m message.Message) uint64 {
			return p.replicas[id].traffic[message.Encode(m)[0]].received.messages.Load()
		}
		p.until("the agents are back", func() bool { return p.replicas[3].agentCount.Load() == testRegions })
		before, inputs := count(2, new(signed.Lines)), noChanges()
		inputs[4] = grid.Inputs{Outages: []grid.Outage{{Branch: p.party(pool.Agent(4)).Region.Lines[0].ID}}}
		p.giveAtOnce(2, inputs)
		if saved := p.await(2); saved.Head == nil || len(saved.Head.Absent) > 0 {
			t.Fatalf("the outcome is %+v", saved)
		}
		if short, whole := count(2, new(message.Rewiring)), count(2, new(signed.Lines))-before; short != 1 || whole > 0 {
			t.Errorf("a replica that held the last lines got %d differences, and %d whole", short, whole)
		}
		if count(3, new(signed.Lines)) == 0 {
			t.Error("the one that had restarted got no lines")
		}
	})
}

func TestAFewBytesCannotHaveLinesStudiedAgainAndAgain(t *testing.T) {
	var p preparer
	founded := pooltest.New(2, 3)
	first, next := founded.Open().Topologies[0], founded.Open().Topologies[0]
	next.Lines = &signed.Lines{Region: 1, Wiring: first.Lines.Wiring}
	for i, c := range []struct {
		held    signed.Topology
		base    pool.Hash
		rewired bool
	}{{signed.Topology{}, pool.Hash{}, false}, {first, pool.Hash{1}, false}, {first, first.Lines.Digest(), true}, {first, first.Lines.Digest(), false}, {next, first.Lines.Digest(), true}} {
		p.keep(1, replica.Groundwork{Topology: c.held})
		if lines, err := p.rewire(founded.Pool, 1, &message.Rewiring{Base: c.base}); err != nil || (lines != nil) != c.rewired {
			t.Errorf("difference %d is applied: %t, %v", i, lines != nil, err)
		}
	}
}
