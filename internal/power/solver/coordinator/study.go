package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Study does ahead of time what a new network would cost the next solves or checks. It changes only caches. It
// reports false if the inputs answer no round yet whose flows are worth screening, so that there is more to do later.
func (s *Solver) Study(in []model.Input) (done bool) { return s.StudyFlows(in, answered(in)) }

// StudyFlows is Study for the flows of an update, which may be nil. A leader screens its own update as it solves,
// and so has little left to work out when the answers come. This gives a witness the same start.
func (s *Solver) StudyFlows(in []model.Input, u *model.Update) (done bool) {
	_, done = s.study(in, func(*market.Problem) *model.Update { return u })
	return done
}

// StudyHeld is Study for inputs that are all stand-ins, at the flows that their injections cause.
// It returns a preview of the first brief for each region at some indices, or none.
func (s *Solver) StudyHeld(in []model.Input, readers []int) []*contingency.Brief {
	flow, _ := s.study(in, heldFlows)
	if flow == nil || len(readers) == 0 {
		return nil
	}
	return flow.FirstPreviews(readers)
}

// heldFlows returns an update that has just the angles. Whatever an island's injections leave over goes to its first bus.
func heldFlows(m *market.Problem) *model.Update {
	if m.Factorise() != nil {
		return nil
	}
	angles, u := slices.Clone(m.ShiftMW), &model.Update{Slices: make([]model.Slice, len(m.In))}
	for i, x := range m.In {
		u.Slices[i].Angles = angles[m.Start[i]:m.Start[i+1]]
		dense.AddScaled(u.Slices[i].Angles, 1, x.StandIn.InjectionsMW)
	}
	m.Factor.Solve(angles, nil)
	return u
}

// study returns the flow that it has screened, or nil.
func (s *Solver) study(in []model.Input, flows func(*market.Problem) *model.Update) (_ *contingency.Flow, done bool) {
	s.allow(s.TimeLeft)
	m, err := s.market(in)
	if err != nil || !s.screens(in) {
		return nil, true
	}
	s.factorBoth(m)
	if resonance(m) != nil {
		return nil, true
	}
	views, err := s.survey(m)
	if err != nil {
		return nil, true
	}
	u := flows(m)
	fits := func(slice model.Slice, e *model.Equivalent) bool { return len(slice.Angles) == len(e.Buses) }
	if u == nil || mostlyWild(views) || !slices.EqualFunc(u.Slices, m.Equivalents, fits) {
		return nil, false
	}
	flow := s.flowAt(u, views)
	flow.Screen()
	return flow, true
}

// factorBoth factors a new network and its skeleton side by side. Each remembers a failure for whoever needs it next.
func (s *Solver) factorBoth(m *market.Problem) {
	if m.Factor == nil && s.atlas != nil && s.screens(m.In) {
		dense.Together(m.PassNs(),
			func() { _, _ = m.Factorise(), resonates(m.Network, m.Meter) },
			func() { _, _ = s.atlas.Skeleton(model.ForScreening(m.Equivalents)) })
	}
}
