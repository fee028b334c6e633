package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file screens the answers to a round that may be the last, for pairs that the round did not have.

// Secure is the leader's last check of the answers to a round in which every region has converged. If it
// fails, a pair is over that the round did not have, or the round is a close call, and the rounds must go on.
func (s *Solver) Secure(answers []model.Input) error { return s.secure(answers, 1, avoidedCallMW) }

// CheckSecure is a witness's check of the same. It passes whenever the leader's did, on any processor.
func (s *Solver) CheckSecure(answers []model.Input) error { return s.secure(answers, 2, refusedCallMW) }

// BeginSecure is Secure in two parts. The rest may run beside Audit.
func (s *Solver) BeginSecure(answers []model.Input) (rest func() error, err error) {
	return s.beginSecure(answers, 1, avoidedCallMW)
}

func (s *Solver) secure(in []model.Input, multiple, callMW float64) error {
	rest, err := s.beginSecure(in, multiple, callMW)
	if err != nil {
		return err
	}
	return rest()
}

func (s *Solver) beginSecure(in []model.Input, multiple, callMW float64) (rest func() error, err error) {
	s.suspects = nil
	m, err := s.market(in)
	if err != nil {
		return nil, err
	}
	u := closedOn(m)
	if u == nil {
		return nil, errors.New("the regions have not all converged on one round")
	}
	if u.Slices[0].Disclose { // a central solve finds its own pairs, and decides its own close calls
		return func() error { return nil }, nil
	}
	if s.callsForCuts(m, u) {
		return nil, errors.New("a stand-in may have to give way, which only a central solve can say")
	}
	screened, err := s.checkMissed(m, u, multiple)
	if err != nil {
		return nil, err
	}
	pairs := s.closePairs(m, screened, callMW)
	return func() error {
		if s.closeCall(m, u, pairs, callMW) {
			return errors.New("two limits fill so nearly together that only a central solve can say which has the price")
		}
		return nil
	}, nil
}

// checkMissed sees that no pair is over by a multiple of what is allowed to one that the round did not have.
// It also returns all that it has found at the update's own flows.
func (s *Solver) checkMissed(m *market.Problem, u *model.Update, multiple float64) (screened []contingency.Finding, err error) {
	if !s.Contingencies.On() {
		return nil, nil
	}
	views, err := s.survey(m)
	if err != nil {
		return nil, err
	}
	screened = s.flowAt(u, views).Screen()
	for _, found := range s.missedAmong(screened, u, views) {
		if found.BreachMW > multiple*contingency.MissedMW {
			s.suspects = append(s.suspects, suspect{Name: found.Name, off: found.BreachMW})
			err = fmt.Errorf("branch %d is %.3g MW over its emergency rating after %s", found.Line, found.BreachMW, grid.DescribeOutage(found.Outage))
		}
	}
	return screened, err
}

// flowAt is the flow at an update's angles, with the local flows of some views.
func (s *Solver) flowAt(u *model.Update, views []contingency.View) *contingency.Flow {
	return examine.FlowAt(&s.screener, u, views)
}

// answered returns the update of the newest round that any input answers, if the caller has given it.
func answered(in []model.Input) (u *model.Update) {
	round := uint64(0)
	for _, x := range in {
		if x.Answered != nil && x.Round >= round {
			u, round = x.Answered, x.Round
		}
	}
	return u
}

// closedOn returns the update that all the regions present have converged on, if it may be the last and the
// absent are those that it left out. Only then do their notes and its angles describe one dispatch.
func closedOn(m *market.Problem) *model.Update {
	u := answered(m.In)
	if u == nil || len(u.Slices) != len(m.In) {
		return nil
	}
	for i, x := range m.In {
		if len(u.Slices[i].Angles) != len(m.Equivalents[i].Buses) || x.Report == nil && len(u.Slices[i].TakenMW) > 0 ||
			x.Report != nil && (x.Answered != u || !x.Report.Converged() || !x.Report.Closing) {
			return nil
		}
	}
	return u
}

// missed screens the answers to a round that may be the last. It returns the pairs that are over, though that
// round's market did not have them. What it finds does not depend on the pairs that this replica holds.
func (s *Solver) missed(m *market.Problem, views []contingency.View) (missed []contingency.Finding) {
	u := closedOn(m)
	if u == nil {
		return nil
	}
	return s.missedAmong(s.flowAt(u, views).Screen(), u, views)
}

// missedAmong is missed, given what the screening of that round's update has found.
func (s *Solver) missedAmong(screened []contingency.Finding, u *model.Update, views []contingency.View) (missed []contingency.Finding) {
	for _, found := range slices.Concat(screened, s.publishedBreaches(u, views)) {
		at, listed := slices.BinarySearchFunc(u.Pairs, found.Name, contingency.Pair.Compare)
		s.screener.Hold(found.Name, false)
		if found.BreachMW > contingency.MissedMW/2 && !(listed && u.Pairs[at].Metered) {
			missed = append(missed, found)
		}
	}
	return missed
}

// publishedBreaches screens the flows after an update's take-back, which minds only the pairs that the round has.
// No price depends on those flows, so a pair may be over by publishedMissedMW there. Each breach is scaled so
// that this much counts as MissedMW.
func (s *Solver) publishedBreaches(u *model.Update, views []contingency.View) (over []contingency.Finding) {
	const publishedMissedMW = 1e-5
	if u.Slices[0].Back == nil {
		return nil
	}
	var all model.Pricing
	angles, localMW := make([]sparse.Vector, len(views)), make([][]float64, len(views))
	for i, v := range views {
		angles[i], localMW[i] = model.SumOf(u.Slices[i].WideAngles(), u.Slices[i].Back.WideAngles()), dense.Copy(v.LocalMW)
		dense.AddScaled(localMW[i][:len(v.BackMW)], 1, v.BackMW)
		for _, sum := range u.Slices[i].Sums {
			all.Sums = append(all.Sums, sum.Published())
		}
	}
	flow := s.screener.Flow(angles, localMW, all.Give(u.Slices[0].RelaxationMW))
	flow.Published = true
	for _, found := range flow.Screen() {
		if found.BreachMW > 0 {
			found.BreachMW *= contingency.MissedMW / publishedMissedMW
			over = append(over, found)
		}
	}
	return over
}

// breaks reports whether a leader must go on for one of some missed pairs. A witness gives
// the leader the benefit of a factor of two, either way.
func breaks(missed []contingency.Finding) bool {
	return slices.ContainsFunc(missed, func(f contingency.Finding) bool { return f.BreachMW > contingency.MissedMW })
}

// worstOf names the worst of each line's missed pairs, if that is over by more than so much.
func worstOf(missed []contingency.Finding, overMW float64) (names []contingency.Name) {
	for i, found := range missed {
		if isWorst := i == 0 || missed[i-1].Line != found.Line; isWorst && found.BreachMW > overMW {
			names = append(names, found.Name)
		}
	}
	return names
}
