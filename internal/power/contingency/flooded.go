package contingency

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Only format 3 floods a region.
//
// A series capacitor magnifies an outage together with every line on its loop, and those may be several regions'. No rule can
// say which of them tuned it. So when magnified pairs stall the central solve, nobody is blamed. The region whose branches they are on
// is flooded: for that dispatch those pairs are let go, and it lists the worst of each branch's as a Breach. All its other pairs hold.

// MostPlainFactor is the largest factor of a pair that is kept whatever that takes. A larger one needs a capacitor
// which cancels nine tenths of a loop. At the usual cap, it takes 50,000 pairs with this one to make a price too long to publish.
const MostPlainFactor = 10

// plainDoubt is far more than two parties' figures for such a factor differ by.
const plainDoubt = 0.01

// A sieve picks pairs by their factors. Nil picks them all.
type sieve func(factor float64) bool

// A solve goes by the first two, and a check by the others.
func plain(factor float64) bool          { return math.Abs(factor) <= MostPlainFactor }
func magnified(factor float64) bool      { return !plain(factor) }
func surelyPlain(factor float64) bool    { return !maybeMagnified(factor) }
func maybeMagnified(factor float64) bool { return math.Abs(factor) > MostPlainFactor-plainDoubt }

// floods reports whether every region that has a branch is flooded. The region at the index must be one of them.
func (c *Screener) floods(regionIndex, id int) bool {
	if !c.views[regionIndex].Flooded {
		return false
	}
	at, found := c.places[id]
	return !found || !slices.ContainsFunc(c.branch(at).terms, func(t Term) bool { return !c.views[c.skeleton.owner(t.Bus)].Flooded })
}

// Floods reports whether every region that has a pair's monitored branch is flooded.
func (c *Screener) Floods(p Pair) bool {
	i, _ := c.skeleton.Index(p.Regions[0])
	return c.floods(i, p.Line)
}

// LetsGo reports whether a pair is one that no screening would have returned.
func (c *Screener) LetsGo(p Pair) bool {
	return math.Abs(p.Factor) > MostPlainFactor+plainDoubt && c.Floods(p)
}

func (f *Flow) ifFlooded() sieve {
	if f.letGo {
		return magnified
	}
	return plain
}

// Floods returns, by region, the pairs that were let go and are over. It lacks those among the lines of a region that is present.
func (f *Flow) Floods() map[int][]Breach {
	letGo := *f
	letGo.give, letGo.letGo = giveOf(f.give.OverMW), true
	breaches := map[int][]Breach{}
	for _, b := range breachesOf(letGo.Screen(), f.give) {
		if p, real := f.c.describe(Name{Line: b.Line, Outage: b.Outage}); real && f.c.Floods(p) {
			breaches[p.Regions[0]] = append(breaches[p.Regions[0]], b)
		}
	}
	return breaches
}

// Floods returns the pairs of two of a flooded region's lines that were let go and are over.
func (v *Survey) Floods(f Flows) []Breach {
	f.Give = giveOf(f.OverMW)
	return breachesOf(v.screen(f, isScreened, magnified, true), f.Give)
}

// CheckFloods sees that a region's breaches cover all that Floods would find at its published flows, and that those
// of two of its lines are true.
func (v *Survey) CheckFloods(f Flows, breaches []Breach, toleranceFactor float64) error {
	if !f.Flooded {
		return nil
	}
	listed := newTally(breaches, nil, func(b Breach) bool {
		k, _ := v.inside.line(b.Outage)
		return v.inside.hasBoth(Name{Line: b.Line, Outage: b.Outage}) && v.outages.has(max(0, v.inside.layout().group[k]))
	})
	f.Give = giveOf(f.OverMW)
	for _, b := range slices.Concat(breachesOf(v.screen(f, isScreened, maybeMagnified, true), f.Give), listed.toProve) {
		l, _ := v.inside.line(b.Line)
		k, _ := v.inside.line(b.Outage)
		if !v.screens(k) || f.RatesMW[l] == 0 || surelyPlain(v.factor(k, l)) {
			continue
		}
		pair := Pair{Name: Name{Line: b.Line, Outage: b.Outage}, Factor: v.factor(k, l), RateMW: f.RatesMW[l]}
		toleranceMW := toleranceFactor * publishedToleranceMW(pair, f.MW[l], f.MW[k])
		if err := listed.check(pair, f.MW[l], f.MW[k], f.Give, toleranceMW); err != nil {
			return err
		}
	}
	return listed.allProven()
}

// A tally holds the pairs that may have been let go to the breaches that are listed, and those to the pairs.
type tally struct {
	listed  map[int][]Breach // by line
	toProve []Breach
	proven  map[Breach]bool
}

// newTally takes a region's breaches, those that its neighbours list on its ties, and which of the former must be shown true.
func newTally(own, others []Breach, owed func(Breach) bool) *tally {
	t := &tally{listed: map[int][]Breach{}, proven: map[Breach]bool{}}
	for i, b := range slices.Concat(own, others) {
		t.listed[b.Line] = append(t.listed[b.Line], b)
		if i < len(own) && owed(b) {
			t.toProve = append(t.toProve, b)
		}
	}
	return t
}

// check takes a pair at its published flows.
func (t *tally) check(pair Pair, lineMW, outageMW float64, give Give, toleranceMW float64) error {
	overMW := min(math.Abs(lineMW+pair.Factor*outageMW)-pair.RateMW, MostBreachMW)
	covered := give.breachMW(pair, lineMW, outageMW) <= toleranceMW
	for _, b := range t.listed[pair.Line] {
		covered = covered || overMW <= b.OverMW+toleranceMW
		t.proven[b] = t.proven[b] || b.Outage == pair.Outage && within(toleranceMW, overMW-b.OverMW)
	}
	if !covered {
		return fmt.Errorf("branch %d is %.3g MW over its emergency rating after %s, which is more than is listed", pair.Line, overMW, grid.DescribeOutage(pair.Outage))
	}
	return nil
}

func (t *tally) allProven() error {
	for _, b := range t.toProve {
		if !t.proven[b] {
			return fmt.Errorf("the overload that is listed on branch %d for %s is not true, or not magnified", b.Line, grid.DescribeOutage(b.Outage))
		}
	}
	return nil
}

// tally leaves the breaches of two of the region's lines to CheckFloods, and an unguarded region's to unguardedTasks.
func (a *Audit) tally() *tally {
	return newTally(a.Breaches, a.TieBreaches, func(b Breach) bool {
		return !a.Unguarded && !a.network(a.under).hasBoth(Name{Line: b.Line, Outage: b.Outage})
	})
}

func (a *Audit) mayLetGo(p Pair) bool {
	return a.Flooded && !a.KeptTies[p.Line] && maybeMagnified(p.Factor)
}
