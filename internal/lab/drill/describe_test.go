package drill

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Without this, the check of the promises would say that an agent had acted on a round that it was never sent.
func TestTheRecordShowsWhatADetourCarries(t *testing.T) {
	detour := &message.Detour{From: pool.Agent(7), To: pool.Replica(1), Via: 2, Frame: message.Encode(&message.AgentStatus{Interval: 3})}
	carried, _ := describeMessage(detour)["carried"].(fields)
	if carried["kind"] != "AgentStatus" || carried["to"] != detour.To || carried["interval"] != uint64(3) {
		t.Errorf("it is described as %v", carried)
	}
}
