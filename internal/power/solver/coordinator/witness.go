package coordinator

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/wire"
)

// Check judges whether an update, which may be hostile, follows from the
// inputs. Its verdict does not depend on what the solver has seen before, and
// whether it is Contradicts does not depend on Overdue or Contingencies either.
func (s *Solver) Check(in []model.Input, u *model.Update) check.Verdict {
	s.suspects = nil
	s.allow(s.TimeLeft)
	switch flaw, rest := s.examine(in, u); {
	case flaw != nil:
		return check.Contradicts
	case rest == nil, resonates(s.network, s.gauge()):
		return check.Doubtful
	default:
		return rest()
	}
}

// Disprove returns what makes Check's verdict Contradicts, or nil if it is another. It is all
// that judging a proof takes, and it solves nothing.
func (s *Solver) Disprove(in []model.Input, u *model.Update) *check.Flaw {
	flaw, _ := s.examine(in, u)
	return flaw
}

// examine is the part of a check that can convict. Anyone can make anyone run it, by sending a
// proof, so it must never clear the market. Whatever takes a solve belongs in rest, which only a
// witness runs, and which tells Follows from Doubtful. rest is nil if the update cannot follow.
func (s *Solver) examine(in []model.Input, u *model.Update) (flaw *check.Flaw, rest func() check.Verdict) {
	m, err := s.market(restatedRound(in))
	switch {
	case errors.Is(err, market.ErrInputs):
		return nil, nil
	case err != nil: // an honest leader issues no update if ties do not match
		return &check.Flaw{What: err.Error()}, nil
	case !check.Fits(m, u):
		return &check.Flaw{What: "a slice does not fit its region's report"}, nil
	case m.Disclosed():
		return s.examineSchedule(m, u)
	case len(u.Slices) > 0 && u.Slices[0].Disclose:
		if !bytes.Equal(wire.Encode(u), wire.Encode(clearing.Request(m))) {
			return &check.Flaw{What: "a request for the regions' data holds more than that request"}, nil
		}
		return nil, func() check.Verdict { return s.checkRequest(m) }
	case m.AnyReport(model.Discloses):
		return &check.Flaw{What: "it clears the market on a report that has no model"}, nil
	}
	if err := contingency.ValidatePairs(u.Pairs); err != nil {
		return &check.Flaw{What: err.Error()}, nil
	}
	m.AddSums(restatedSums(in, u.Pairs, s.Penalties.ContingencyPriceCap))
	// Only screening can tell whether the answers break a pair, so a step that counts on that is no proof.
	m.Breached = len(u.Slices) > 0 && u.Slices[0].Step != m.Step()
	p, worst := check.Measure(m, u)
	if worst.Excess > check.ProvenExcess {
		return check.FlawAt(m, p, worst), nil
	}
	return nil, func() check.Verdict {
		if s.vouch(m, u) != nil || worst.Excess > check.FollowsExcess || !(check.Drift(m, p) <= check.FollowsExcess) || !check.IslandsSummed(m, u) {
			return check.Doubtful
		}
		if check.ExactBorders(m, u, check.FollowsTolerance) != nil || s.choosesItsTakeBack(m, p, u) {
			return check.Doubtful
		}
		s.remember(m, p)
		return check.Follows
	}
}

// examineSchedule judges an update that fits, when every region has disclosed.
// The optimality conditions leave equal offers open, so a witness also makes the solve itself. That
// starts from nothing but the disclosures. Processors may round it differently, so a difference is no proof.
// A witness that cannot finish that solve does not countersign, since a leader could otherwise wait until none can.
func (s *Solver) examineSchedule(m *market.Problem, u *model.Update) (flaw *check.Flaw, rest func() check.Verdict) {
	c, err := openCopies(m)
	if err != nil {
		return nil, nil
	}
	if optimal(m, c, u, check.FollowsTolerance) != nil {
		if err := optimal(m, c, u, check.ProvenTolerance); err != nil {
			return &check.Flaw{What: err.Error()}, nil
		}
		return nil, nil
	}
	return nil, func() check.Verdict {
		if s.Contingencies.On() && secureSchedule(m, s.Contingencies, u) != nil {
			return check.Doubtful
		}
		if own, err := s.solveCentrally(m); err != nil || !sameSolve(own, u) {
			return check.Doubtful
		}
		return check.Follows
	}
}

// sameSolve compares all of two valid central solves. Whatever rounding cannot move must be the same to the bit,
// since the regions repeat it in their answers, and the dispatch publishes some of it.
func sameSolve(a, b *model.Update) bool {
	ourNames, ours := splitFigures(a)
	theirNames, theirs := splitFigures(b)
	return bytes.Equal(ourNames, theirNames) && slices.EqualFunc(ours, theirs, samePrice) &&
		slices.EqualFunc(a.Slices, b.Slices, sameSchedule) && apartMW(a, b) <= mostApartMW &&
		sameTakeBack(a, b, centralBackShare)
}

// mostApartMW bounds the differences in all the outputs of two central solves together. Those of thousands of
// loads that share a shortage would otherwise add up. Half of it moves from some to others, which is $500 an hour at $5,000.
const mostApartMW = 0.2

func apartMW(a, b *model.Update) (mw float64) {
	for i, s := range a.Slices {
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
		s.Back, s.BackMW = nil, nil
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

func near(bound float64) func(x, y float64) bool {
	return func(x, y float64) bool { return dense.Within(bound+1e-9*math.Abs(x), x-y) }
}

var samePrice = near(1e-3)

// sameSchedule compares two valid slices of a central solve, to 10 kW and a tenth of a cent. The shadow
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
	return !slices.ContainsFunc(slices.Concat(ours.Binding, theirs.Binding), differs) && len(a.Schedule.FlowsMW) == len(b.Schedule.FlowsMW) &&
		slices.EqualFunc(a.Schedule.OutputMW, b.Schedule.OutputMW, near(0.01))
}

// CheckUnfit reports whether the witness's own central solve also fails, and
// points at that region. It takes as long as the leader's did.
func (s *Solver) CheckUnfit(in []model.Input, region int) bool {
	_, err := (&Solver{TimeLeft: s.TimeLeft, Penalties: s.Penalties, Contingencies: s.Contingencies}).Solve(in)
	unfit, ok := errors.AsType[*Unfit](err)
	return ok && unfit.Region == region
}
