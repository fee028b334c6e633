package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAnAgentWhoseGridBreaksItsPledgeStaysOutAndSaysWhy(t *testing.T) {
	b := started(t)
	b.data = b.p.Regions[0].Clone()
	b.data.Lines[0].MWPerRad = -1
	m := b.Pool().Current().Agents[0]
	m.Territory.Capacitors, m.Pledge = true, new(pool.Pledge)
	if b.admit(); sent[signed.Report](b) != nil || !b.says("capacitors cancel over 75%") {
		t.Errorf("the agent took part with a network that the replicas would turn down: %v", b.events)
	}
}

func TestLinesThatHavePassedExcuseNoOthersAndNoOtherRoster(t *testing.T) {
	var r ownRegion
	r.self = pool.Agent(1)
	free, pledged := pooltest.New(2, 3), pooltest.New(2, 3)
	m := pledged.Pool.Current().Agents[0]
	m.Territory.Capacitors, m.Pledge = true, new(pool.Pledge)
	sound, broken := free.Regions[0].Lines, free.Regions[0].Clone().Lines
	broken[0].MWPerRad = -1
	free.Pool.Current().Agents[0].Territory.Capacitors = true
	for i, c := range []struct {
		under *pooltest.Pool
		lines []grid.Branch
		want  error
	}{{free, broken, nil}, {pledged, broken, pool.ErrOvercompensated}, {pledged, sound, nil}, {pledged, broken, pool.ErrOvercompensated}, {pledged, broken, pool.ErrOvercompensated}} {
		if err := r.checkCompensation(c.under.Pool.Current(), c.lines); err != c.want {
			t.Errorf("check %d: %v", i, err)
		}
	}
}
