package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAnAgentWarnsOfAnInterfaceThatThePoolDoesNotKnow(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Regions[0].Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 5}, MaxMW: 10}}
	b := startedIn(t, p)
	if b.admit(); !b.says("interfaces [5] are not on the pool's map") {
		t.Errorf("the agent says %v", b.events)
	}
}
