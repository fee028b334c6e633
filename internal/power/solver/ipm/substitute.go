package ipm

import "tieline.dev/tieline/internal/power/dense"

// An iteration factorises once and solves four or five times. Each solve reads the whole factor twice, and that
// is far larger than a cache. So what it reads lies in flat lists, in the order of the columns.

// A sweep is the factor as a solve reads it.
type sweep struct {
	spans  []span // by column, and one more for the end
	rows   []int32
	shares []block
	// sinks has, for each of those, which of the sums it adds to. That is its row's, but a limb has its own for each row of the trunk.
	sinks  []int32
	inlets [][]int32 // by column of the trunk, those sums
	uses   []use
	sums   []block // scratch: a row of a block adds up to one equation's
}

// A span is where a column's entries and uses begin.
type span struct{ entry, use int32 }

// drain gives every entry its sink.
func (f *factor) drain() {
	count := int32(len(f.columns))
	f.sinks, f.inlets = append([]int32(nil), f.rows...), make([][]int32, count-f.trunk)
	for _, l := range f.limbs {
		first := count
		for i := f.spans[l.from].entry; i < f.spans[l.to].entry; i++ {
			if f.rows[i] < f.trunk {
				continue
			}
			inlets := &f.inlets[f.rows[i]-f.trunk]
			if len(*inlets) == 0 || (*inlets)[len(*inlets)-1] < first {
				*inlets, count = append(*inlets, count), count+1
			}
			f.sinks[i] = (*inlets)[len(*inlets)-1]
		}
	}
	f.sums = make([]block, count)
}

// solve turns what each node's equations lack, with each signal's total if there are any, into the changes of its unknowns.
func (f *factor) solve(lacks []pair, totals []wide, changes []pair) {
	end := int32(len(f.columns))
	clear(f.sums[f.trunk:])
	dense.InParallel(len(f.limbs), func(k int) {
		l := f.limbs[k]
		for j := l.from; j < l.to; j++ {
			f.gather(j, lacks, totals)
		}
		for j := l.from; j < l.to; j++ {
			f.pass(j)
		}
	})
	dense.InRuns(int(end-f.trunk), entryNs, func(from, to int) {
		for k := from; k < to; k++ {
			j := f.trunk + int32(k)
			f.gather(j, lacks, totals)
			for i := range f.inlets[k] {
				addGathered(&f.sums[j], f.inlets[k][i:], ones, f.sums)
			}
		}
	})
	for j := f.trunk; j < end; j++ {
		f.pass(j)
	}
	for j := end - 1; j >= f.trunk; j-- {
		changes[f.order[j]] = f.settle(j)
	}
	dense.InParallel(len(f.limbs), func(k int) {
		for j := f.limbs[k].to - 1; j >= f.limbs[k].from; j-- {
			changes[f.order[j]] = f.settle(j)
		}
	})
}

var ones = []block{{coarse: [4]float64{1, 1, 1, 1}}}

// gather starts a column's sum.
func (f *factor) gather(j int32, lacks []pair, totals []wide) {
	sum := lacks[f.order[j]]
	for i := f.spans[j].use; totals != nil && i < f.spans[j+1].use; i++ {
		u := &f.uses[i]
		sum[u.kind] = addProduct(sum[u.kind], u.times, totals[u.signal])
	}
	f.sums[j] = block{[4]float64{0: sum[0].Coarse, 2: sum[1].Coarse}, [4]float64{0: sum[0].Fine, 2: sum[1].Fine}}
}

// pass hands a column's sum on to its other rows, and leaves minus that sum in both entries of each row.
func (f *factor) pass(j int32) {
	sum, from, to := &f.sums[j], f.spans[j].entry+1, f.spans[j+1].entry
	a, b := sum.at(0, 0).Plus(sum.at(0, 1)), sum.at(1, 0).Plus(sum.at(1, 1))
	addScattered(f.sums, f.sinks[from:to], f.shares[from:to], &pair{a, b})
	sum.fillRows(negative(a), negative(b))
}

// settle returns a column's changes, and leaves them in the place of its sum.
func (f *factor) settle(j int32) pair {
	sum, from, to := block{}, f.spans[j].entry, f.spans[j+1].entry
	addGathered(&sum, f.rows[from:to], f.shares[from:to], f.sums)
	a, b := sum.at(0, 0).Plus(sum.at(1, 0)), sum.at(0, 1).Plus(sum.at(1, 1))
	f.sums[j].fillRows(a, b)
	return pair{a, b}
}
