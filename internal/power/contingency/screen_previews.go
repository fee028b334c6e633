package contingency

import (
	"math"

	"tieline.dev/tieline/internal/parallel"
)

// Before a network's first dispatch there is no last brief to go by. So a replica guesses each from the flows that the regions'
// stand-ins would cause, and sends a preview of that while the lines are idle. No check rests on the guess.

// leastRoomShare is how much of its rating a branch is taken to have left. A dispatch will relieve those that such flows overload.
const leastRoomShare = 0.15

// FirstPreviews returns one for each region at some indices, or none if the flows give no briefs.
func (f *Flow) FirstPreviews(readers []int) []*Brief {
	guess := *f
	guess.give = f.guessedGive()
	briefs, err := guess.Briefs(guess.Grades(), make([][]Priced, len(f.mw)))
	if err != nil {
		return nil
	}
	previewer := &Previewer{f.c.views, f.c.contingencies, func() *Skeleton { return f.c.skeleton }}
	return parallel.Map(len(readers), func(i int) *Brief { return previewer.Preview(briefs[readers[i]].Outline()) })
}

// guessedGive leaves each branch the room that a dispatch is likely to.
func (f *Flow) guessedGive() Give {
	overMW := map[int]float64{}
	guess := func(id int, rateMW, flowMW float64) {
		overMW[id] = max(math.Abs(flowMW)-(1-leastRoomShare)*rateMW, 0)
	}
	for regionIndex, p := range f.c.patches {
		for i, mw := range f.mw[regionIndex] {
			guess(p.branches[i].id, p.rateMW(&f.c.views[regionIndex], i), mw)
		}
	}
	if len(f.c.named.all) > 0 {
		for regionIndex, n := range f.namedFlows() {
			for at, t := range n.targets {
				guess(t.id, n.ratingMW(&f.c.views[regionIndex], at), n.flows[at].mw)
			}
		}
	}
	return Give{OverMW: func(line int) float64 { return overMW[line] }, RelaxationMW: func(int, int, float64) float64 { return 0 }}
}
