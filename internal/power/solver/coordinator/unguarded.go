package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region that is present and stalls the central solve is left out. One that is absent already is left unguarded: see
// contingency/unguarded.go. That takes two things. The region is absurd, which its auditors see. And the solve has failed,
// or has taken in heldPairs or worked for heldWork, mostly for such regions, which a witness sees by repeating it.

// heldWork is by the meter, so that every replica decides alike.
// Pairs are counted too, since one step on a great many can overrun any time.
const heldWork, heldPairs = 5 * time.Second, 4000

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

// A guard is what one try at the central solve knows of absurd regions. The zero value guards them whatever that takes.
type guard struct {
	mayUnguard bool    // the try gives up once they flood it
	absurd     []int   // which they are, if so
	guarded    *copies // the try that gave up or failed, if this one leaves its absurd regions unguarded
}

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
	c, u, err := s.tryWhole(m, true, guard{mayUnguard: true})
	if _, failed := errors.AsType[*model.Failure](err); c == nil || !failed && err != errFlooded {
		return c, u, err
	}
	if absurd := c.absurd; len(absurd) > 0 {
		in := slices.Clone(m.In)
		for i := range in {
			in[i].Unguarded = slices.Contains(absurd, in[i].Region)
		}
		rest := market.On(m.Network, in, m.Penalties)
		rest.Meter = m.Meter
		_, u, err := s.tryWhole(rest, false, guard{guarded: c})
		if err == nil {
			return c, u, nil
		}
	}
	if err == errFlooded {
		return s.tryWhole(m, true, guard{})
	}
	return c, u, err
}

// listBreaches tells each unguarded region what a schedule leaves over for its sake.
func (g *guard) listBreaches(u *model.Update) {
	c := g.guarded
	if c == nil {
		return
	}
	var all model.Pricing
	angles, localMW := make([]sparse.Vector, len(c.in)), make([][]float64, len(c.in))
	for i, slice := range u.Slices {
		angles[i] = slice.WideAngles()
		if slice.Back != nil {
			angles[i] = model.SumOf(angles[i], slice.Back.WideAngles())
		}
		for _, s := range slice.Sums {
			all.Sums = append(all.Sums, s.Published())
		}
		if s := c.in[i].StandIn; s != nil {
			localMW[i] = s.View(true).LocalMW
		}
	}
	flow := c.solver.screener.Flow(angles, localMW, all.Give(0))
	for i, r := range c.regions {
		for l := 0; r != nil && l < len(r.Region.Network.Lines); l++ {
			flow.Set(i, r.Region.Network.Lines[l].ID, u.Slices[i].Schedule.FlowsMW[l])
		}
	}
	breaches := flow.Breaches(c.absurd)
	for i := range u.Slices {
		u.Slices[i].Breaches = breaches[c.in[i].Region]
	}
}
