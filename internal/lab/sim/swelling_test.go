package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

var lopsidedMarket = sync.OnceValue(func() *workload.Workload {
	w := must(synth.Generate(synth.Options{Seed: 2, Regions: 7, Buses: 2100, Market: true}))
	w.Market.Contingencies = grid.Contingencies{}
	return w
})

// phantomLoad is an agent that claims 100,000 MW more than it needs, and never converges before it must.
var phantomLoad = treachery("claims a phantom load", pool.AgentRole, func(t traitor) plot {
	return attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if v := &rep.Values; v.Disclosure == nil {
			if v.BaseMW[0] -= 1e5; v.Residuals != nil {
				rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
			}
		}
	}).Intercept
})

// Prices jump, and the large region wants to bid every offer and every bus's load. Sent at once
// and repeated in each round, that would be megabytes.
func TestAgentCannotSwellAnothersReportUntilItIsLate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, market := range []bool{false, true} {
		for _, mbitS := range []int{1, 10} {
			t.Run(fmt.Sprintf("market %v, %d Mbit", market, mbitS), func(t *testing.T) {
				t.Parallel()
				s := withLargeRegion(3, 2, from2(5, phantomLoad))
				if s.Bandwidth.Agent *= mbitS; market {
					w := lopsidedMarket()
					s.Settings.Market, s.Data = w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
				}
				it := play(t, s).Intervals[2]
				if !it.Outcome.Saved() || slices.ContainsFunc(it.Outcome.Head.Absent, func(region int) bool { return region != 6 }) {
					t.Errorf("the outcome is %+v", it.Outcome.Head)
				}
				t.Logf("%d rounds in %v", it.Rounds, it.Took())
			})
		}
	}
}

// A replica that has restarted lacks the reports that the large region's answers add to. Only bids are abridged.
func TestAbridgedReportsOutliveTheReplicasThatCouldRestoreThem(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	restart := Fault{At: Moment{Interval: 2, Message: "Update", Skip: 30}, Whom: Replicas(1, 2, 3), For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)}
	s, abridged := withTangledRegion(3, 2, from2(5, phantomLoad), restart), 0
	s.Tap = func(from, _ pool.Party, frame []byte) {
		m, _ := message.Decode(frame, from.Role, pool.ReplicaRole)
		if rep, ok := m.(*signed.Report); ok && rep.Abridged() {
			abridged++
		}
	}
	if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || !it.Outcome.Head.Covers(largeRegion.ID) || abridged == 0 && !*plainFlag {
		t.Errorf("after %d abridged reports, the outcome is %+v", abridged, it.Outcome.Head)
	}
}

// The stand-in takes longer on the line than an agent usually waits before it asks another replica. Three copies
// at once would take three times as long, and the interval would be refused.
func TestAnAuditorOnAThinLineAsksForALargeStandInOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := lopsidedMarket()
	type audit struct {
		auditor pool.Party
		final   pool.Hash
	}
	s, copies := withLargeRegion(3, 2, from2(0, gone)), map[audit]int{}
	s.Settings.Market, s.Data = w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
	s.Tap = func(from, to pool.Party, frame []byte) {
		if message.PeekName(frame) == "AuditReply" {
			a := audit{auditor: to}
			if *plainFlag { // each dispatch is audited afresh, and ADMM rounds take so long that a second leader makes one
				a.final = must(message.Decode(frame, from.Role, to.Role)).(*dispatch.AuditReply).Final
			}
			copies[a]++
		}
	}
	if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || len(copies) == 0 || slices.Max(slices.Collect(maps.Values(copies))) > 1 {
		t.Errorf("after %v, the agents have been sent %v copies", it.Took(), copies)
	}
}

func TestAgentsOnThinLinesNeedNotBeToldTheirRate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for culprit, harm := range map[int]Harm{0: gone, 5: phantomLoad} {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			w, s := lopsidedMarket(), withLargeRegion(3, 2, from2(culprit, harm))
			s.Settings.Market, s.Data = w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
			s.Bandwidth.Untold = true
			if it := play(t, s).Intervals[2]; !it.Outcome.Saved() || slices.ContainsFunc(it.Outcome.Head.Absent, func(region int) bool { return region != culprit+1 }) {
				t.Errorf("after %v, the outcome is %+v", it.Took(), it.Outcome.Head)
			}
		})
	}
}

// withLongBriefs is withLongSheet, where the first region changes a reactance in each interval. So what its reader holds is of no use.
func withLongBriefs(replicas, circuits int, faults ...Fault) Scenario {
	s := withLongSheet(replicas, circuits, faults...)
	steady := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		data := steady(interval)
		data[0].Lines[0].MWPerRad += float64(interval) / 1000
		return data
	}
	return s
}

// withLongSheet is a pool in which the first region has all the contingencies, with 590 bytes of its sheet for each. Each could
// matter to the second region, whose tie is full, so that region's brief holds the whole sheet. Any region that large could
// bring this about for a tie of its choice.
func withLongSheet(replicas, circuits int, faults ...Fault) Scenario {
	const ports, inner, outer = 62, 1000, 2000
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	bus := func(id, region int, loadMW float64) {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: loadMW}}), region
	}
	branch := func(from, to int, mwPerRad, emergencyMW float64) int {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: 100 / mwPerRad, EmergencyMW: emergencyMW})
		return len(c.Branches)
	}
	for port := 1; port <= ports; port++ {
		bus(port, 1, 0)
		branch(port, outer+port%6, 100, 0)
		branch(port, inner, 10, 0)
	}
	bus(inner, 1, 0)
	s := audited(replicas, 2, faults...)
	for range circuits {
		s.Settings.Market.Contingencies.Branches = append(s.Settings.Market.Contingencies.Branches, branch(inner, 1, 1, 0))
	}
	for i := range 6 {
		bus(outer+i, 2+i, 50)
		c.Gens = append(c.Gens, grid.Gen{ID: 1 + i, Bus: outer + i, InService: true, MaxMW: 150, C1: float64(10 + 5*i), C2: 0.05})
		branch(outer+i, outer+(i+1)%6, 1000, float64(1+1000*i))
	}
	s.Data = func(uint64) []*grid.Region { return c.Split(regionOf) }
	s.Bandwidth = Bandwidth{Agent: 100 * limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
	return s
}

func TestALongBriefDoesNotMakeAnAgentOnAThinLineLate(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s, longest := withLongBriefs(replicas, 1200, from2(1, Throttle(limits.SlowestLinkBytesPerS))), 0
		s.Tap = func(_, to pool.Party, frame []byte) {
			if to == pool.Agent(2) && message.PeekName(frame) == "Final" {
				longest = max(longest, len(frame))
			}
		}
		if it := play(t, s, allSaved, savedWithin(8*time.Second)).Intervals[2]; limits.TransferTime(longest) <= limits.PatienceOf(s.Settings) {
			t.Errorf("a brief of %d bytes is too short for this test, and the interval took %v", longest, it.Took())
		}
	})
}

// The witnesses wait for the leader's copy, and the agent must not pay for that wait.
func TestALeaderThatWithholdsALongBriefCannotMakeAnAgentLate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	withholds := treachery("withholds a brief", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if p.From == t.party && p.To == pool.Agent(2) && message.Name(p.Message) == "Final" {
				return nil
			}
			return []packet{p}
		}
	})
	play(t, withLongBriefs(3, 600, from2(1, Throttle(limits.SlowestLinkBytesPerS)), Fault{At: Moment{Interval: 2}, Whom: Leader, What: withholds}), allSaved)
}
