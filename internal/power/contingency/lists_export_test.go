package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// EachNamedPair shows every real pair of a branch and a guarded named contingency, with no bound. A tie comes with each of its ends.
func (f *Flow) EachNamedPair(do func(regionIndex int, pair Name, beforeMW, afterMW float64)) {
	flows := f.namedFlows()
	for _, fault := range f.c.named.all {
		if fault == nil || fault.fate != guarded {
			continue
		}
		e := fault.at(func(k *lost) float64 { return flows[k.branch.regionIndex].on(k.Branch).mw })
		for i, n := range flows {
			for at, t := range n.targets {
				if !fault.opens(t.id) {
					mw := n.flows[at].mw
					do(i, Name{Line: t.id, Outage: grid.NamedOutage(fault.number)}, mw, n.afterMW(at, e, mw))
				}
			}
		}
	}
}

// NamedPairsSeen makes the check of the named contingencies, and returns the flow of each pair that it looks at.
func (a *Audit) NamedPairsSeen() (map[Name]float64, error) {
	seen := map[Name]float64{}
	a.budget = new(Budget(math.MaxInt))
	see := func(pair Pair, _ float64, line, outage carried, _ float64) error {
		seen[pair.Name] = line.mw + pair.Factor*outage.mw
		return nil
	}
	for _, task := range a.named.tasks(1, see) {
		if err := task(); err != nil {
			return nil, err
		}
	}
	return seen, nil
}

// NamedShown counts the contingencies of other regions that an audit works out.
func (a *Audit) NamedShown() int { return len(a.named.shown) }

// TameErrors returns, for each tame trip, the most that any of its factors differs from what fine parts give throughout.
// It also counts those that have lifts.
func (c *Screener) TameErrors() (errs []float64, lifted int) {
	for _, f := range c.named.all {
		if f == nil || f.fate != guarded || f.tame == nil {
			continue
		}
		opened := slices.Clone(f.opened)
		for i, k := range opened {
			if k.lift != nil {
				opened[i].branch, opened[i].lift = f.skeleton.newBranch(k.branch.regionIndex, k.Line), nil
			}
		}
		wide, worst := &trip{skeleton: f.skeleton, members: opened, opened: opened}, 0.0
		if !wide.solveWide() {
			worst = math.Inf(1)
		}
		for i := 0; i < len(c.patches) && wide.wide != nil; i++ {
			x := c.named.sources[i].exposure()
			columns := x.wideColumns(wide)
			for at, t := range x.targets {
				for k, factor := range x.openedFactors(at, f) {
					if !f.opens(t.id) {
						worst = max(worst, math.Abs(factor-columns[k][at]))
					}
				}
			}
		}
		errs = append(errs, worst)
		if f.splits() {
			lifted++
		}
	}
	return errs, lifted
}

// WithholdSplitting leaves only its digest to the first contingency that splits a knot, if a brief shows more than one.
func (b *Brief) WithholdSplitting() (withheld bool) {
	var shown []*Entry
	for _, s := range b.Docket.Starts {
		for at := range s.Entries {
			if kind(s.List/len(b.Tops)) == splitsKnot && len(s.Entries[at].Parts) > 0 {
				shown = append(shown, &s.Entries[at])
			}
		}
	}
	if len(shown) > 1 {
		shown[0].Parts, shown[0].Digest = nil, digestOf(digestsOf(shown[0].Parts))
	}
	return len(shown) > 1
}
