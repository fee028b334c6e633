package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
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

// triedAlone is how many of several absurd regions are tried as the only one that is unguarded. Each try may take heldWork.
const triedAlone = 2

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

// A guard is what one try at the central solve knows of absurd regions. The zero value guards them whatever that takes.
type guard struct {
	mayUnguard bool    // the try gives up once they flood it
	absurd     []int   // which they are, if so
	magnified  bool    // a capacitor magnifies an outage of each
	unguarded  []int   // the regions that this try leaves so
	guarded    *copies // the try that gave up or failed, if there are any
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

// stalled reports whether a try, which may have no copies, has failed or given up while some region is absurd.
func (c *copies) stalled(err error) bool {
	_, failed := errors.AsType[*model.Failure](err)
	return (failed || err == errFlooded) && c != nil && len(c.absurd) > 0
}

// tryGuarded is tryWhole, but leaves absurd regions unguarded if it must.
func (s *Solver) tryGuarded(m *market.Problem) (*copies, *model.Update, error) {
	c, u, err := s.tryWhole(m, true, guard{mayUnguard: true})
	if !c.stalled(err) {
		return c, u, err
	}
	if unfit := s.magnifier(m, c, err); unfit != nil {
		return c, nil, unfit
	}
	if u := s.solveUnguarded(m, c, c.absurd); u != nil {
		return c, u, nil
	}
	if err == errFlooded {
		return s.tryWhole(m, true, guard{})
	}
	return c, nil, err
}

// magnifier finds a region that is present, has a capacitor that others feel, and stalls the solve. Such a capacitor can
// magnify the outages of an honest absent region until that is absurd. So its owner is left out before any region is unguarded.
// That is only if no absurd region can have made itself so. Its flood may well end when an honest neighbour is held.
func (s *Solver) magnifier(m *market.Problem, c *copies, stall error) *Unfit {
	ownCapacitor := func(in model.Input) bool {
		return slices.Contains(c.absurd, in.Region) && slices.ContainsFunc(in.StandIn.Wiring.Lines, func(l grid.Branch) bool { return l.MWPerRad < 0 })
	}
	if !c.magnified || slices.ContainsFunc(m.In, ownCapacitor) {
		return nil
	}
	failure, _ := errors.AsType[*model.Failure](stall)
	suspects := slices.DeleteFunc(c.suspects(m, cmp.Or(failure, new(model.Failure))), func(x suspicion) bool { return !x.compensated(m) })
	if len(suspects) == 0 {
		return nil
	}
	if _, err := s.solveWithout(m, suspects...); err != nil {
		return nil
	}
	return s.obstacle(m, suspects)
}

// solveUnguarded follows a try that has stalled. It returns nil unless the solve succeeds with some of these regions unguarded.
// An absent liar's capacitor can make an honest region absurd too, so a few are first tried alone.
func (s *Solver) solveUnguarded(m *market.Problem, guarded *copies, absurd []int) *model.Update {
	tries := slices.Collect(slices.Chunk(absurd[:min(len(absurd), triedAlone)], 1))
	if len(absurd) > 1 {
		tries = append(tries, absurd)
	}
	for _, regions := range tries {
		in := slices.Clone(m.In)
		for i := range in {
			in[i].Unguarded = slices.Contains(regions, in[i].Region)
		}
		rest := market.On(m.Network, in, m.Penalties)
		rest.Meter = m.Meter
		_, u, err := s.tryWhole(rest, false, guard{mayUnguard: true, unguarded: regions, guarded: guarded})
		if err == nil {
			return u
		}
	}
	return nil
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
	breaches := flow.Breaches(g.unguarded)
	for i := range u.Slices {
		u.Slices[i].Breaches = breaches[c.in[i].Region]
	}
}
