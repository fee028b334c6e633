package coordinator

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/wire"
)

// Check judges whether an update, which may be hostile, follows from the
// inputs. Its verdict does not depend on what the solver has seen before, and
// whether it is Contradicts does not depend on Overdue or Contingencies either.
func (s *Solver) Check(in []model.Input, u *model.Update) check.Verdict {
	s.suspects = nil
	s.allow(s.TimeLeft)
	m, err := s.market(model.CutInputs(in, u))
	if err != nil {
		return examine.WithoutMarket(err).Verdict
	}
	found := examine.Update(m, u)
	switch {
	case found.Verdict == check.Contradicts:
		return check.Contradicts
	case resonates(s.network, s.gauge()):
		return check.Doubtful
	case found.Point != nil: // even a doubtful round may hold a pair that can be proven false
		return s.checkRound(m, found, u)
	case found.Verdict == check.Doubtful:
		return check.Doubtful
	case m.Disclosed():
		return s.checkSchedule(in, m, u)
	}
	return s.checkRequest(m)
}

// checkRound judges an ordinary round, whose examination has found no lie.
func (s *Solver) checkRound(m *market.Problem, found examine.Finding, u *model.Update) check.Verdict {
	var views []contingency.View
	var unvouched error
	if s.screens(m.In) {
		views, unvouched = s.survey(m)
	}
	if unvouched != nil {
		return check.Doubtful
	}
	var exact bool
	dense.Together(m.PassNs(),
		func() { exact = found.Verdict == check.Follows && s.isExact(m, found.Point, u) },
		func() { unvouched = s.vouch(m, u, views) })
	if !exact || unvouched != nil {
		return check.Doubtful
	}
	s.remember(m, found.Point)
	return check.Follows
}

// isExact holds an ordinary round, which solves its market at a point, to the last digits.
func (s *Solver) isExact(m *market.Problem, p *market.Point, u *model.Update) bool {
	if !(check.Drift(m, p) <= check.FollowsExcess) {
		return false
	}
	var inexact, chosen bool
	dense.Together(m.PassNs(),
		func() { chosen = s.choosesItsTakeBack(m, p, u) },
		func() {
			inexact = !check.IslandsSummed(m, u) || check.ExactBorders(m, u, check.FollowsTolerance) != nil
		})
	return !inexact && !chosen
}

// checkSchedule judges a central solve that meets the optimality conditions.
// Those leave equal offers open, so a witness also makes the solve itself. That
// starts from nothing but the disclosures. Another release may round it differently, so a difference is no proof.
// A witness that cannot finish that solve does not countersign, since a leader could otherwise wait until none can.
// m is the market of the inputs as the update cuts them.
func (s *Solver) checkSchedule(in []model.Input, m *market.Problem, u *model.Update) check.Verdict {
	m.Meter.Add(disclosedBuses(m), market.CopiedBusNs) // for the copies on which it was examined
	own, err := s.solveCentrally(withInputs(m, in))
	if err != nil || !sameSolve(own, u) {
		return check.Doubtful
	}
	// Its own solve has passed these checks, with less tolerance. They survey every region again, so only other bits need them.
	if s.Contingencies.On() && !bytes.Equal(wire.Encode(own), wire.Encode(u)) && secureSchedule(m, s.Contingencies, u) != nil {
		return check.Doubtful
	}
	return check.Follows
}

// sameSolve compares all of two valid central solves. Whatever rounding cannot move must be the same to the bit,
// since the regions repeat it in their answers, and the dispatch publishes some of it.
func sameSolve(a, b *model.Update) bool {
	ourNames, ours := splitFigures(a)
	theirNames, theirs := splitFigures(b)
	return bytes.Equal(ourNames, theirNames) && slices.EqualFunc(ours, theirs, samePrice) &&
		slices.EqualFunc(a.Slices, b.Slices, sameSchedule) && sameTakeBack(a, b, centralBackShare) &&
		apartMW(a, b) <= mostApartMW
}

