package contingency

import (
	"cmp"
	"math"
	"slices"
)

// worst collects a line's worst outages. Twin circuits, and lines in series, are equally bad but for
// their relaxations, and the tightest stands for them. But no pair that is as good as exactly full is left out.
// Nor are the first twins that the next interval's relaxations could make the tightest, since each would cost it a round.
type worst struct {
	give    Give
	line    int
	most    int         // outages to keep
	floorMW float64     // a smaller flow is of no interest
	list    []candidate // descending by needMW
	fullMW  float64     // the needMW of a pair that is exactly full
	once    bool        // the search is a central solve's, which has no use for the next interval's twins
}

// redrawnMW is the most by which one relaxation can gain on another from one interval to the next: see model.Sum.RelaxationMW.
const redrawnMW = 2.5e-6

type candidate struct {
	Name
	flowMW float64
	needMW float64 // the rating at which the pair would just hold
	faint  bool
}

func newWorst(give Give, line int, rateMW float64) *worst {
	return &worst{give: give, line: line, most: newPerLine, floorMW: nearlyFull*rateMW + give.OverMW(line), fullMW: rateMW + give.OverMW(line)}
}

// A Search widens a screening, for a caller that never lets go of a pair. Any other leaves it empty.
type Search struct {
	Held map[int]int // counts each line's pairs
	// Ahead marks the regions whose lines are to give their worst outages, however empty those leave them.
	Ahead map[int]bool
}

// after keeps more outages for a line that has needed many pairs already, so that thousands take only a few screenings.
// It begins far above the usual number, or a region whose every line is full would bring more than the central solve has time for.
func (w *worst) after(s Search, region int) *worst {
	held := s.Held[w.line]
	w.once = s.Held != nil
	w.most = max(newPerLine, held-2*PairsPerLine)
	if s.Ahead[region] {
		w.floorMW = -1
		if held >= PairsPerLine { // it has had more at every pass
			w.most = 3 * held
		}
	}
	return w
}

// note takes the line's flow after an outage.
func (w *worst) note(outage int, factor, flowMW float64) {
	if !(math.Abs(flowMW) > w.floorMW) {
		return
	}
	c := candidate{Name{w.line, outage, flowMW < 0}, flowMW, math.Abs(flowMW) - w.give.RelaxationMW(w.line, outage, factor), math.Abs(factor) <= FaintFactor}
	// Faint outages share one relaxation, so the worst of them stands for all, or else the lowest number.
	if i := slices.IndexFunc(w.list, func(d candidate) bool { return d.faint }); c.faint && i >= 0 {
		if gain := c.needMW - w.list[i].needMW; gain < -sameMW || gain <= sameMW && outage > w.list[i].Outage {
			return
		}
		w.list = slices.Delete(w.list, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(w.list, c, func(a, b candidate) int { return cmp.Compare(b.needMW, a.needMW) })
	w.list = slices.Insert(w.list, at, c)
	kept, lastMW, unlike, rivals := w.list[:0], math.Inf(1), 0, 0
	for _, c := range w.list {
		if unlike < w.most && math.Abs(c.flowMW-lastMW) >= twinMW {
			kept, lastMW, unlike = append(kept, c), c.flowMW, unlike+1
		} else if within(CloseMW, c.needMW-w.fullMW) {
			kept = append(kept, c)
		} else if rivals < usualPerLine/2 && !w.once && kept[0].needMW-c.needMW < redrawnMW {
			kept, rivals = append(kept, c), rivals+1
		}
	}
	w.list = kept
	if unlike == w.most {
		w.floorMW = max(w.floorMW, math.Abs(lastMW)-twinMW)
	}
}

// A Finding is a pair that is nearly full.
type Finding struct {
	Name
	BreachMW float64 // beyond its rating, its relaxation and its line's overload
}

func (w *worst) findings(rateMW float64) (found []Finding) {
	for _, c := range w.list {
		found = append(found, Finding{c.Name, c.needMW - rateMW - w.give.OverMW(w.line)})
	}
	return found
}

// thin sorts some pairs by name, and lets go of a line's emptiest if it has too many. A priced pair's
// loading is infinite. However many of those a line has, they all stay, and there is room for the next that is over.
func thin(loading map[Name]float64) []Name {
	type entry struct {
		Name
		loading float64
	}
	entries := make([]entry, 0, len(loading))
	for n, l := range loading {
		entries = append(entries, entry{n, l})
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.Line != b.Line {
			return a.Line - b.Line
		}
		return cmp.Or(cmp.Compare(b.loading, a.loading), a.Compare(b.Name))
	})
	var kept []Name
	for len(entries) > 0 {
		line, first, unpriced := entries[0].Line, len(kept), 0
		for ; len(entries) > 0 && entries[0].Line == line; entries = entries[1:] {
			if len(kept)-first < usualPerLine || unpriced < newPerLine {
				kept = append(kept, entries[0].Name)
				if !math.IsInf(entries[0].loading, 1) {
					unpriced++
				}
			}
		}
		slices.SortFunc(kept[first:], Name.Compare)
	}
	return kept
}
