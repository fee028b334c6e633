package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Its large reports go only to the leader, which takes it that the witnesses have their own.
func TestARegionThatOverstatesItsLineHarmsNobody(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	boasts := treachery("overstates its line", pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			if status, ok := p.Message.(*message.AgentStatus); ok && p.From == t.party {
				status = clone(status)
				status.LineMbitS = math.MaxInt32
				return carrying(p, status)
			}
			return []packet{p}
		}
	})
	play(t, withLargeRegion(3, 1, Fault{At: Moment{Interval: 1}, Whom: Agents(0), What: boasts}), allSaved, sparesTheHonest)
}
