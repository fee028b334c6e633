package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withQuickLines is a pool whose large region's line carries three copies of a report in time. It counts the large frames, by their kind.
func withQuickLines(faults ...Fault) (s Scenario, large map[string]int) {
	s, large = withLargeRegion(3, 1, faults...), map[string]int{}
	s.Bandwidth.Agent *= 20
	s.Tap = func(_, _ pool.Party, frame []byte) {
		if limits.TransferTime(2*len(frame)) > limits.LongGrace {
			large[message.PeekName(frame)]++
		}
	}
	return s, large
}

func TestNoReplicaPassesOnWhatAQuickLineSendsToAll(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s, large := withQuickLines()
	play(t, s, allSaved, namesNobody)
	if large["Report"] == 0 || large["Report"]%3 != 0 || large["Objects"] > 0 {
		t.Errorf("the large frames were %v", large)
	}
}

func TestALargeReportThatReachesOneReplicaOnlyIsBorrowed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, only := range []pool.Party{pool.Replica(1), pool.Replica(2)} {
		favours := treachery("reports to one replica", pool.AgentRole, func(t traitor) plot {
			return func(p packet) []packet {
				if p.From == t.party && p.To != only && message.Name(p.Message) == "Report" {
					return nil
				}
				return []packet{p}
			}
		})
		s, large := withQuickLines(Fault{At: Moment{Interval: 1}, Whom: Agents(0), What: favours})
		if play(t, s, allSaved, sparesTheHonest); large["Objects"] == 0 {
			t.Errorf("the large frames were %v", large)
		}
	}
}
