package sparse

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// Setting up a front pays from this many nodes on, of which so many are twins.
const leastFront, leastTwins = 16, 3

// A front is a run of removals in which each node's neighbours are the rest of
// the run, in order, and then the same other nodes. This is also called a
// supernode. Most of a large network's factor is in fronts, where the work can be
// done on dense lists, several times faster than through lists of neighbours.
type front struct{ first, end int } // positions in removals

// removeTwins follows the removal of a star's centre, which has joined all the
// tips to one another. A tip that has no other neighbour is a twin. Removing it
// adds no edge, so no node is better to remove next, and all the twins go at once.
func (g *graph) removeTwins(star []arc, f *Factor) {
	var twins, others []int32
	for _, a := range star {
		if len(g.arcs[a.to]) == len(star)-1 && !g.keep[a.to] {
			twins = append(twins, a.to)
		} else {
			others = append(others, a.to)
		}
	}
	if len(twins) < leastTwins {
		return
	}
	nodes := slices.Concat(twins, others)
	for i, node := range nodes {
		g.slot[node] = int32(i + 1)
	}
	weights, first := g.weightsBetween(nodes), len(f.removals)
	for i, node := range twins {
		var pivot, size float64
		for _, weight := range weights[i] {
			pivot, size = pivot+weight, size+math.Abs(weight)
		}
		if !(math.Abs(pivot) > soundPivot*size) { // it and the rest go back to the queue
			break
		}
		f.makeRoom(len(weights[i]))
		for k, weight := range weights[i] {
			f.to, f.share = append(f.to, nodes[i+1+k]), append(f.share, weight/pivot)
			dense.AddScaled(weights[i+1+k], weight/pivot, weights[i][k+1:])
		}
		f.removals = append(f.removals, removal{node, int32(len(f.to)), 1 / pivot})
		g.release(g.arcs[node])
		g.arcs[node], g.removed[node], g.rank[node] = nil, true, 0
		g.work += int64(len(weights[i]) * len(weights[i]) / 2)
	}
	if first < len(f.removals) {
		f.fronts = append(f.fronts, front{first, len(f.removals)})
	}
	g.setWeights(nodes, weights)
	for _, node := range nodes {
		g.slot[node] = 0
	}
}

// weightsBetween returns, for each of the nodes that slot numbers, the weights
// of its edges to those that come after it.
func (g *graph) weightsBetween(nodes []int32) [][]float64 {
	size := len(nodes) * (len(nodes) - 1) / 2
	g.cells = slices.Grow(g.cells[:0], size)
	weights, cells := make([][]float64, len(nodes)), g.cells[:size]
	for i, node := range nodes {
		weights[i], cells = cells[:len(nodes)-1-i], cells[len(nodes)-1-i:]
		for _, a := range g.arcs[node] {
			if j := int(g.slot[a.to]) - 1; j > i {
				weights[i][j-i-1] = a.weight
			}
		}
	}
	return weights
}

// setWeights writes such weights back to both ends of their edges, and drops the
// edges of the nodes that were removed meanwhile.
func (g *graph) setWeights(nodes []int32, weights [][]float64) {
	for i, node := range nodes {
		if g.removed[node] {
			continue
		}
		arcs := g.arcs[node][:0]
		for _, a := range g.arcs[node] {
			if g.removed[a.to] {
				continue
			}
			if j := int(g.slot[a.to]) - 1; j >= 0 {
				a.weight = weights[min(i, j)][max(i, j)-min(i, j)-1]
			}
			arcs = append(arcs, a)
		}
		g.arcs[node] = arcs
		g.work += int64(len(arcs))
		g.enqueue(node)
	}
}

// gather copies the numbers at a front's nodes, and then at their other
// neighbours, into the memory of values.
func (f *Factor) gather(values, x []float64, run front) []float64 {
	to, _ := f.star(run.first)
	values = append(slices.Grow(values[:0], len(to)+1), x[f.removals[run.first].node])
	for _, node := range to {
		values = append(values, x[node])
	}
	return values
}

// reduceFront is Reduce for one front. It returns its scratch memory.
func (f *Factor) reduceFront(x []float64, run front, scratch []float64) []float64 {
	values := f.gather(scratch, x, run)
	for i := range run.end - run.first {
		if injection := values[i]; injection != 0 {
			_, share := f.star(run.first + i)
			dense.AddScaled(values[i+1:], injection, share)
		}
	}
	to, _ := f.star(run.first)
	for i, node := range to {
		x[node] = values[i+1]
	}
	return values
}

// extendFront is Extend for one front. It returns its scratch memory.
func (f *Factor) extendFront(x []float64, run front, scratch []float64) []float64 {
	values := f.gather(scratch, x, run)
	for i, r := range slices.Backward(f.removals[run.first:run.end]) {
		_, share := f.star(run.first + i)
		values[i] = float64(values[i]*r.inverse) + dense.Dot(share, values[i+1:])
		x[r.node] = values[i]
	}
	return values
}
