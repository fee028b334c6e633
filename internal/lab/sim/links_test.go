package sim

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withLinks has a full link from region 1, where power is cheap, to region 3, with which that has no tie. Another, which is
// marginal, is the only way from region 2 to a load of its own.
func withLinks(replicas int, faults ...Fault) Scenario {
	s := bazaar(replicas, func(interval uint64, c *grid.Case) {
		c.Gens[0].MaxMW, c.Gens[0].C1, c.Branches[0].LimitMW = 9000, 20, 100+float64(interval)
		c.Buses[5].LoadMW, c.Branches[5].InService = 50, false
		c.Links = []grid.CaseLink{
			{ID: 1, From: 1, To: 3, InService: true, MaxMW: 300, Loss0MW: 1, Loss1: 0.02, C1: 1},
			{ID: 2, From: 2, To: 6, InService: true, MinMW: -80, MaxMW: 80, Loss0MW: 2},
		}
	})
	s.Intervals, s.Faults = 3, faults
	return s
}

func TestLinksAreDispatchedAndHeldWithEitherEnd(t *testing.T) {
	longtest.Medium(t)
	for _, index := range []int{0, 1, 2} {
		r := play(t, withLinks(3, Fault{At: Moment{Interval: 2}, Whom: Agents(index), For: time.Minute, What: Crash(Killed, KeptDisk)}))
		for interval := uint64(1); interval <= 3; interval++ {
			parts := r.Intervals[interval].Outcome.Parts
			if full, marginal := parts[2].Listing.HVDC[0].MW, parts[1].Listing.HVDC[0].MW; full != 300 || math.Abs(marginal-52) > 1e-9 {
				t.Errorf("in interval %d the links carry %v and %v MW", interval, full, marginal)
			}
		}
		if r.Intervals[2].Outcome.Head.Covers(index + 1) {
			t.Errorf("region %d was not absent", index+1)
		}
	}
}

func TestLeaderThatAltersALinkIsNamed(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range Misrouters {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withLinks(3, Fault{At: Moment{Interval: 2}, Whom: Leader, What: harm}), allSaved, namesTheLiars)
		})
	}
}

func TestAgentThatMisstatesALinkIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range LinkCheats {
		t.Run(harm.name, func(t *testing.T) {
			play(t, withLinks(3, Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: harm}), onlyAbsent(2, 0))
		})
	}
}

func TestAllReplicasTogetherCannotAlterALink(t *testing.T) {
	longtest.Medium(t)
	for _, scheme := range []Scheme{DeratedLinks, TrippedLinks, TolledLinks, FreedLinks, UnlistedLinks, ShiftedLinkPayments} {
		s := withLinks(3, Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(scheme)})
		if play(t, s).Counts[string(machine.Declined)] == 0 {
			t.Errorf("no agent was shown the dispatch with the %s", scheme)
		}
	}
}

// Otherwise the schemes that call regions absent would prove nothing.
func TestAllReplicasTogetherCanHoldALinkAsItWas(t *testing.T) {
	s := withLinks(3, Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(FalseAbsence)})
	if r := play(t, s); r.Counts[juntaSealed] == 0 {
		t.Error("the agents did not seal a dispatch that is right")
	}
}

func TestALinkIsAddedByAnAmendmentOfBothEndsWhileOneIsAway(t *testing.T) {
	longtest.Medium(t)
	s := Calm(1)
	s.Regions, s.Settings.DeadlineMs, s.Settings.PeriodMs = 4, 20_000, 20_000
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(4)(interval)
		if from, to := regions[0], regions[2]; interval >= 4 {
			l := grid.CaseLink{ID: 1, From: from.Buses[0].ID, To: to.Buses[0].ID, InService: true, MinMW: 1, MaxMW: 1}
			from.Links, to.Links = []grid.Link{l.Between(1, 3)}, []grid.Link{l.Between(1, 3)}
		}
		return regions
	}
	p := handPool{newWorld(traced(s)), t}
	p.unjudged = true
	for _, n := range p.nodes {
		p.start(n)
	}
	p.reach(1, p.nodes...)
	p.amend(&pool.Amendment{Reason: "a new link", FirstInterval: 4, Enrol: []*pool.Member{p.enrolment(p.agents[0], 4), p.enrolment(p.agents[2], 4)}})
	p.reach(2, p.nodes...)
	p.stop(p.agents[2], true)
	p.reach(4, p.agents[0])
	p.start(p.agents[2])
	p.reach(6, p.nodes...)
	for interval, inService := range map[uint64]bool{4: false, 6: true} {
		o := p.outcomeAt(p.replicas[1], interval)
		if !o.Saved() || len(o.Parts[0].Listing.HVDC) != 1 || o.Parts[0].Listing.HVDC[0].InService != inService {
			t.Errorf("in interval %d, the link should be in service: %v", interval, inService)
		}
	}
}

// Region 3 is away from interval 3 to 5, and its stand-in has the link as it was.
func TestALinkIsChangedOrRemovedByAnAmendmentWhileOneEndIsAway(t *testing.T) {
	longtest.Medium(t)
	for _, removed := range []bool{false, true} {
		s := Calm(1)
		s.Regions, s.Settings.DeadlineMs, s.Settings.PeriodMs = 4, 20_000, 20_000
		s.Data = func(interval uint64) []*grid.Region {
			regions := meshed(4)(interval)
			if from, to := regions[0], regions[2]; interval < 4 || !removed {
				l := grid.CaseLink{ID: 1, From: from.Buses[0].ID, To: to.Buses[0].ID, InService: true, MinMW: 1, MaxMW: 1, C1: float64(min(interval/4, 1))}
				from.Links, to.Links = []grid.Link{l.Between(1, 3)}, []grid.Link{l.Between(1, 3)}
			}
			return regions
		}
		p := handPool{newWorld(traced(s)), t}
		p.unjudged = true
		for _, n := range p.nodes {
			p.start(n)
		}
		p.reach(1, p.nodes...)
		p.amend(&pool.Amendment{Reason: "another link", FirstInterval: 4, Enrol: []*pool.Member{p.enrolment(p.agents[0], 4), p.enrolment(p.agents[2], 4)}})
		p.reach(2, p.nodes...)
		p.stop(p.agents[2], true)
		p.reach(4, p.agents[0])
		p.start(p.agents[2])
		p.reach(6, p.nodes...)
		wantMW := map[uint64]float64{3: 1, 4: 1, 6: 1}
		if removed {
			wantMW[4], wantMW[6] = 0, 0
		}
		for interval, mw := range wantMW {
			o := p.outcomeAt(p.replicas[1], interval)
			if !o.Saved() || o.Parts[0].Listing.HVDC.SizeMW() != mw || o.Head.Covers(3) != (interval == 6) {
				t.Errorf("removed %v: in interval %d, the link should carry %v MW", removed, interval, mw)
			}
		}
	}
}
