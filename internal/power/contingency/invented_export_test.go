package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
)

// InventPart has the replicas say that the region at an index has a branch of a named contingency, and that its loss
// would part two busy buses there. That region is not to be told: see Unshare.
func (c *Screener) InventPart(number, regionIndex, branch int) {
	n := &c.named
	invented := Part{Index: regionIndex, Members: []Member{{Line: Line{Branch: branch}, Ends: [2]int{0, 1}}}, Pieces: []Piece{{Busy: true}, {Busy: true}}}
	was := n.all[number-1]
	n.all[number-1] = c.Skeleton().newFault(number, c.contingencies, append(slices.Clone(was.parts), invented), n.busy, nil, nil)
	n.counts[was.parts[0].Index].Checked--
	n.counts[was.parts[0].Index].Skipped++
}

// Unshare leaves a named contingency out of those that a docket's reader shares.
func (d *Docket) Unshare(number int) {
	d.Shared = slices.DeleteFunc(d.Shared, func(s Shared) bool { return s.Number == number })
}

// InventAccount has the replicas file a named contingency with false flows in a list that is empty, behind an entry of grade 0.
// It changes every brief, and shows the false account only to the region at an index. That must not be shown the true one.
func (f *Flow) InventAccount(briefs []*Brief, number, readerIndex int) {
	w := f.c.briefed
	parts := slices.Clone(w.all[number-1].carrying)
	parts[0] = parts[0].carrying(func(int) carried { return carried{mw: 1000} })
	invented := w.all[number-1].fault.file(parts)
	list := listOf(splitsKnot, parts[0].Index, len(briefs))
	w.lists[list] = []*filed{{fault: &fault{}}, invented}
	w.tails[list] = tailsOfNamed(w.lists[list], parts[0].Index)
	var leaves []merkle.Hash
	for _, tails := range w.tails {
		leaves = append(leaves, tails[0].leaf())
	}
	tree := merkle.New(leaves)
	d := briefs[readerIndex].Docket
	d.Starts = append(d.Starts, Start{List: list, Entries: []Entry{{}, {Number: number, Grade: invented.grade, Parts: parts}}})
	slices.SortFunc(d.Starts, func(a, b Start) int { return a.List - b.List })
	for _, b := range briefs {
		b.Docket.Root = tree.Root()
		for i, s := range b.Docket.Starts {
			b.Docket.Starts[i].Path = tree.Path(s.List)
		}
	}
}
