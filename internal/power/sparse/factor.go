// Package sparse solves the linear equations of a network: given what is
// injected at each node, find the potentials that carry it away.
//
// It factors the network's Laplacian as L D L' by removing one node at a time
// and joining that node's neighbours with equivalent edges (the star-mesh
// transform, or Kron reduction). Working on edges rather than matrix entries
// has two merits. A pivot is a sum of weights, never a difference, so it keeps
// its digits. And if some nodes are spared, the edges left between them are
// the network's equivalent at those nodes.
//
// Every processor gets the same bits, so a witness can insist on a leader's exact
// LODFs. For that, each product that meets a sum is converted to float64, which
// forbids the compiler to fuse the two.
package sparse

// A Factor is a network with all nodes removed but the Kept ones. It is never
// modified, so goroutines may share it.
type Factor struct {
	// Kept lists, ascending, the nodes that were to be kept, and those that
	// could not be removed: the last of each connected piece, and, after
	// Shrink alone, any whose weights cancel.
	Kept []int
	// Edges join the kept nodes. They are ascending, with From < To.
	Edges []Edge

	nodes    []int32 // 0, 1, 2 and so on, for dense.Scatter
	removals []removal
	work     int64
	fronts   []front   // ascending
	to       []int32   // each removed node's neighbours, one after another
	share    []float64 // the part of its injection that each of them takes
	linked   links
}

type removal struct {
	node, end int32 // end bounds its part of to and share
	inverse   float64
}

// star returns the neighbours that the k-th removed node had, and their shares.
func (f *Factor) star(k int) (to []int32, share []float64) {
	start, end := int32(0), f.removals[k].end
	if k > 0 {
		start = f.removals[k-1].end
	}
	return f.to[start:end], f.share[start:end]
}

// Reduce is the first half of a solve. Given each node's injection in x, it
// leaves at each kept node the equivalent injection there.
func (f *Factor) Reduce(x []float64) {
	var scratch []float64
	fronts := f.fronts
	for k := 0; k < len(f.removals); k++ {
		if len(fronts) > 0 && fronts[0].first == k {
			scratch = f.reduceFront(x, fronts[0], scratch)
			k, fronts = fronts[0].end-1, fronts[1:]
		} else if injection := x[f.removals[k].node]; injection != 0 {
			to, share := f.star(k)
			for i, node := range to {
				x[node] += float64(share[i] * injection)
			}
		}
	}
}

// Extend is the second half. Given x as Reduce left it, but with potentials
// written at the kept nodes, it leaves every node's potential in x.
func (f *Factor) Extend(x []float64) {
	var scratch []float64
	fronts := f.fronts
	for k := len(f.removals) - 1; k >= 0; k-- {
		if last := len(fronts) - 1; last >= 0 && fronts[last].end == k+1 {
			scratch = f.extendFront(x, fronts[last], scratch)
			k, fronts = fronts[last].first, fronts[:last]
			continue
		}
		r := f.removals[k]
		to, share := f.star(k)
		potential := float64(x[r.node] * r.inverse)
		for i, node := range to {
			potential += float64(share[i] * x[node])
		}
		x[r.node] = potential
	}
}

// Solve turns the injections in x into potentials, with the kept nodes held at
// the given ones, or at zero if held is nil.
func (f *Factor) Solve(x, held []float64) {
	f.Reduce(x)
	for i, node := range f.Kept {
		x[node] = 0
		if held != nil {
			x[node] = held[i]
		}
	}
	f.Extend(x)
}

// Size is the number of multiplications in a Reduce, or in an Extend.
func (f *Factor) Size() int { return len(f.share) }

// Work counts the updates of edges that the elimination took.
func (f *Factor) Work() int64 { return f.work }

// Order lists the nodes as they were removed, and then the kept ones.
func (f *Factor) Order() []int {
	order := make([]int, 0, len(f.removals)+len(f.Kept))
	for _, r := range f.removals {
		order = append(order, int(r.node))
	}
	return append(order, f.Kept...)
}
