package contingency

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/grid"
)

// A filing is all the named contingencies at a dispatch's flows. A replica cuts each region's docket from it.
type filing struct {
	committed Docket
	all       filedList
	lists     [][]*filed // see listOf
	tails     [][]Tail   // likewise
	shared    [][]*filed // by region: those in which it has a part, ascending
	// boundsMW has, by list, that of its strongest contingency which is not unbounded.
	boundsMW []float32

	tree, sharedTree *merkle.Tree
	flows            []namedFlow
}

// filing is nil in a pool that has no named contingency.
func (f *Flow) filing() *filing {
	n, regions := &f.c.named, len(f.mw)
	if len(n.all) == 0 {
		return nil
	}
	w := &filing{all: make([]*filed, len(n.all)), flows: f.namedFlows()}
	w.lists, w.shared = make([][]*filed, NamedListsPerRegion*regions), make([][]*filed, regions)
	spread(len(n.all), func(i int) {
		if fault := n.all[i]; fault != nil {
			carrying := make([]Part, len(fault.parts))
			for k, part := range fault.parts {
				carrying[k] = part.carrying(w.flows[part.Index].on)
			}
			w.all[i] = fault.file(carrying)
		}
	})
	sharedLeaves := make([]merkle.Hash, len(n.all))
	for i, c := range w.all {
		for k := 0; c != nil && k < len(c.parts); k++ {
			j := c.parts[k].Index
			if !c.parts[k].isLocal(f.c.contingencies.Named[i]) {
				sharedLeaves[i], w.shared[j] = c.digest, append(w.shared[j], c)
			}
			if list := listOf(c.kind, j, regions); c.fate == guarded {
				w.lists[list] = append(w.lists[list], c)
			}
		}
	}
	w.sharedTree = merkle.New(sharedLeaves)
	w.committed = Docket{Busy: n.busy, Census: n.census(f.c.contingencies.Named), Fleet: n.fleet, Remnants: n.remnants, SharedRoot: w.sharedTree.Root()}
	w.commitLists()
	return w
}

func (n *faults) census(named []grid.NamedContingency) Census {
	c := Census{Held: make([]int, len(n.holdings))}
	for i, f := range n.all {
		gap := Gap{i + 1, membersNamed(&named[i])}
		for k := 0; f != nil && k < len(f.parts); k++ {
			c.Held[f.parts[k].Index] += len(f.parts[k].Members)
			gap.Members -= len(f.parts[k].Members)
		}
		if gap.Members > 0 {
			c.Gaps = append(c.Gaps, gap)
		}
	}
	return c
}

// commitLists puts them in order.
func (w *filing) commitLists() {
	leaves, tops := make([]merkle.Hash, len(w.lists)), make([]Grade, len(w.lists))
	w.tails, w.boundsMW = make([][]Tail, len(w.lists)), make([]float32, len(w.lists))
	spread(len(w.lists), func(i int) {
		list := w.lists[i]
		slices.SortFunc(list, strongestFirst)
		w.tails[i] = tailsOfNamed(list, i%len(w.shared))
		leaves[i], tops[i] = w.tails[i][0].leaf(), w.tails[i][0].Grade
		if at := slices.IndexFunc(list, func(c *filed) bool { return c.grade != unbounded }); at >= 0 {
			w.boundsMW[i] = topOf(boundMW(list[at].grade))
		}
	})
	w.tree = merkle.New(leaves)
	w.committed.Tops, w.committed.Root = tops, w.tree.Root()
}

// filed is nil if w is.
func (w *filing) filed() filedList {
	if w == nil {
		return nil
	}
	return w.all
}

// raise has each region's strongest outage allow for its lists. w may be nil.
func (w *filing) raise(topsMW []float32) {
	for i := 0; w != nil && i < len(w.boundsMW); i++ {
		topsMW[i%len(topsMW)] = max(topsMW[i%len(topsMW)], w.boundsMW[i])
	}
}

// A selection is what one region is to be shown of the others' lists.
type selection struct {
	*filing
	regionIndex int
	shown       map[int]bool // by number
	lengths     map[int]int  // of the starts, by list
	hasKind     [kinds]bool
}

