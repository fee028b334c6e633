package contingency

import (
	"cmp"
	"slices"
)

// A switching changes the terms of all its region's lines, so a reader's memory of those is of no use for the next brief. But that will show
// much the same lines as the last. So a replica sends their new terms while the rounds go on, in a preview. The reader holds
// those in place of the old ones, and names them by their hash like any others: see known.go. So a false preview is only useless.

// An Outline has the numbers of the lines that a brief shows, by the index of their region.
type Outline map[int][]int

// Outline leaves out the regions whose lines a reader does not keep. Unlike the brief, it keeps no patch in memory.
func (b *Brief) Outline() Outline {
	outline := Outline{}
	for _, e := range b.Excerpts {
		for id := range linesWorthKeeping(e) {
			outline[e.Index] = append(outline[e.Index], id)
		}
		slices.Sort(outline[e.Index])
	}
	return outline
}

// Preview returns a brief that has nothing but an outline's lines, as some new sheets have them. Those are by index, and nil for a region that has not switched.
func (o Outline) Preview(sheets [][]Line) *Brief {
	preview := new(Brief)
	for index, sheet := range sheets {
		e := Excerpt{Index: index}
		for _, id := range o[index] {
			if at, found := slices.BinarySearchFunc(sheet, id, func(l Line, id int) int { return cmp.Compare(l.Branch, id) }); found {
				e.Outages = append(e.Outages, Outage{Line: sheet[at]})
			}
		}
		if len(e.Outages) > 0 {
			preview.Excerpts = append(preview.Excerpts, e)
		}
	}
	return preview
}

// Expect takes a preview, whose sender may be hostile. Of each region the reader takes little more than the dispatch in force
// has shown it, since it must hash all that it holds for each result. It goes on holding those lines of that dispatch too.
func (r *Reader) Expect(preview *Brief) {
	if r.inForce == nil || r.last != r.inForce { // a preview must not displace the brief that Keep will take
		return
	}
	expected := &Brief{Excerpts: slices.Clone(r.inForce.Excerpts), Docket: r.inForce.Docket}
	for _, e := range preview.Excerpts {
		at, shown := slices.BinarySearchFunc(expected.Excerpts, e.Index, func(e Excerpt, index int) int { return cmp.Compare(e.Index, index) })
		if shown && e.size() <= 2*r.inForce.Excerpts[at].size() {
			expected.Excerpts[at] = e
		}
	}
	r.last = expected
}

// size counts an excerpt's outages and their terms.
func (e Excerpt) size() int {
	n := len(e.Outages)
	for i := range e.Outages {
		n += len(e.Outages[i].Terms)
	}
	return n
}