// mostApartMW bounds the differences in all the outputs of two central solves together, and in their take-backs. Units ramp
// from those, so a leader that could move 5 W could choose the next price. It leaves room for a release that takes another path to the optimum.
const mostApartMW = 2e-8

func apartMW(a, b *model.Update) (mw float64) {
	for i, s := range a.Slices {
		mw += model.DistanceMW(s.BackMW, b.Slices[i].BackMW)
		for k, l := range s.HVDC {
			other := &b.Slices[i].HVDC[k]
			mw += model.DistanceMW(l.TakenMW, other.TakenMW) + model.DistanceMW(l.BackMW, other.BackMW)
		}
		if s.Schedule != nil {
			mw += model.DistanceMW(s.Schedule.OutputMW, b.Slices[i].Schedule.OutputMW)
		}
	}
	return mw
}

// splitFigures encodes a central solve without the figures that sameSchedule and optimal hold it to, and returns its sums'
// shadow prices apart. So a field that is added to a slice is compared exactly, unless it is named here.
func splitFigures(u *model.Update) (names []byte, shadows []float64) {
	bare := *u
	bare.Slices = slices.Clone(u.Slices)
	for i := range bare.Slices {
		s := &bare.Slices[i]
		s.Prices, s.Angles, s.FinePrices, s.FineAngles, s.TieShadows, s.LineShadows, s.Schedule = nil, nil, nil, nil, nil, nil, nil
		s.Back, s.BackMW, s.HVDC = nil, nil, slices.Clone(s.HVDC)
		s.Tallies, s.Losses = withoutAwards(s.Tallies), nil // the outputs and the prices leave the losses no choice
		for k := range s.HVDC {
			s.HVDC[k].TakenMW, s.HVDC[k].BackMW = nil, nil
		}
		s.Curtail, s.Sums, s.Meters, s.Islands = make([]float64, len(s.Curtail)), slices.Clone(s.Sums), slices.Clone(s.Meters), slices.Clone(s.Islands)
		for k := range s.Sums {
			shadows = append(shadows, s.Sums[k].Shadow)
			s.Sums[k].Shadow, s.Sums[k].OverMW, s.Sums[k].Back = 0, 0, nil
		}
		for k := range s.Meters {
			s.Meters[k].FlowMW = 0
		}
		for k := range s.Islands {
			s.Islands[k].SurplusMW, s.Islands[k].BoundMW = 0, 0
		}
	}
	return wire.Encode(&bare), shadows
}

func samePrice(x, y float64) bool { return dense.Within(1e-3+1e-9*math.Abs(x), x-y) }

// sameSchedule compares the prices in two valid slices of a central solve, to a tenth of a cent. The shadow
// prices count too, since the prices inside a region follow from those.
func sameSchedule(a, b model.Slice) bool {
	if !slices.EqualFunc(slices.Concat(a.Prices, a.TieShadows, a.LineShadows), slices.Concat(b.Prices, b.TieShadows, b.LineShadows), samePrice) {
		return false
	}
	if a.Schedule == nil {
		return true
	}
	ours, theirs := model.Boundary{Binding: a.Schedule.Binding}, model.Boundary{Binding: b.Schedule.Binding}
	differs := func(c model.Constraint) bool { return !samePrice(ours.Shadow(c.Branch), theirs.Shadow(c.Branch)) }
	return !slices.ContainsFunc(slices.Concat(ours.Binding, theirs.Binding), differs) && len(a.Schedule.FlowsMW) == len(b.Schedule.FlowsMW)
}

// CheckUnfit reports whether the witness's own central solve also fails, and
// points at that region. It takes as long as the leader's did.
func (s *Solver) CheckUnfit(in []model.Input, region int) bool {
	_, err := (&Solver{TimeLeft: s.TimeLeft, Penalties: s.Penalties, Contingencies: s.Contingencies}).Solve(in)
	unfit, ok := errors.AsType[*Unfit](err)
	return ok && unfit.Region == region
}
