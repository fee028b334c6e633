package ipm

import (
	"cmp"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// With the responses eliminated, Newton's equations for the changes of angles and prices are
//
//	[ H   L ] [ dθ ]
//	[ L  -D ] [ dλ ]
//
// where H sums weight × a a' over the limits, and D does so over the offers. A node's angle and price are
// eliminated together, so the factor has the shape of the Laplacian's. Neither H nor D is ever negative, so
// such a pivot is sound whenever the Laplacian's own would be, and one order serves every iteration.

// A factor is the block LDL' of that matrix. Its columns, and the rows in them, go by the order of elimination.
type factor struct {
	order   []int // the node of each column
	columns []column
	tree
	sweep
	terms  []term    // the signals', with columns in place of nodes
	places sync.Pool // of scratch: where each row is in the column at hand
	workNs int64
}

type column struct {
	rows      []int32 // ascending, starting with its own
	laplacian []wide
	entries   []block // what is left of the matrix once the earlier columns are gone
	shares    []block // minus those times the inverse of the first; but the first share is minus that inverse
	earlier   []entry // the columns that have a row for this one
	fromLimbs int     // how many of those, which come first, are not the trunk's: see tree.go
	signals   []use
	constants []constant
	fixed     [2]bool // by kind: that unknown does not move
}

type entry struct{ column, position int32 }

// A use is a signal's term for one column.
type use struct {
	signal, kind int32
	times        wide
	from, to     int32 // its terms for later columns, among the factor's
}

const (
	// The old order of elimination is tried while the signals have grown by one part in fewSignals at most.
	// It is kept while the factor's work has grown by one part in littleWork at most.
	fewSignals, littleWork = 16, 4
	hubNeighbours          = 400 // such as the ends of an outage that is the worst for hundreds of lines
)

// analyse finds the shape of the factor.
func (p *Problem) analyse() (*factor, error) {
	neighbours := p.neighbours()
	var rows [][]int32
	if p.order != nil && len(p.signals) <= p.ordered+p.ordered/fewSignals {
		var added []int
		for node := len(p.order); node < len(p.nodes); node++ {
			added = append(added, node)
		}
		p.order = append(added, p.order...)
		rows = shape(neighbours, p.order)
	}
	if rows == nil || workOf(rows...) > p.orderedNs+p.orderedNs/littleWork {
		if err := p.reorder(neighbours); err != nil {
			return nil, err
		}
		rows = shape(neighbours, p.order)
		p.orderedNs = workOf(rows...)
	}
	f, columnOf := divided(rows, p.order)
	f.allocate()
	for j, node := range f.order {
		f.columns[j].fixed[angle] = p.nodes[node].isBudget
		f.columns[j].fixed[price] = node >= len(p.parent) && !p.nodes[node].isBudget
	}
	for _, root := range p.roots {
		f.columns[columnOf[root]].fixed[angle] = true
	}
	f.place(p, columnOf)
	f.placeLosses(p, columnOf)
	p.workNs += f.workNs
	return f, nil
}

// reorder takes the order in which package sparse would eliminate the buses. That is by minimum degree, but puts
// off any bus whose reactances cancel. Edges that are too faint to change a pivot stand for the limits.
// Hubs go last but for the roots, as they would anyway. Leaving them out makes the search many times faster.
func (p *Problem) reorder(neighbours [][]int32) error {
	edges, keep, isRoot := slices.Clone(p.edges), make([]bool, len(p.nodes)), make([]bool, len(p.nodes))
	for node, list := range neighbours {
		keep[node] = len(list) > hubNeighbours
	}
	for _, x := range p.losses {
		keep[x.node] = true
	}
	for node, list := range neighbours {
		for _, other := range list {
			if node < int(other) && !keep[node] && !keep[other] {
				edges = append(edges, sparse.Edge{From: node, To: int(other), Weight: 1e-30})
			}
		}
	}
	for _, root := range p.roots {
		keep[root], isRoot[root] = true, true
	}
	eliminated, err := sparse.Shrink(edges, keep, sparse.MaxWork)
	if err != nil {
		return err
	}
	// An overload whose neighbours are all hubs has no edge, so it is left over. After the hubs, all such would fill one dense block.
	p.order = eliminated.Order()
	p.order = p.order[:len(p.order)-len(eliminated.Kept)]
	var last []int
	for _, node := range eliminated.Kept {
		if node >= len(p.parent) && !keep[node] {
			p.order = append(p.order, node)
		} else if !isRoot[node] {
			last = append(last, node)
		}
	}
	p.order = slices.Concat(p.order, last, p.roots)
	p.ordered = len(p.signals)
	p.workNs += entryNs*int64(len(edges)) + orderingNs*eliminated.Work()
	return nil
}

// neighbours lists, for each node, the nodes that share a line or a signal with it.
func (p *Problem) neighbours() [][]int32 {
	all := make([][]term, 0, len(p.lines)+len(p.signals))
	for _, l := range p.lines {
		all = append(all, l.terms)
	}
	for i := range p.signals {
		all = append(all, p.signals[i].terms)
	}
	shared, _ := bucketed(len(p.nodes), func(put func(int32, int32)) {
		for i, terms := range all {
			for _, t := range terms {
				put(t.node, int32(i))
			}
		}
	})
	neighbours, seenBy := make([][]int32, len(p.nodes)), slices.Repeat([]int{-1}, len(p.nodes))
	for node, lists := range shared {
		neighbours[node] = make([]int32, 0, len(lists))
		for _, i := range lists {
			for _, t := range all[i] {
				if seenBy[t.node] != node {
					seenBy[t.node], neighbours[node] = node, append(neighbours[node], t.node)
				}
			}
		}
	}
	for _, x := range p.losses {
		x.links(func(a, b int32, _ wide) {
			neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
		})
	}
	return neighbours
}

// bucketed sorts what each puts, which it must do twice alike, into n lists. Those lie end to end in all.
func bucketed[T any](n int, each func(put func(int32, T))) (lists [][]T, all []T) {
	ends := make([]int32, n+1)
	each(func(at int32, _ T) { ends[at+1]++ })
	for at := range n {
		ends[at+1] += ends[at]
	}
	lists, all = make([][]T, n), make([]T, ends[n])
	for at := range lists {
		lists[at] = all[ends[at]:ends[at+1]]
	}
	each(func(at int32, x T) {
		all[ends[at]] = x
		ends[at]++
	})
	return lists, all
}

func inverse(order []int) []int32 {
	placeOf := make([]int32, len(order))
	for j, x := range order {
		placeOf[x] = int32(j)
	}
	return placeOf
}

// shape finds each column's rows. A column hands its rows on to the first of them.
func shape(neighbours [][]int32, order []int) [][]int32 {
	rows, columnOf := make([][]int32, len(order)), inverse(order)
	seenBy, lastChild, sibling := slices.Repeat([]int32{-1}, len(order)), slices.Repeat([]int32{-1}, len(order)), make([]int32, len(order))
	var list []int32
	for j := range int32(len(order)) {
		list = append(list[:0], j)
		add := func(row int32) {
			if row > j && seenBy[row] != j {
				seenBy[row], list = j, append(list, row)
			}
		}
		for _, node := range neighbours[order[j]] {
			add(columnOf[node])
		}
		for child := lastChild[j]; child >= 0; child = sibling[child] {
			for _, row := range rows[child] {
				add(row)
			}
		}
		slices.Sort(list)
		rows[j] = slices.Clone(list)
		if len(list) > 1 {
			sibling[j], lastChild[list[1]] = lastChild[list[1]], j
		}
	}
	return rows
}

// workOf is what columns with these rows cost an iteration, in nanoseconds.
func workOf(columns ...[]int32) (ns int64) {
	for _, rows := range columns {
		ns += int64(len(rows) * (entryNs + productNs*len(rows)/2))
	}
	return ns
}

// allocate makes room for the numbers, and tells each column of the earlier ones that have a row for it.
func (f *factor) allocate() {
	f.places.New = func() any { return new(make([]int32, len(f.columns))) }
	earlier, _ := bucketed(len(f.columns), func(put func(int32, entry)) {
		for j := range f.columns {
			for position, row := range f.columns[j].rows[1:] {
				put(row, entry{int32(j), int32(1 + position)})
			}
		}
	})
	for j := range f.columns {
		c := &f.columns[j]
		c.earlier = earlier[j]
		c.fromLimbs = len(c.before(f.trunk))
		f.workNs += workOf(c.rows)
	}
	f.drain()
	size := len(f.rows)
	laplacian, entries, shares := make([]wide, size), make([]block, size), make([]block, size)
	f.shares = shares
	for j := range f.columns {
		c := &f.columns[j]
		n := len(c.rows)
		c.laplacian, c.entries, c.shares = laplacian[:n], entries[:n], shares[:n]
		laplacian, entries, shares = laplacian[n:], entries[n:], shares[n:]
	}
}

// place enters the lines and the signals in the columns.
func (f *factor) place(p *Problem, columnOf []int32) {
	byColumn := func(terms []term) []term {
		f.terms = append(f.terms, terms...)
		terms = f.terms[len(f.terms)-len(terms):]
		for i := range terms {
			terms[i].node = columnOf[terms[i].node]
		}
		slices.SortFunc(terms, func(a, b term) int { return cmp.Compare(a.node, b.node) })
		return terms
	}
	for _, l := range p.lines {
		terms := byColumn(l.terms)
		f.terms = f.terms[:0]
		for i, t := range terms {
			c := &f.columns[t.node]
			for _, u := range terms[i:] {
				at, _ := slices.BinarySearch(c.rows, u.node)
				c.laplacian[at] = addProduct(c.laplacian[at], product(t.times, exactly(l.weight)), u.times)
			}
		}
	}
	f.terms = slices.Grow(f.terms, 3*len(p.signals))
	for signal := range p.signals {
		terms := byColumn(p.signals[signal].terms)
		f.workNs += int64(len(terms) * (termNs + addendNs*len(terms)/2))
	}
	uses, all := bucketed(len(f.columns), func(put func(int32, use)) {
		at := int32(0)
		for i := range p.signals {
			s := &p.signals[i]
			for end := at + int32(len(s.terms)); at < end; at++ {
				put(f.terms[at].node, use{int32(i), int32(s.kind), f.terms[at].times, at + 1, end})
			}
		}
	})
	f.uses = all
	for j := range f.columns {
		f.columns[j].signals, f.spans[j+1].use = uses[j], f.spans[j].use+int32(len(uses[j]))
	}
}

// factorise works through the columns from the left, at the signals' present weights.
func (f *factor) factorise(p *Problem) {
	f.sideBySide(len(f.limbs), func(k int, at []int32) {
		for j := f.limbs[k].from; j < f.limbs[k].to; j++ {
			f.begin(p, &f.columns[j], at)
			finish(&f.columns[j], at)
		}
	})
	trunk, first := f.columns[f.trunk:], f.trunk
	f.sideBySide(len(trunk), func(k int, at []int32) { f.begin(p, &trunk[k], at) })
	at := f.places.Get().(*[]int32)
	defer f.places.Put(at)
	for panel := range slices.Chunk(trunk, panelColumns) {
		f.sideBySide(len(panel), func(k int, at []int32) {
			c := &panel[k]
			c.locate(at)
			f.subtract(c, c.before(first)[c.fromLimbs:], at)
		})
		for k := range panel {
			c := &panel[k]
			c.locate(*at)
			f.subtract(c, c.earlier[len(c.before(first)):], *at)
			finish(c, *at)
		}
		first += panelColumns
	}
}

// sideBySide is dense.InParallel, with scratch for each call.
func (f *factor) sideBySide(n int, do func(i int, at []int32)) {
	dense.InParallel(n, func(i int) {
		at := f.places.Get().(*[]int32)
		defer f.places.Put(at)
		do(i, *at)
	})
}

func (c *column) locate(at []int32) {
	for position, row := range c.rows {
		at[row] = int32(position)
	}
}

// begin gives a column the matrix's entries, less what the limbs' columns take from them.
func (f *factor) begin(p *Problem, c *column, at []int32) {
	c.locate(at)
	for position, l := range c.laplacian {
		c.entries[position] = block{[4]float64{1: l.Coarse, 2: l.Coarse}, [4]float64{1: l.Fine, 2: l.Fine}}
	}
	for _, x := range c.constants {
		c.entries[at[x.row]].addProduct(x.rowKind, x.columnKind, x.value, exactly(1))
	}
	for _, u := range c.signals {
		kind, weight := int(u.kind), product(p.weights[u.signal], u.times)
		if kind == price {
			weight = negative(weight)
		}
		c.entries[0].addProduct(kind, kind, weight, u.times)
		for _, t := range f.terms[u.from:u.to] {
			c.entries[at[t.node]].addProduct(kind, kind, weight, t.times)
		}
	}
	f.subtract(c, c.earlier[:c.fromLimbs], at)
}

func (f *factor) subtract(c *column, earlier []entry, at []int32) {
	for _, e := range earlier {
		k := &f.columns[e.column]
		addProducts(c.entries, at, k.rows[e.position:], k.shares[e.position:], &k.entries[e.position])
	}
}

func finish(c *column, at []int32) {
	clear(c.shares)
	c.shares[0] = c.negativeInverse()
	addProducts(c.shares, at, c.rows[1:], c.entries[1:], &c.shares[0])
}

// negativeInverse inverts the column's pivot, less any unknown that is fixed.
func (c *column) negativeInverse() (inverse block) {
	pivot := &c.entries[0]
	h, l, d := pivot.at(angle, angle), pivot.at(price, angle), pivot.at(price, price)
	switch {
	case c.fixed[angle] && d.Coarse == 0: // nothing pins this price, as with a full room whose units are all at their limits, so it stays
	case c.fixed[angle]:
		inverse.set(price, price, negative(reciprocal(d)))
	case c.fixed[price]:
		inverse.set(angle, angle, negative(reciprocal(h)))
	default:
		scale := reciprocal(addProduct(product(l, l), negative(h), d))
		across := negative(product(l, scale))
		inverse.set(angle, angle, product(d, scale))
		inverse.set(price, price, product(h, scale))
		inverse.set(angle, price, across)
		inverse.set(price, angle, across)
	}
	return inverse
}
