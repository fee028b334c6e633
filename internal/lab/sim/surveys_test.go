package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The skeleton of these ten regions is large for a pool of five replicas. Each agent is sent it once, and by each replica
// in turn. After that, only one that has lost its disk is, and before the next interval opens.
func TestALargeSkeletonIsSharedOutAndSentOnlyOnce(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	after := Moment{Interval: 1, Message: "Decision", Delay: time.Second}
	s := audited(5, 2,
		Fault{At: after, Whom: Leader, For: time.Second, What: Crash(Killed, KeptDisk)},
		Fault{At: after, Whom: Agents(2), For: time.Second, What: Crash(Killed, KeptDisk)},
		Fault{At: after, Whom: Agents(3), For: time.Second, What: Crash(Killed, EmptyDisk)})
	s.Regions, s.Settings.Market, s.Data = 10, grid.Market{Contingencies: grid.Contingencies{All: true}}, ringOfStars(10, 16)
	s.Settings.PeriodMs = 60_000
	s.Bandwidth = Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 10 * limits.SlowestLinkBytesPerS}
	saved, open := false, false
	s.Events = func(_ pool.Party, e machine.Event) {
		saved = saved || e.Kind == machine.Saved
		open = open || saved && e.Kind == machine.Opened
	}
	sent, again := map[pool.Party]int{}, map[pool.Party]int{}
	s.Tap = func(from, to pool.Party, frame []byte) {
		switch m, _ := message.Decode(frame, from.Role, to.Role); m := m.(type) {
		case *message.Survey:
			if !saved {
				sent[from]++
			} else if again[to]++; open {
				t.Errorf("%v is sent the skeleton in the second interval", to)
			}
		case *signed.Update:
			if len(m.Survey) > 0 {
				t.Errorf("an update brings %v the skeleton, in %d bytes", to, len(frame))
			}
		}
	}
	play(t, s, allSaved, namesNobody)
	for replica := 1; replica <= 5; replica++ {
		if n := sent[pool.Replica(replica)]; n != 2 {
			t.Errorf("replica %d has sent %d skeletons", replica, n)
		}
	}
	if len(again) != 1 || again[pool.Agent(4)] != 1 {
		t.Errorf("the skeleton is sent again to %v", again)
	}
}

// One replica's line would take 9 s for these forty skeletons, which is more than any agent may be late by.
func TestNoAgentIsLeftOutForTheTimeThatTheReplicasLinesNeedForTheSkeleton(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	sending := Moment{Interval: 1, Message: "Survey", Delay: 100 * time.Millisecond}
	for _, faults := range [][]Fault{nil, {{At: sending, Whom: Sender, For: time.Minute, What: gone}}} {
		s := audited(3, 1, faults...)
		s.Regions, s.Settings.Market, s.Data = 40, grid.Market{Contingencies: grid.Contingencies{All: true}}, ringOfStars(40, 20)
		s.TiesOpen = true // so that nothing can be forecast
		s.Bandwidth = Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 3 * limits.SlowestLinkBytesPerS}
		first := play(t, s, allSaved, onlyAbsent(1)).Intervals[1]
		t.Logf("%v, %d turns, %d bytes", first.Took(), first.Turns, first.Bytes)
	}
}

var surveyWithholder = treachery("withholds one survey", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		if _, survey := p.Message.(*message.Survey); survey && p.To.ID == t.party.ID {
			return nil
		}
		return []packet{p}
	}
})

// The rounds do not wait for one agent. Its skeleton then comes from another replica, and takes longer than the patience.
func TestAReplicaCannotHaveARegionLeftOutByWithholdingItsSkeleton(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	for _, liar := range []int{1, 2} { // the leader, and a witness
		s := audited(3, 1, Fault{At: Moment{Interval: 1, Message: "Report"}, Whom: Replicas(liar), What: surveyWithholder})
		s.Regions, s.Settings.Market, s.Data = 10, grid.Market{Contingencies: grid.Contingencies{All: true}}, ringOfStars(10, 50)
		s.Settings.PatienceMs = 2000
		s.TiesOpen = true // so that nothing can be forecast
		s.Bandwidth = Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
		t.Log(play(t, s, allSaved, onlyAbsent(1)).Intervals[1].Took())
	}
}

// One copy of this skeleton crosses the line well within the time for it. The other two replicas' copies, side by side, would not.
// At the usual deadline that takes about 1 MB, which is costly to simulate.
func TestAReplicaCannotHaveARegionLeftOutByWithholdingAVeryLargeSkeleton(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	needsBids(t)
	s := audited(3, 1, Fault{At: Moment{Interval: 1, Message: "Report"}, Whom: Replicas(2), What: surveyWithholder})
	s.Regions, s.Settings.Market, s.Data = 10, grid.Market{Contingencies: grid.Contingencies{All: true}}, ringOfStars(10, 90)
	s.TiesOpen = true // so that nothing can be forecast
	s.Bandwidth = Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
	s.Settings.DeadlineMs = 20_000
	play(t, s, allSaved)
}
