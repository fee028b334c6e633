package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A region that is present and stalls the central solve is left out. One that is absent already is left unguarded: its
// lines lose their emergency ratings, and are no contingencies, for this dispatch alone. The dispatch says so. That takes two things.
// The solve has failed, or has taken in heldPairs or worked for heldWork, mostly for that region, which a witness sees by repeating it.
// And the region is absurd in the very dispatch that results, which its auditors see: see contingency.Flow.Absurd.

// heldWork is by the meter, so that every replica decides alike.
// Pairs are counted too, since one step on a great many can overrun any time.
const heldWork, heldPairs = 5 * time.Second, 4000

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

var errFlooded = errors.New("absent regions' pairs have used up their share of the central solve")

// flooded reports whether most of the solve's pairs have a branch in an absent region that is absurd.
func (w *whole) flooded(late bool) bool {
	count := 0
	for _, s := range w.pairs {
		if slices.ContainsFunc(s.Parts, func(p model.Part) bool { return slices.Contains(w.absurd, p.Region) }) {
			count++
		}
	}
	return 2*count > len(w.pairs) && (late || count > heldPairs)
}

// tryGuarded is tryWhole, but leaves absurd regions unguarded if it must.
func (s *Solver) tryGuarded(m *market.Problem) (*copies, *model.Update, error) {
	c, u, err := s.tryWhole(m, true, true)
	if _, failed := errors.AsType[*model.Failure](err); c == nil || !failed && err != errFlooded {
		return c, u, err
	}
	for absurd := c.absurd; len(absurd) > 0; {
		in := slices.Clone(m.In)
		for i := range in {
			in[i].Unguarded = slices.Contains(absurd, in[i].Region)
		}
		rest := market.On(m.Network, in, m.Penalties)
		rest.Meter = m.Meter
		_, u, err := s.tryWhole(rest, false, false)
		if err == nil {
			return c, u, nil
		}
		failure, failed := errors.AsType[*model.Failure](err) // one may have been absurd only for another's sake
		if !failed || len(failure.Suspects) != 1 || !slices.Contains(absurd, failure.Suspects[0]) {
			break
		}
		absurd = slices.DeleteFunc(absurd, func(region int) bool { return region == failure.Suspects[0] })
	}
	if err == errFlooded {
		return s.tryWhole(m, true, false)
	}
	return c, u, err
}
