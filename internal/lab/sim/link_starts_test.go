package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Only region 3 gives the link a ramp rate, and the first dispatch has the link out.
func TestALinkRampsFromZeroOnceItsUndispatchedEndAnswers(t *testing.T) {
	t.Parallel()
	s := withLinks(3, Fault{At: Moment{Interval: 1, Message: "Report"}, Whom: Agents(2), What: Crash(Killed, KeptDisk)})
	unramped := s.Data
	s.Intervals = 1
	s.Data = func(interval uint64) []*grid.Region {
		regions := unramped(interval)
		regions[2].Links[0].Ramp = 2
		return regions
	}
	r := play(t, s, onlyAbsent(1, 2), onlyAbsent(2))
	if mw := r.Intervals[2].Outcome.Parts[2].Listing.HVDC[0].MW; mw != 10 {
		t.Errorf("a link that may gain 10 MW went from 0 to %v", mw)
	}
}

// Regions 1 and 3 hand a link that gains 5 MW an interval to regions 2 and 4.
func TestALinkKeepsItsRampWindowUnderNewOwners(t *testing.T) {
	t.Parallel()
	s := Calm(1)
	s.Regions, s.Settings.Market, s.Settings.DeadlineMs, s.Settings.PeriodMs = 4, grid.DefaultMarket(), 20_000, 20_000
	s.Data = func(interval uint64) []*grid.Region {
		regions, first := meshed(4)(interval), min(interval/4, 1)
		from, to := regions[first], regions[first+2]
		l := grid.CaseLink{ID: 1, From: from.ID, To: to.ID, InService: interval > 1, MaxMW: 40, C1: -50}.Between(from.ID, to.ID)
		l.Ramp = 1
		from.Links, to.Links = []grid.Link{l}, []grid.Link{l}
		return regions
	}
	p := handPool{newWorld(traced(s)), t}
	p.unjudged = true
	for _, n := range p.nodes {
		p.start(n)
	}
	p.reach(1, p.nodes...)
	sale := &pool.Amendment{Reason: "a sale", FirstInterval: 4}
	for _, n := range p.agents {
		sale.Enrol = append(sale.Enrol, p.enrolment(n, 4))
	}
	p.amend(sale)
	p.reach(4, p.nodes...)
	if mw := p.outcomeAt(p.replicas[1], 4).Parts[1].Listing.HVDC.SizeMW(); math.Abs(mw-15) > 1e-6 {
		t.Errorf("a link that may gain 5 MW went from 10 to %v", mw)
	}
}
