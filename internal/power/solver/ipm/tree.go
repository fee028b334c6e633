package ipm

import (
	"cmp"
	"slices"
)

// A column's parent is the first of its other rows, and a column needs only those below it in that tree. So the tree is
// cut into limbs, which are worked on side by side, and the trunk that joins them. The cut follows from the factor's
// shape alone, and fixes the order of every sum. So the number of cores changes no bit.
type tree struct {
	limbs []limb
	trunk int32 // its first column; it has all the rest
}

// A limb is a run of columns that holds whole subtrees.
type limb struct{ from, to int32 }

const (
	wantedLimbs  = 64
	leastLimbNs  = 80_000
	panelColumns = 32 // of the trunk, which take up all before them side by side
)

// divided returns the factor whose columns have some rows, in an order that keeps each limb together. That order
// makes the same fill, and leaves each column's rows ascending.
func divided(rows [][]int32, nodes []int) (f *factor, columnOf []int32) {
	order, t := divide(rows)
	f = &factor{tree: t, order: make([]int, len(order)), columns: make([]column, len(order))}
	f.spans = make([]span, len(order)+1)
	for j, old := range order {
		f.order[j], f.spans[j+1].entry = nodes[old], f.spans[j].entry+int32(len(rows[old]))
	}
	f.rows = make([]int32, 0, f.spans[len(order)].entry)
	moved := inverse(order)
	for j, old := range order {
		for _, row := range rows[old] {
			f.rows = append(f.rows, moved[row])
		}
		f.columns[j].rows = f.rows[f.spans[j].entry:]
	}
	return f, inverse(f.order)
}

// divide cuts the tree, and lists the columns limb by limb.
func divide(columns [][]int32) (order []int, t tree) {
	below := make([]int64, len(columns)) // the work of each column's subtree
	for j, rows := range columns {
		below[j] += workOf(rows)
		if len(rows) > 1 {
			below[rows[1]] += below[j]
		}
	}
	most := max(workOf(columns...)/wantedLimbs, leastLimbNs)
	inTrunk := func(j int32) bool { return below[j] > most }
	limbOf, limbs, filled := make([]int32, len(columns)), int32(0), most
	for j, rows := range slices.Backward(columns) {
		switch {
		case inTrunk(int32(j)):
		case len(rows) > 1 && !inTrunk(rows[1]):
			limbOf[j] = limbOf[rows[1]]
		default:
			if filled+below[j] > most {
				limbs, filled = limbs+1, 0
			}
			limbOf[j], filled = limbs-1, filled+below[j]
		}
	}
	lists, order := bucketed(int(limbs)+1, func(put func(int32, int)) { // of each limb, and then of the trunk
		for j := range columns {
			if inTrunk(int32(j)) {
				limbOf[j] = limbs
			}
			put(limbOf[j], j)
		}
	})
	for _, list := range lists[:limbs] {
		t.limbs = append(t.limbs, limb{t.trunk, t.trunk + int32(len(list))})
		t.trunk += int32(len(list))
	}
	return order, t
}

// before returns those of the earlier columns that have a row for this one, and come before some column.
func (c *column) before(j int32) []entry {
	at, _ := slices.BinarySearchFunc(c.earlier, j, func(e entry, j int32) int { return cmp.Compare(e.column, j) })
	return c.earlier[:at]
}
