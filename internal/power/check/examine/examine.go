// Package examine has all that can convict a leader of a wrong update. Anyone can make anyone run it, by sending a proof,
// so it solves at most the network's linear equations, and imports no optimiser. A witness begins here too, and then makes
// the checks that take one: see coordinator.Solver.Check.
//
// It is apart from package check because it judges a central solve on copies of the regions, which themselves use check.
package examine

import (
	"bytes"
	"errors"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/wire"
)

// A Finding is what can be told of an update without a solve. If it Follows so far, a witness may still doubt it.
type Finding struct {
	Verdict check.Verdict
	Flaw    *check.Flaw   // if it Contradicts
	Point   *market.Point // of an ordinary round, unless it Contradicts
}

func flawed(what string) Finding {
	return Finding{Verdict: check.Contradicts, Flaw: &check.Flaw{What: what}}
}

// Disprove returns what shows that no honest leader could have issued an update on some inputs, or nil.
func Disprove(in []model.Input, penalties grid.Penalties, u *model.Update) *check.Flaw {
	m, err := market.New(in, penalties)
	if err != nil {
		return WithoutMarket(err).Flaw
	}
	return Update(m, u).Flaw
}

// WithoutMarket judges any update on inputs that gave this error in place of a market.
func WithoutMarket(err error) Finding {
	if errors.Is(err, market.ErrInputs) {
		return Finding{Verdict: check.Doubtful}
	}
	return flawed(err.Error()) // an honest leader issues no update if ties do not match
}

// Update judges an update, which may be hostile. It adds the pairs of an ordinary round to the market.
func Update(m *market.Problem, u *model.Update) Finding {
	switch {
	case !check.Fits(m, u):
		return flawed("a slice does not fit its region's report")
	case m.Disclosed():
		return central(m, u)
	case len(u.Slices) > 0 && u.Slices[0].Disclose:
		if !bytes.Equal(wire.Encode(u), wire.Encode(m.Request())) {
			return flawed("a request for the regions' data holds more than that request")
		}
		return Finding{Verdict: check.Follows}
	case m.AnyReport(model.Discloses):
		return flawed("it clears the market on a report that has no model")
	}
	if err := contingency.ValidatePairs(u.Pairs); err != nil {
		return flawed(err.Error())
	}
	m.AddSums(model.SumsOfPairs(u.Pairs, m.ContingencyPriceCap))
	// Only screening can tell whether the answers break a pair, so a step that counts on that is no proof.
	m.Breached = len(u.Slices) > 0 && u.Slices[0].Step != m.Step()
	p, worst := check.Measure(m, u)
	if worst.Excess > check.ProvenExcess {
		return Finding{Verdict: check.Contradicts, Flaw: check.FlawAt(m, p, worst)}
	}
	if worst.Excess > check.FollowsExcess {
		return Finding{Verdict: check.Doubtful, Point: p}
	}
	return Finding{Verdict: check.Follows, Point: p}
}