// docketFor returns nil if w is. feared is as Patch.fears gives it.
func (w *filing) docketFor(to *watched, v *View, give Give, feared []dread, priced []Priced) *Docket {
	if w == nil {
		return nil
	}
	own, regions := w.flows[to.regionIndex], len(feared)
	s := &selection{filing: w, regionIndex: to.regionIndex, shown: map[int]bool{}, lengths: map[int]int{}}
	fleet := to.screener.named.solved
	ofUnits := own.unitFears(v, own.flows, give, fleet, w.boundsMW[listOf(producers, 0, regions):], issuedMargin)
	feared = slices.Concat(feared, to.knotFears(feared), ofUnits)
	for list, d := range feared {
		if list%regions == to.regionIndex {
			s.lengths[list] = 0
			continue
		}
		if len(w.lists[list]) > 0 && !ruledOut(w.lists[list][0].grade, d.fear) {
			s.showFeared(list, to.sifter(d, list%regions, kind(list/regions), foldingMargin))
		}
	}
	for _, p := range priced {
		s.showPriced(p.Outage, regions)
	}
	for k := range kinds {
		s.showOneOf(k, regions)
	}
	return s.docket(to.Patch)
}

// showFeared adds the start of a list that the reader's fear does not rule out. It folds the entries that a sifter clears.
func (s *selection) showFeared(list int, sifter *sifter) {
	for at, c := range s.lists[list] {
		if ruledOut(c.grade, sifter.fear) {
			return
		}
		if sifter.clears(c.grade, c.sides[sifter.regionIndex]) {
			s.lengths[list] = at + 1
		} else {
			s.show(list, at)
		}
	}
}

// show adds an entry of a list. The region works out for itself any in which it has a part.
func (s *selection) show(list, at int) {
	c := s.lists[list][at]
	s.lengths[list] = max(s.lengths[list], at+1)
	if c.partOf(s.regionIndex) == nil {
		s.shown[c.number], s.hasKind[c.kind] = true, true
	}
}

func (s *selection) showPriced(outage, regions int) {
	_, number := grid.SplitOutage(outage)
	if number == 0 || number > len(s.all) || s.shown[number] {
		return
	}
	if c := s.all[number-1]; c != nil && c.fate == guarded && c.partOf(s.regionIndex) == nil {
		list := listOf(c.kind, c.parts[0].Index, regions)
		s.show(list, slices.Index(s.lists[list], c))
	}
}

// showOneOf sees that the region is shown some contingency of a kind, if there is any elsewhere: see checkShowsEnough.
func (s *selection) showOneOf(k kind, regions int) {
	for step := 1; step < regions; step++ {
		list := listOf(k, (s.regionIndex+step)%regions, regions) // its path is much like that of the region's own
		for at := range s.lists[list] {
			if s.hasKind[k] {
				return
			}
			s.show(list, at)
		}
	}
}

func (s *selection) docket(to *Patch) *Docket {
	d := s.committed
	d.Fleet, d.Remnants = d.Fleet.excerpt(to), nil
	for _, r := range s.committed.Remnants {
		d.Remnants = append(d.Remnants, *r.excerpt(to))
	}
	for _, list := range slices.Sorted(maps.Keys(s.lengths)) {
		if len(s.lists[list]) == 0 {
			continue
		}
		start := Start{List: list, Rest: s.tails[list][s.lengths[list]], Path: s.tree.Path(list)}
		for _, c := range s.lists[list][:s.lengths[list]] {
			e := Entry{Number: c.number, Grade: c.grade, Digest: c.digest}
			if s.shown[c.number] {
				e = Entry{Number: c.number, Grade: c.grade, Parts: c.carrying, filed: c}
			}
			e.Sides = c.sides[list%len(s.shared)]
			delete(s.shown, c.number) // its parts go only once
			start.Entries = append(start.Entries, e)
		}
		d.Starts = append(d.Starts, start)
	}
	for _, c := range s.shared[s.regionIndex] {
		own := slices.IndexFunc(c.parts, func(part Part) bool { return part.Index == s.regionIndex })
		others := slices.Concat(c.carrying[:own], c.carrying[own+1:])
		d.Shared = append(d.Shared, Shared{c.number, c.digests[own], others, s.sharedTree.Path(c.number - 1)})
	}
	return &d
}
