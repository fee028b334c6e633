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
	places sync.Pool // of scratch: where each row is in the column at hand
	workNs int64
}

type column struct {
	rows      []int32 // ascending, starting with its own
	laplacian []wide
	entries   []block // what is left of the matrix once the earlier columns are gone
	shares    []block // minus those times the inverse of the first; but the first share is minus that inverse
	earlier   []entry // the columns that have a row for this one
	inLimb    int     // how many of the rows are not the trunk's: see tree.go
	fromLimbs int     // likewise of the earlier columns, which come first
	signals   []use
	fixed     [2]bool // by kind: that unknown does not move
}

type entry struct{ column, position int32 }

// A use is a signal's terms from one column on, with columns in place of nodes.
type use struct {
	signal int
	terms  []term
}

const (
	fewSignals    = 100 // after no more new ones, the old order of elimination is still good
	hubNeighbours = 400 // such as the ends of an outage that is the worst for hundreds of lines
)

// analyse finds the shape of the factor.
func (p *Problem) analyse() (*factor, error) {
	neighbours := p.neighbours()
	if p.order == nil || len(p.signals) > p.ordered+fewSignals {
		if err := p.reorder(neighbours); err != nil {
			return nil, err
		}
	}
	for node := len(p.order); node < len(p.nodes); node++ {
		p.order = slices.Insert(p.order, 0, node)
	}
	f, _ := shape(neighbours, p.order)
	order, cut := f.divide()
	f, columnOf := shape(neighbours, order)
	f.tree = cut
	f.allocate()
	for j, node := range f.order {
		f.columns[j].fixed[angle] = p.nodes[node].isBudget
		f.columns[j].fixed[price] = node >= len(p.parent) && !p.nodes[node].isBudget
	}
	for _, root := range p.roots {
		f.columns[columnOf[root]].fixed[angle] = true
	}
	f.place(p, columnOf)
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
	shared := make([][][]term, len(p.nodes))
	share := func(terms []term) {
		for _, t := range terms {
			shared[t.node] = append(shared[t.node], terms)
		}
	}
	for _, l := range p.lines {
		share(l.terms)
	}
	for i := range p.signals {
		share(p.signals[i].terms)
	}
	neighbours, seenBy := make([][]int32, len(p.nodes)), slices.Repeat([]int{-1}, len(p.nodes))
	for node, lists := range shared {
		for _, terms := range lists {
			for _, t := range terms {
				if seenBy[t.node] != node {
					seenBy[t.node], neighbours[node] = node, append(neighbours[node], t.node)
				}
			}
		}
	}
	return neighbours
}

// shape finds each column's rows. A column hands its rows on to the first of them.
func shape(neighbours [][]int32, order []int) (f *factor, columnOf []int32) {
	f, columnOf = &factor{order: order, columns: make([]column, len(order))}, make([]int32, len(order))
	for j, node := range order {
		columnOf[node] = int32(j)
	}
	for j := range int32(len(f.columns)) {
		c := &f.columns[j]
		c.rows = append(c.rows, j)
		for _, node := range neighbours[f.order[j]] {
			if columnOf[node] > j {
				c.rows = append(c.rows, columnOf[node])
			}
		}
		slices.Sort(c.rows)
		c.rows = slices.Clone(slices.Compact(c.rows))
		if len(c.rows) > 1 {
			heir := &f.columns[c.rows[1]]
			heir.rows = append(heir.rows, c.rows[2:]...)
		}
	}
	return f, columnOf
}

// allocate makes room for the numbers, and tells each column of the earlier ones that have a row for it.
func (f *factor) allocate() {
	f.places.New = func() any { return new(make([]int32, len(f.columns))) }
	size := 0
	for j := range int32(len(f.columns)) {
		c := &f.columns[j]
		for position, row := range c.rows[1:] {
			f.columns[row].earlier = append(f.columns[row].earlier, entry{j, int32(1 + position)})
		}
		c.inLimb, _ = slices.BinarySearch(c.rows, f.trunk)
		c.fromLimbs = len(c.before(f.trunk))
		size += len(c.rows)
		f.workNs += int64(len(c.rows) * (entryNs + productNs*len(c.rows)/2))
	}
	laplacian, entries, shares := make([]wide, size), make([]block, size), make([]block, size)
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
		terms = slices.Clone(terms)
		for i := range terms {
			terms[i].node = columnOf[terms[i].node]
		}
		slices.SortFunc(terms, func(a, b term) int { return cmp.Compare(a.node, b.node) })
		return terms
	}
	for _, l := range p.lines {
		terms := byColumn(l.terms)
		for i, t := range terms {
			c := &f.columns[t.node]
			for _, u := range terms[i:] {
				at, _ := slices.BinarySearch(c.rows, u.node)
				c.laplacian[at] = addProduct(c.laplacian[at], product(t.times, exactly(l.weight)), u.times)
			}
		}
	}
	for signal := range p.signals {
		terms := byColumn(p.signals[signal].terms)
		for i, t := range terms {
			f.columns[t.node].signals = append(f.columns[t.node].signals, use{signal, terms[i:]})
		}
		f.workNs += int64(len(terms) * (termNs + addendNs*len(terms)/2))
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
	for _, u := range c.signals {
		s := &p.signals[u.signal]
		weight := product(s.weight, u.terms[0].times)
		if s.kind == price {
			weight = negative(weight)
		}
		for _, t := range u.terms {
			c.entries[at[t.node]].addProduct(s.kind, s.kind, weight, t.times)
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

// solve turns what each node's equations lack, with each signal's total, into the changes of its unknowns.
func (f *factor) solve(p *Problem, lacks, changes []pair) {
	v := make([]pair, len(f.order))
	gather := func(j int32) {
		v[j] = lacks[f.order[j]]
		for _, u := range f.columns[j].signals {
			s := &p.signals[u.signal]
			v[j][s.kind] = addProduct(v[j][s.kind], u.terms[0].times, s.total)
		}
	}
	pass := func(j int32, rows int) {
		c := &f.columns[j]
		for i := 1; i < rows; i++ {
			v[c.rows[i]].add(&c.shares[i], &v[j])
		}
	}
	settle := func(j int32) {
		c, sum := &f.columns[j], pair{}
		v[j] = pair{negative(v[j][0]), negative(v[j][1])}
		for i, row := range c.rows {
			sum.addTransposed(&c.shares[i], &v[row])
		}
		v[j], changes[f.order[j]] = sum, sum
	}
	end := int32(len(v))
	dense.InParallel(len(f.limbs), func(k int) {
		for j := f.limbs[k].from; j < f.limbs[k].to; j++ {
			gather(j)
		}
		for j := f.limbs[k].from; j < f.limbs[k].to; j++ {
			pass(j, f.columns[j].inLimb)
		}
	})
	dense.InParallel(int(end-f.trunk), func(k int) {
		j := f.trunk + int32(k)
		gather(j)
		sum := v[j]
		for _, e := range f.columns[j].earlier[:f.columns[j].fromLimbs] {
			sum.add(&f.columns[e.column].shares[e.position], &v[e.column])
		}
		v[j] = sum
	})
	for j := f.trunk; j < end; j++ {
		pass(j, len(f.columns[j].rows))
	}
	for j := end - 1; j >= f.trunk; j-- {
		settle(j)
	}
	dense.InParallel(len(f.limbs), func(k int) {
		for j := f.limbs[k].to - 1; j >= f.limbs[k].from; j-- {
			settle(j)
		}
	})
}
