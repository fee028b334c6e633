package contingency

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// Only format 3 leaves a region unguarded.
//
// Nobody but a region screens its own pairs while it is present. So a liar can leave a network that no solve could
// secure in time, and an absent region cannot be left out for that. It is left unguarded: for that dispatch its lines
// have no emergency ratings, and are no contingencies. What is then over is listed, with no price.
// Only an absurd region may be unguarded: see absurd.go.

// MostBreachMW is the most that a Breach states, so that it can be published. It stands for anything more.
const MostBreachMW = 9e8

// A Breach is the worst of a branch's pairs that were let go, if that is over. It has a line of an unguarded region, or else see flooded.go.
type Breach struct {
	Line, Outage int
	OverMW       float64 // beyond the emergency rating
}

// Code implements wire.Value.
func (b *Breach) Code(c *wire.Coder) {
	wire.Uint(c, &b.Line)
	wire.Uint(c, &b.Outage)
	c.Float(&b.OverMW)
}

// ValidateBreaches checks a region's, from a sender who may be hostile.
func ValidateBreaches(breaches []Breach, mayList bool) error {
	if len(breaches) > 0 && !mayList {
		return errors.New("only an unguarded or a flooded region lists overloads that have no price")
	}
	for i, b := range breaches {
		sane := Name{Line: b.Line, Outage: b.Outage}.valid() && b.Outage > 0
		if !sane || !(b.OverMW >= leastBreachMW && b.OverMW <= MostBreachMW) {
			return errors.New("overloads that have no price must be sane")
		}
		if i > 0 && b.Line <= breaches[i-1].Line {
			return errors.New("overloads that have no price must be in order")
		}
	}
	return nil
}

// leastBreachMW is well within what the strictest check of published flows allows.
const leastBreachMW = RoundedMW / 10

// giveOf is that of pairs which give way only by their lines' overloads.
func giveOf(overMW func(line int) float64) Give {
	return Give{OverMW: overMW, RelaxationMW: func(int, int, float64) float64 { return 0 }}
}

// Breaches returns, by region, what is over at a flow that was found with some regions unguarded. The screener
// itself must guard them all. A breach goes under its line's region if that is one of them, and else under its outage's.
func (f *Flow) Breaches(unguarded []int) map[int][]Breach {
	owner := func(outage int) int {
		for _, line := range f.c.lostIn(outage) {
			if i, held := f.c.heldLines[line]; held && slices.Contains(unguarded, f.c.patches[i].region()) {
				return f.c.patches[i].region()
			}
		}
		return 0
	}
	exact := *f
	exact.give = giveOf(f.give.OverMW)
	found := slices.DeleteFunc(exact.Screen(), func(x Finding) bool { return cmp.Or(owner(x.Line), owner(x.Outage)) == 0 })
	breaches := map[int][]Breach{}
	for _, b := range breachesOf(found, f.give) {
		region := cmp.Or(owner(b.Line), owner(b.Outage))
		breaches[region] = append(breaches[region], b)
	}
	return breaches
}

// breachesOf takes what was found with no relaxation.
func breachesOf(found []Finding, give Give) (breaches []Breach) {
	for _, x := range found {
		if x.BreachMW >= leastBreachMW {
			breaches = append(breaches, Breach{x.Line, x.Outage, x.BreachMW + give.OverMW(x.Line)})
		}
	}
	return Worst(breaches)
}

// Worst keeps one breach for each branch, as a region lists them.
func Worst(lists ...[]Breach) []Breach {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Breach) int {
		return cmp.Or(a.Line-b.Line, cmp.Compare(b.OverMW, a.OverMW), a.Outage-b.Outage)
	})
	all = slices.CompactFunc(all, func(a, b Breach) bool { return a.Line == b.Line })
	for i := range all {
		all[i].OverMW = min(all[i].OverMW, MostBreachMW)
	}
	return all
}

// unguardedTasks see that an unguarded region is absurd, and that it lists what its own outages overload of its own lines.
// The rest of its list rests on the witnesses, since no brief shows its outages, or what could overload its lines.
func (a *Audit) unguardedTasks(toleranceFactor float64) []task {
	ordinary := errors.New("it is left unguarded, though its figures are ordinary")
	if a.Inside == nil {
		return []task{func() error { return ordinary }}
	}
	listedMW := map[int]float64{}
	for _, b := range a.Breaches {
		listedMW[b.Line] = b.OverMW * (1 + sameMW)
		if b.OverMW == MostBreachMW {
			listedMW[b.Line] = math.MaxFloat32
		}
	}
	guarded, in := a.View, a.Inside(a.under)
	guarded.Unguarded, guarded.Flooded = false, false
	x := in.absurdity(&guarded)
	tasks := a.inSpans(in.surveyApart, func(part *Survey) error {
		x.add(part)
		return nil
	})
	tasks = append(tasks, func() error {
		if !x.shown() {
			return ordinary
		}
		return nil
	})
	give := giveOf(func(line int) float64 { return listedMW[line] })
	published := in.heldFlows(&guarded, a.publishedMW, give, a.outagesElsewhere())
	var patch *Patch
	step := a.skeleton.patchInSteps(func(branch) bool { return a.x != nil }, a.x, a.regionIndex, &guarded, a.under, nil)
	for range 1 + len(a.branches)/linesAtOnce { // each measures a batch at least, if any is left
		tasks = append(tasks, func() error {
			patch = step(a.budget)
			return nil
		})
	}
	survey := func() *Survey { return patch.surveyOf(span{}) }
	return append(tasks, a.inSpans(survey, func(part *Survey) error { return part.CheckRounded(published, toleranceFactor) })...)
}
