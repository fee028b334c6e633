package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// In the larger pools no agent audits every absent region.
func TestAllReplicasTogetherCannotWrongAnAbsentRegion(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	schemes := []Scheme{FalseAbsence, ChangedOutputs, PhantomStandIn}
	campaign(t, 6, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Intervals = []int{7, 22}[seed/3%2], 2
		s.Faults = []Fault{{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(schemes[seed%3])}}
		return s
	}, func(s Scenario, r *Result) error {
		// In a few markets the regions that are present cannot take up the load, or any phantom,
		// so the junta has nothing to forge. Such a run has kept every promise. The seed is then
		// played again in a market where they can, so that no seed is excused from what follows.
		if r.Counts[nothingToForge] > 0 {
			s.Data = meshed(s.Regions)
			if r = Run(traced(s)); r.Failure != nil {
				return r.Failure
			}
		}
		// The junta fails the run if it gets a wrong dispatch sealed. These show that it came close.
		switch o := r.Intervals[2].Outcome; schemes[s.Seed%3] {
		case FalseAbsence:
			if !o.Saved() || len(o.Head.Absent) == 0 {
				return errors.New("the agents did not seal a right dispatch with regions absent")
			}
		case ChangedOutputs:
			if r.Counts[string(machine.Rejected)] == 0 {
				return errors.New("no auditor was shown the changed outputs")
			}
		case PhantomStandIn:
			if r.Counts[string(machine.Declined)] == 0 {
				return errors.New("no auditor was shown the phantom power")
			}
		}
		return nil
	})
}

func TestReplicasThatWithholdAuditRepliesMakeNoAuditorLate(t *testing.T) {
	longtest.Medium(t)
	withhold := treachery("withheld audit replies", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if _, ok := p.Message.(*dispatch.AuditReply); ok && p.From == t.party {
				return nil
			}
			return []packet{p}
		}
	})
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			s := punctual(
				Fault{At: Moment{Interval: 2}, Whom: Leader, What: withhold},
				Fault{At: Moment{Interval: 2}, Whom: Next(1), What: withhold}, // if the pool can afford a second liar
				Fault{At: Moment{Interval: 2}, Whom: Agents(1, 2), What: Crash(Killed, KeptDisk)})
			s.Regions, s.Replicas = 13, replicas
			play(t, s, onlyAbsent(2, 1, 2), savedWithin(8*time.Second))
		})
	}
}

// With nearly a third absent, each agent audits many. A slow one has no time to ask for them in turn.
func TestSlowAgentAuditsManyAbsentRegionsInOneRoundTrip(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	absent := []int{1, 4, 7, 10, 13, 16, 19, 22, 25, 28, 31, 34, 37}
	s := audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Agents(absent...), What: Crash(Killed, KeptDisk)},
		Fault{At: Moment{Interval: 2, Message: "Final"}, Whom: Agents(0), What: Slow(Outbound, time.Second)})
	s.Regions, s.Data = 43, meshed(43)
	t.Log(play(t, s, onlyAbsent(2, absent...), savedWithin(8*time.Second)).Intervals[2].Took())
}

// Over these seeds the junta's victim is absent, or present with an absent neighbour, or neither.
func TestAllReplicasTogetherCannotShiftAPayment(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, 7, func(seed uint64) Scenario {
		s := Calm(seed)
		s.Regions, s.Intervals, s.Data = 7, 2, meshed(7)
		s.Faults = []Fault{{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(ShiftedPayment)}}
		return s
	}, func(_ Scenario, r *Result) error {
		if r.Counts[string(machine.Declined)] == 0 {
			return errors.New("no agent was shown the shifted payment")
		}
		return nil
	})
}
