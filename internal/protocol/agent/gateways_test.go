package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestAnAgentSealsNoDispatchThatLacksAGatewayOfItsOutsideNetwork(t *testing.T) {
	p := pooltest.New(4, 3)
	p.LoseGateway(1)
	b := startedIn(t, p)
	b.admit()
	b.open()
	if b.send(1, b.close().final()); !b.says("holds a gateway of the same outside network") {
		t.Errorf("the agent did not decline a dispatch with only some of the outside's load: %v", b.events)
	}
}
