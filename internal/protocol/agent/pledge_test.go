package agent

import (
	"testing"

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
