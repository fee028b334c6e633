package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// withLargeSkeleton has idle time between its intervals.
func withLargeSkeleton(intervals uint64, faults ...Fault) Scenario {
	s := audited(3, intervals, faults...)
	s.Regions, s.Settings.Market, s.Data = 4, grid.Market{Contingencies: grid.Contingencies{All: true}}, ringOfStars(4, 36)
	s.Settings.PeriodMs = 60_000
	return s
}

// networkSent adds up, by interval, the bytes of topologies and skeletons that are sent while one is open.
func networkSent(s *Scenario) map[uint64]int {
	bytes, open := map[uint64]int{}, uint64(0)
	s.Events = func(party pool.Party, e machine.Event) {
		if e.Kind == machine.Opened && !party.IsReplica() {
			open = e.Interval
		} else if e.Kind == machine.Saved && e.Interval == open {
			open = 0
		}
	}
	s.Tap = func(from, to pool.Party, frame []byte) {
		switch m, _ := message.Decode(frame, from.Role, to.Role); m := m.(type) {
		case *message.Survey, *signed.Lines:
			bytes[open] += len(frame)
		case *signed.Update:
			if len(m.Survey) > 0 {
				bytes[open] += len(frame)
			}
		}
	}
	return bytes
}

// changed has each region's data changed from the second interval on.
func changed(s Scenario, change func(*grid.Region)) Scenario {
	filed := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := filed(interval)
		for i := 0; interval > 1 && i < len(regions); i++ {
			change(regions[i])
		}
		return regions
	}
	return s
}

func openALine(r *grid.Region) { r.Lines[r.ID].InService = false }

var afterTheFirst = Moment{Interval: 1, Message: "Decision", Delay: time.Second}

func expectNoNetworkSent(t *testing.T, s Scenario) {
	sent := networkSent(&s)
	play(t, s, allSaved, namesNobody)
	if sent[0] == 0 || sent[1]+sent[2] > 0 {
		t.Errorf("the network's bytes by interval are %v", sent)
	}
}

func TestWhatFollowsFromTheEnrolmentsCrossesNoLineDuringAnInterval(t *testing.T) {
	t.Parallel()
	expectNoNetworkSent(t, changed(withLargeSkeleton(2, Fault{At: afterTheFirst, Whom: Agents(1), What: Rebuild(2)}), func(r *grid.Region) {
		if r.ID == 2 {
			line := r.Lines[0]
			line.ID, line.From = 1000, r.Lines[1].To
			r.Lines = append(r.Lines, line)
		}
	}))
}

func TestAPartyThatStartsAgainGetsTheNetworkBeforeTheOpening(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, f := range []Fault{
		{Whom: Replicas(1, 2), What: Crash(Killed, KeptDisk)},
		{Whom: Replicas(1), What: Crash(Killed, EmptyDisk)},
		{Whom: Agents(2), What: Crash(Killed, EmptyDisk)},
	} {
		f.At, f.For = afterTheFirst, time.Second
		expectNoNetworkSent(t, withLargeSkeleton(2, f))
	}
}

// Solves take no time here, so most surveys are sent twice: once more with the update.
func TestASwitchingInEveryRegionCostsAFractionOfTheSkeleton(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := changed(withLargeSkeleton(2), openALine)
	sent := networkSent(&s)
	play(t, s, allSaved, namesNobody)
	if sent[2] == 0 || 2*sent[2] > sent[0] {
		t.Errorf("the network's bytes by interval are %v", sent)
	}
}

// withFearedOutages has ties that a neighbour's outages could overload.
func withFearedOutages(faults ...Fault) Scenario {
	s := withLargeSkeleton(2, faults...)
	regions := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		all := regions(interval)
		for _, r := range all {
			for i := range r.Ties {
				r.Ties[i].EmergencyMW = 9
			}
		}
		return all
	}
	return s
}

// copiesSent has, by interval, the bytes of the largest copy of its dispatch.
func copiesSent(s *Scenario) map[uint64]int {
	bytes := map[uint64]int{}
	s.Tap = func(from, to pool.Party, frame []byte) {
		m, _ := message.Decode(frame, from.Role, to.Role)
		if f, is := m.(*message.Final); is {
			bytes[f.Head.Interval] = max(bytes[f.Head.Interval], len(frame))
		}
	}
	return bytes
}

func TestAFirstCopyIsLittleLargerThanTheNext(t *testing.T) {
	t.Parallel()
	s := withFearedOutages()
	sent := copiesSent(&s)
	play(t, s, allSaved, namesNobody)
	if 4*sent[1] > 5*sent[2] {
		t.Errorf("the largest copies by interval are %v", sent)
	}
}

func TestANewLeadersFirstCopyIsAsSmall(t *testing.T) {
	t.Parallel()
	s := withFearedOutages(Fault{At: Moment{Interval: 1, Message: "Final"}, Whom: Replicas(1), What: Crash(Killed, KeptDisk), For: 5 * time.Second})
	sent := copiesSent(&s)
	r := play(t, s, allSaved, namesNobody)
	if turn := r.Intervals[1].Outcome.Ballot.Turn; turn < 2 || 4*sent[1] > 5*sent[2] {
		t.Errorf("the first is saved in turn %d, and the largest copies by interval are %v", turn, sent)
	}
}

var falsePreviewer = treachery("previews other lines", pool.ReplicaRole, func(traitor) plot {
	return func(p packet) []packet {
		if m, is := p.Message.(*message.Forecast); is && m.Preview != nil {
			m = pooltest.Copy(m)
			for _, e := range m.Preview.Excerpts {
				e.Outages[0].Terms[0].MWPerRad++
			}
			p.Message = m
		}
		return []packet{p}
	}
})

func TestAFalseFirstPreviewOnlyHasACopySentWhole(t *testing.T) {
	t.Parallel()
	s := withFearedOutages(Fault{Whom: Replicas(2), What: falsePreviewer})
	sent := copiesSent(&s)
	play(t, s, allSaved, onlyAbsent(2))
	if 4*sent[1] <= 5*sent[2] {
		t.Errorf("the largest copies by interval are %v", sent)
	}
}

var falseProphet = treachery("forecasts a skeleton of its own", pool.ReplicaRole, func(traitor) plot {
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *message.Forecast:
			p.Message = &message.Forecast{Skeleton: pool.Hash{1}}
		case *message.Survey:
			p.Message = &message.Survey{Skeleton: pool.Hash{1}, Base: m.Base, Packed: m.Packed}
		}
		return []packet{p}
	}
})

func TestAReplicaThatLiesAboutASwitchingHasNobodyLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := withLargeSkeleton(2, Fault{At: afterTheFirst, Whom: Replicas(2), What: falseProphet})
	play(t, changed(s, openALine), allSaved, onlyAbsent(2))
}
