package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// twoFaced is an agent that tells some replicas, around the opening of interval 2, that by its clock
// the interval is long over. Those give up on it, at no cost to its allowance with the others.
func twoFaced(replicas ...int) Harm {
	return treachery("tells some replicas of a wrong clock", pool.AgentRole, func(t traitor) plot {
		until := t.w.pool.Current().Settings.Opening(2).Sub(epoch) + 5*time.Second
		return func(p packet) []packet {
			if s, ok := p.Message.(*message.AgentStatus); ok && slices.Contains(replicas, p.To.ID) && t.w.now < until {
				return carrying(p, &message.AgentStatus{Progress: s.Progress, ClockMs: 1 << 42})
			}
			return []packet{p}
		}
	})
}

// leadersKeepTheirShares fails a test in which any replica is done with a leader before its share is used.
func leadersKeepTheirShares(t *testing.T, s Scenario) Scenario {
	yielded := map[pool.Party]bool{} // it has given up the end of its share, which it could not use
	s.Events = func(replica pool.Party, e machine.Event) {
		if e.Kind == machine.Following && e.Party == replica {
			yielded[replica] = false
		}
		if e.Kind != machine.Deposed {
			return
		}
		used := strings.Contains(e.Detail, "its share")
		yielded[replica] = yielded[replica] || used && e.Party == replica
		if !used && !(yielded[e.Party] && e.Detail == "it has resigned") {
			t.Errorf("%s is done with the honest %s: %s", replica, e.Party, e.Detail)
		}
	}
	return s
}

// The last minority of the replicas lead once the pool hurries. Each would spend a patience, which
// the sum of the limits does not have, on a round that the witnesses will not sign.
func TestLeaderDoesNotInsistOnLeavingOutARegionThatTheOthersWaitFor(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		between := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
		s := inRing(replicas, from2(4, Slow(Outbound, limits.SlowRegion)),
			Fault{At: between, Whom: Agents(1), What: timeWaster{}.harm()},
			Fault{At: between, Whom: Agents(1), What: twoFaced([]int{replicas, 4}[:replicas/2]...)}).Plain()
		s.Settings.PeriodMs = 75_000
		play(t, leadersKeepTheirShares(t, s), carriesOn, savedWithin(42*time.Second))
	})
}

// abstainer is an agent that shows each header at once, and signs none.
var abstainer = treachery("shows headers without signing", pool.AgentRole, func(traitor) plot {
	return func(p packet) []packet {
		if genuine, ok := p.Message.(*message.Share); ok {
			s := *genuine
			s.Signed = false
			return carrying(p, &s)
		}
		return []packet{p}
	}
})

// A quorum has shown each round, but it takes the slow region's share to certify one.
func TestAgentCannotMakeTheLeaderDropEveryRoundBeforeASlowRegionSigns(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, from2(0, abstainer), from2(1, Slow(Outbound, limits.SlowRegion+30*time.Millisecond)))
		s.Regions = 4
		play(t, s, allSaved)
	})
}
