package contingency

import (
	"cmp"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A switching changes the terms of all its region's lines and parts, so a reader's memory of those is of no use for the next brief. But that
// will show much the same ones as the last. So a replica sends their new shapes while the rounds go on, in a preview. The reader holds
// those in place of the old ones, and names them by their hash like any others: see known.go. So a false preview is only useless.

// An Outline has the numbers of what a brief shows, by the index of the region.
type Outline struct{ lines, parts map[int][]int }

// Outline leaves out what a reader does not keep. Unlike the brief, it keeps no patch in memory.
func (b *Brief) Outline() Outline {
	o := Outline{map[int][]int{}, map[int][]int{}}
	for _, e := range b.Excerpts {
		for id := range linesWorthKeeping(e, leastKnownTerms) {
			o.lines[e.Index] = append(o.lines[e.Index], id)
		}
		slices.Sort(o.lines[e.Index])
	}
	b.Docket.eachPart(func(number int, part *Part) {
		if part.terms() > 0 {
			o.parts[part.Index] = append(o.parts[part.Index], number)
		}
	})
	return o
}

// A Previewer has the new networks of the regions that have switched.
type Previewer struct {
	views    []View
	under    grid.Contingencies
	skeleton func() *Skeleton // which is not factored
}

// NewPreviewer takes every region's equivalent and view. Only a region that has switched has a sheet or a network in that.
func NewPreviewer(regions []Equivalent, views []View, c grid.Contingencies) *Previewer {
	return &Previewer{views, c, sync.OnceValue(func() *Skeleton { return joined(regions) })}
}

// Preview returns a brief that has nothing but an outline's lines and parts, as they are now. It is nil if none has changed.
func (p *Previewer) Preview(o Outline) *Brief {
	preview := new(Brief)
	var entries []Entry
	for index := range p.views {
		if e := p.excerpt(index, o.lines[index]); len(e.Outages) > 0 {
			preview.Excerpts = append(preview.Excerpts, e)
		}
		entries = p.appendEntries(entries, index, o.parts[index])
	}
	if entries != nil {
		preview.Docket = &Docket{Starts: []Start{{Entries: entries}}}
	} else if preview.Excerpts == nil {
		return nil
	}
	return preview
}

func (p *Previewer) excerpt(index int, lines []int) Excerpt {
	e, sheet := Excerpt{Index: index}, p.views[index].Sheet
	for _, id := range lines {
		if at, found := slices.BinarySearchFunc(sheet, id, func(l Line, id int) int { return cmp.Compare(l.Branch, id) }); found {
			e.Outages = append(e.Outages, Outage{Line: sheet[at]})
		}
	}
	return e
}

// appendEntries adds one for the part that the region at an index has in each of some contingencies.
func (p *Previewer) appendEntries(entries []Entry, index int, numbers []int) []Entry {
	if len(numbers) == 0 || p.views[index].Network == nil {
		return entries
	}
	cuts := p.views[index].Network(p.under).cuts()
	for _, number := range numbers {
		if at, found := slices.BinarySearchFunc(cuts, number, func(c cut, number int) int { return c.number - number }); found {
			c := &cuts[at]
			part := Part{Index: index, Members: p.skeleton().withTies(c.members, index, c.ties), Pieces: c.pieces}
			entries = append(entries, Entry{Number: number, Parts: []Part{part}})
		}
	}
	return entries
}

// mostFirstPreviewBytes takes a few milliseconds to hash.
const mostFirstPreviewBytes = 8 << 20

// Expect takes a preview, whose sender may be hostile. Of each region the reader takes little more than the dispatch in force
// has shown it, since it must hash all that it holds for each result. It goes on holding those lines of that dispatch too.
// Until it has opened a brief, it holds the last preview that is not too large.
func (r *Reader) Expect(preview *Brief) {
	if r.last == nil && wire.Measure(preview).Bytes <= mostFirstPreviewBytes {
		r.first = preview
	}
	if r.inForce == nil || r.last != r.inForce { // a preview must not displace the brief that Keep will take
		return
	}
	expected := &Brief{Excerpts: slices.Clone(r.inForce.Excerpts), Docket: r.inForce.Docket.expecting(preview.Docket)}
	for _, e := range preview.Excerpts {
		at, shown := slices.BinarySearchFunc(expected.Excerpts, e.Index, func(e Excerpt, index int) int { return cmp.Compare(e.Index, index) })
		if shown && e.size() <= 2*r.inForce.Excerpts[at].size() {
			expected.Excerpts[at] = e
		}
	}
	r.last = expected
}

// expecting returns a docket with a preview's parts in the place of its own. Either may be nil.
func (d *Docket) expecting(preview *Docket) *Docket {
	previewed, spareBytes := map[[2]int]*Part{}, map[int]int{} // the first by region and number
	preview.eachPart(func(number int, part *Part) { previewed[[2]int{part.Index, number}] = part })
	d.eachPart(func(number int, part *Part) {
		if next := previewed[[2]int{part.Index, number}]; next != nil {
			spareBytes[part.Index] += 2*wire.Measure(part).Bytes - wire.Measure(next).Bytes
		}
	})
	return d.withParts(func(number int, part Part) Part {
		if next := previewed[[2]int{part.Index, number}]; next != nil && spareBytes[part.Index] >= 0 {
			return *next
		}
		return part
	})
}

// size counts an excerpt's outages and their terms.
func (e Excerpt) size() int {
	n := len(e.Outages)
	for i := range e.Outages {
		n += len(e.Outages[i].Terms)
	}
	return n
}
