package ipm

import (
	"cmp"
	"slices"
)

// A column's parent is the first of its other rows, and a column needs only those below it in that tree. So the tree is
// cut into limbs, which are worked on side by side, and the trunk that joins them. The cut follows from the factor's
// shape alone, and fixes the order of every sum. So the number of cores changes no bit.
type tree struct {
	limbs [][]int32 // each has whole subtrees, and is ascending
	trunk []int32   // ascending
}

const (
	wantedLimbs   = 64
	leastLimbWork = 20_000 // products of blocks
	panelColumns  = 32     // of the trunk, which take up all before them side by side
)

// divide cuts the tree.
func (f *factor) divide() {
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
	limbOf, filled := make([]int, len(f.columns)), most
	for j, c := range slices.Backward(f.columns) {
		switch {
		case inTrunk(int32(j)):
		case len(c.rows) > 1 && !inTrunk(c.rows[1]):
			limbOf[j] = limbOf[c.rows[1]]
		default:
			if filled+below[j] > most {
				f.limbs, filled = append(f.limbs, nil), 0
			}
			limbOf[j], filled = len(f.limbs)-1, filled+below[j]
		}
	}
	for j := range int32(len(f.columns)) {
		c := &f.columns[j]
		if !inTrunk(j) {
			f.limbs[limbOf[j]], c.fromLimbs = append(f.limbs[limbOf[j]], j), len(c.earlier)
			for c.inLimb < len(c.rows) && !inTrunk(c.rows[c.inLimb]) {
				c.inLimb++
			}
			continue
		}
		ofLimbs := slices.DeleteFunc(slices.Clone(c.earlier), func(e entry) bool { return inTrunk(e.column) })
		ofTrunk := slices.DeleteFunc(c.earlier, func(e entry) bool { return !inTrunk(e.column) })
		f.trunk, c.fromLimbs, c.earlier = append(f.trunk, j), len(ofLimbs), append(ofLimbs, ofTrunk...)
	}
}

// fromTrunk returns the trunk's columns that have a row for this one: those before some column, and the rest.
func (c *column) fromTrunk(first int32) (before, rest []entry) {
	all := c.earlier[c.fromLimbs:]
	at, _ := slices.BinarySearchFunc(all, first, func(e entry, j int32) int { return cmp.Compare(e.column, j) })
	return all[:at], all[at:]
}
