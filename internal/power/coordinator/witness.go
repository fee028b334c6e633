package coordinator

import (
	"bytes"
	"errors"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/clearing"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/wire"
)

// Check judges whether an update, which may be hostile, follows from the
// inputs. Its verdict does not depend on what the solver has seen before, and
// whether it is Contradicts does not depend on Overdue or Contingencies either.
func (s *Solver) Check(in []model.Input, u *model.Update) check.Verdict {
	s.suspects = nil
	s.allow(1)
	switch flaw, rest := s.examine(in, u); {
	case flaw != nil:
		return check.Contradicts
	case rest == nil:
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
	m, err := s.market(in)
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
	m.AddSums(pairSums(u.Pairs, s.Penalties.ContingencyPriceCap))
	// Only screening can tell whether the answers break a pair, so a step that counts on that is no proof.
	m.Breached = len(u.Slices) > 0 && u.Slices[0].Step != m.Step()
	p, worst := check.Measure(m, u)
	if worst.Excess > check.ProvenExcess {
		return check.FlawAt(m, p, worst), nil
	}
	return nil, func() check.Verdict {
		if s.vouch(m, u) != nil || worst.Excess > check.FollowsExcess || !(check.PriceDrift(m, p) <= check.FollowsExcess) || !check.IslandsSummed(m, u) {
			return check.Doubtful
		}
		s.remember(m, p)
		return check.Follows
	}
}

// CheckInfeasible reports whether a proof, which may be hostile, holds for the
// inputs, and states its cause truly.
func (s *Solver) CheckInfeasible(in []model.Input, proof *model.Infeasible) bool {
	m, err := s.market(in)
	if err != nil || proof == nil || s.addWeighedPairs(m, proof.Weights) != nil {
		return false
	}
	return find(m, proof.Weights, 10*check.EchoError).Proves(proof)
}
