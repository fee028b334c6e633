package coordinator

import (
	"fmt"

	"tieline.dev/tieline/internal/power/model/market"
)

// Unfit says that the disclosed data could not be solved, and that one region's
// figures are further than any other's from what a real grid has, or that its network makes the pool's resonate. That region is
// to be left out. Its text completes the sentence "Region N is left out because".
type Unfit struct {
	Region int
	Figure string // the kind, and never its value, which is private
	Loop   string // in place of a figure: see resonance
}

func (u *Unfit) Error() string {
	if u.Loop != "" {
		return fmt.Sprintf("with the network that region %d now has, %s", u.Region, u.Loop)
	}
	return fmt.Sprintf("the central solve failed or took too long, and its %s is the most unusual figure in the pool", u.Figure)
}

// strangest finds the region to leave out if the central solve fails, or returns nil. A region
// whose figures are all ordinary is never the one, whatever the others disclose.
func (c *copies) strangest(m *market.Problem) (unfit *Unfit) {
	excess := 1.0
	for i, r := range c.regions {
		if r == nil {
			continue
		}
		if o := r.Strangest(m.In[i].Saved); o.Excess > excess {
			unfit, excess = &Unfit{Region: r.Region.Data.ID, Figure: o.Figure}, o.Excess
		}
	}
	return unfit
}

// tangled finds a region whose own network takes far more work to factor than any real one of its size, or returns nil.
// A region enrols only its lines' numbers, and can say that they join its buses at random. Each step of the
// solve would then take the cube of their number.
func (c *copies) tangled() *Unfit {
	for _, r := range c.regions {
		if r == nil {
			continue
		}
		if lines := len(r.Region.Data.Lines); r.Region.Network.Work() > tangledWork+tangledWorkPerLine*int64(lines) {
			return &Unfit{Region: r.Region.Data.ID, Figure: fmt.Sprintf("degree of meshing, among %d lines,", lines)}
		}
	}
	return nil
}

// flooder finds a region that is present, and has most of a solve's pairs on its own branches, and several for each.
// Pairs are the one thing that can make the work outgrow the network: a region of thousands of lines with next to no
// emergency ratings brings seven for each. A line that others overload brings about two. The region is left out
// only once the solve has used half the time, so that the pool can still go on without it.
func (w *whole) flooder() *Unfit {
	pairs := map[int]int{}
	for _, s := range w.pairs {
		pairs[s.Parts[0].Region]++
	}
	for _, r := range w.regions {
		if r == nil {
			continue
		}
		data := r.Region.Data
		if branches := len(data.Lines) + len(data.Ties); 2*pairs[data.ID] > len(w.pairs) && pairs[data.ID] > floodedPairs*branches {
			return &Unfit{Region: data.ID, Figure: fmt.Sprintf("number of emergency ratings in play, on %d branches,", branches)}
		}
	}
	return nil
}
