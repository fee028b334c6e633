package coordinator

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model/market"
)

// A cascade follows the passes of a central solve, which are the screenings that find new pairs over. Each costs some ten
// iterations, and a region can need one for each of its plants: when one is held back, the next takes its place and breaks another pair.
type cascade struct {
	passes map[int]int // by region, those that found a pair on its lines
	// owed counts those of them that a region answers for. Another region's outages can bring one of its lines over again
	// and again, so only a line's first time counts, and those for its own region's outages.
	owed    map[int]int
	wasOver map[int]bool // by line
	// ahead marks the regions whose next pass takes in pairs for every line, full or not. That ends a cascade
	// unless the pair that will bind is never among its line's worst until then.
	ahead map[int]bool
	// foreseen marks the pairs that were not over when such a pass took them in. Another region
	// can bring that pass about, so they are not held against the region whose lines they are on.
	foreseen map[int]bool // by index in the solve's pairs
	// untried is the market of the disclosures, while the solve may still make its one experiment.
	untried *market.Problem
}

func newCascade() cascade {
	return cascade{passes: map[int]int{}, owed: map[int]int{}, wasOver: map[int]bool{}, ahead: map[int]bool{}, foreseen: map[int]bool{}}
}

// notePass takes the new pairs that are over.
func (c *cascade) notePass(over []contingency.Pair) {
	answers := map[int]bool{}
	for _, p := range over {
		region := p.Regions[0]
		answers[region] = answers[region] || p.Regions[1] == region || !c.wasOver[p.Line]
		c.wasOver[p.Line] = true
	}
	clear(c.ahead)
	for region, owes := range answers {
		c.passes[region]++
		c.ahead[region] = c.passes[region]%cascadePasses == 0
		if owes {
			c.owed[region]++
		}
	}
}

// cascader finds the region that keeps a long cascade going, or returns nil. It is called once half the time or all the
// iterations are spent, and tries the two regions that answer for the most passes. One is blamed only if the solve
// without it takes under a third of the time that is left. If neither is, this solve can go on.
func (w *whole) cascader() *Unfit {
	c, m := &w.cascade, w.cascade.untried
	if m == nil {
		return nil
	}
	var suspects []int
	for input, r := range w.regions {
		if r != nil && c.owed[m.In[input].Region] >= longCascadePasses {
			suspects, c.untried = append(suspects, input), nil
		}
	}
	slices.SortStableFunc(suspects, func(a, b int) int { return cmp.Compare(c.owed[m.In[b].Region], c.owed[m.In[a].Region]) })
	meter, limit := m.Meter, m.Meter.Limit
	defer func() { meter.Limit = limit }()
	each := (limit - meter.Spent) / 3
	for _, input := range suspects[:min(len(suspects), 2)] {
		meter.Limit = meter.Spent + each
		if each <= 0 {
			break
		}
		if isAnswer(w.solver.solveWithout(m, suspicion{input: input})) {
			return &Unfit{Region: m.In[input].Region}
		}
	}
	return nil
}
