package solve

import (
	"cmp"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// secure screens the answers to a round in which every region has converged, and reports whether it may be the last.
func (s *session) secure() bool {
	defer s.Trace.start("secure")()
	switch {
	case s.lead == nil:
		return s.solver.Secure(s.inputs) == nil
	case s.witness != nil:
		_ = s.solver.Secure(s.inputs) // a dishonest leader learns what it can from that, and goes on
		return s.witness.CheckSecure(s.inputs) == nil
	}
	return true
}

// checkOutages has each region check its branches against every outage in the pool, as it would before signing.
func (s *session) checkOutages(final uint64, own []*model.Result, standIns []*model.StandIn, boundaries map[int]*model.Boundary) error {
	market := grid.Market{Penalties: s.solver.Penalties, Contingencies: s.solver.Contingencies}
	if !market.Contingencies.On() {
		return nil
	}
	list := make([]model.Boundary, len(own))
	for i, result := range own {
		list[i] = result.Boundary
	}
	stop := s.Trace.start("briefs")
	_, briefs, err := s.solver.Briefs(s.inputs[0].Interval, standIns, model.AbsentOf(s.inputs), list, nil)
	stop()
	if err != nil {
		return err
	}
	if s.Trace != nil && s.Trace.Witness {
		stop := s.Trace.start("audits")
		err := s.solver.Audit(standIns, model.AbsentOf(s.inputs), list, briefs, check.FollowsTolerance)
		stop()
		if err != nil {
			return err
		}
	}
	return s.eachRegionIn("seal", func(i int) error {
		memory := s.readers[i].Recall()
		briefs[i].Abridge(memory.Known)
		s.Trace.sent(i, briefs[i].AsSent())
		brief, err := send(&s.link, briefs[i].AsSent())
		if err != nil {
			return err
		}
		brief = memory.Restore(brief)
		audit, err := check.OpenBrief(s.regions[i].Patch(final), standIns[i], &list[i], boundaries, false, brief)
		if err != nil {
			return err
		}
		memory.Opened(brief)
		return cmp.Or(audit.Check(1), check.Pairs(&list[i], boundaries, market))
	})
}
