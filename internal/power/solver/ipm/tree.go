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
	wantedLimbs   = 64
	leastLimbWork = 20_000 // products of blocks
	panelColumns  = 32     // of the trunk, which take up all before them side by side
)

// divide cuts the tree, and returns an order of the nodes that keeps each limb together. That order makes the same fill.
func (f *factor) divide() (order []int, t tree) {
	below, total := make([]int, len(f.columns)), 0 // the work of each column's subtree
	for j, c := range f.columns {
		work := len(c.rows) * (entryNs/productNs + len(c.rows)/2)
		below[j], total = below[j]+work, total+work
		if len(c.rows) > 1 {
			below[c.rows[1]] += below[j]
		}
	}
	most := max(total/wantedLimbs, leastLimbWork)
	inTrunk := func(j int32) bool { return below[j] > most }
	limbOf, limbs, filled := make([]int, len(f.columns)), 0, most
	for j, c := range slices.Backward(f.columns) {
		switch {
		case inTrunk(int32(j)):
		case len(c.rows) > 1 && !inTrunk(c.rows[1]):
			limbOf[j] = limbOf[c.rows[1]]
		default:
			if filled+below[j] > most {
				limbs, filled = limbs+1, 0
			}
			limbOf[j], filled = limbs-1, filled+below[j]
		}
	}
	nodes := make([][]int, limbs+1) // of each limb, and then of the trunk
	for j, node := range f.order {
		if inTrunk(int32(j)) {
			limbOf[j] = limbs
		}
		nodes[limbOf[j]] = append(nodes[limbOf[j]], node)
	}
	for _, list := range nodes[:limbs] {
		t.limbs = append(t.limbs, limb{t.trunk, t.trunk + int32(len(list))})
		t.trunk += int32(len(list))
	}
	return slices.Concat(nodes...), t
}

// before returns those of the earlier columns that have a row for this one, and come before some column.
func (c *column) before(j int32) []entry {
	at, _ := slices.BinarySearchFunc(c.earlier, j, func(e entry, j int32) int { return cmp.Compare(e.column, j) })
	return c.earlier[:at]
}
