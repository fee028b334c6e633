package partition

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	attempts     = 4    // whole bisections, of which the best is kept
	seeds        = 6    // first cuts tried on the coarsest graph
	coarsest     = 40   // vertices at which coarsening stops
	sizeSlack    = 0.02 // how far the smaller side may be off for free
	maxPasses    = 4    // of refinement, at each level
	patience     = 50   // moves without a gain, after which a pass ends
	imbalanceFee = 10   // being a tenth off in size is as bad as twice the cut
)

// bisect cuts a connected graph of two vertices or more into two connected
// sides, with about that fraction of it on the left.
func bisect(g *graph, fraction float64, random *rand.Rand) []bool {
	total := float64(sum(g.size))
	goal := target{left: fraction * total, smaller: min(fraction, 1-fraction) * total}
	return best(attempts, func() *cut {
		c := multilevel(g, goal, random)
		c.keepLargestPiece(true)
		c.keepLargestPiece(false)
		return c
	}).left
}

type target struct{ left, smaller float64 }

func best(tries int, try func() *cut) *cut {
	winner := try()
	for range tries - 1 {
		if c := try(); c.badness() < winner.badness() {
			winner = c
		}
	}
	return winner
}

// multilevel cuts a coarser copy of g, where single moves shift whole
// districts, and then refines that cut on g itself.
func multilevel(g *graph, goal target, random *rand.Rand) *cut {
	if n := len(g.size); n > coarsest {
		if coarse, parent := g.coarsen(random); len(coarse.size) < n*19/20 {
			rough, left := multilevel(coarse, goal, random), make([]bool, n)
			for v := range left {
				left[v] = rough.left[parent[v]]
			}
			return newCut(g, goal, left).refine()
		}
	}
	return best(seeds, func() *cut { return newCut(g, goal, g.grow(random.IntN(len(g.size)), goal)).refine() })
}

// coarsen merges each vertex with the free neighbour that it is most tightly
// bound to for that neighbour's size.
func (g *graph) coarsen(random *rand.Rand) (coarse *graph, parent []int) {
	parent, coarse = slices.Repeat([]int{-1}, len(g.size)), new(graph)
	for _, v := range random.Perm(len(parent)) {
		if parent[v] >= 0 {
			continue
		}
		mate, size, bond := v, g.size[v], -1.0
		for _, e := range g.edges[v] {
			if b := float64(e.weight) / float64(g.size[e.to]); parent[e.to] < 0 && b > bond {
				mate, size, bond = e.to, g.size[v]+g.size[e.to], b
			}
		}
		parent[v], parent[mate] = len(coarse.size), len(coarse.size)
		coarse.size = append(coarse.size, size)
	}
	coarse.edges = make([][]edge, len(coarse.size))
	for v, edges := range g.edges {
		for _, e := range edges {
			if v < e.to {
				coarse.join(parent[v], parent[e.to], e.weight)
			}
		}
	}
	return coarse, parent
}

// grow spreads the left side outwards from a seed, and leaves the right side
// at least one vertex.
func (g *graph) grow(seed int, goal target) []bool {
	left, queue, size := make([]bool, len(g.size)), []int{seed}, g.size[seed]
	left[seed] = true
	for i := 0; i < len(queue); i++ {
		for _, e := range g.edges[queue[i]] {
			if !left[e.to] && float64(size+g.size[e.to]/2) < goal.left && len(queue) < len(left)-1 {
				left[e.to], queue, size = true, append(queue, e.to), size+g.size[e.to]
			}
		}
	}
	return left
}

// A cut tracks its weight and balance as vertices change sides.
type cut struct {
	*graph
	goal                        target
	left                        []bool
	gain                        []int // the weight that moving each vertex would save
	weight, leftSize, totalSize int
}

func newCut(g *graph, goal target, left []bool) *cut {
	c := &cut{graph: g, goal: goal, left: left, gain: make([]int, len(left)), totalSize: sum(g.size)}
	for v, edges := range g.edges {
		if left[v] {
			c.leftSize += g.size[v]
		}
		for _, e := range edges {
			if left[v] == left[e.to] {
				c.gain[v] -= e.weight
				continue
			}
			c.gain[v] += e.weight
			if left[v] {
				c.weight += e.weight
			}
		}
	}
	return c
}

func (c *cut) badness() float64 {
	if c.leftSize == 0 || c.leftSize == c.totalSize {
		return math.Inf(1)
	}
	off := math.Abs(float64(c.leftSize)-c.goal.left) / c.goal.smaller
	return float64(c.weight+1) * (1 + imbalanceFee*max(0, off-sizeSlack))
}

func (c *cut) move(v int) {
	c.weight, c.gain[v], c.left[v] = c.weight-c.gain[v], -c.gain[v], !c.left[v]
	if c.left[v] {
		c.leftSize += c.size[v]
	} else {
		c.leftSize -= c.size[v]
	}
	for _, e := range c.edges[v] {
		if c.left[e.to] == c.left[v] {
			c.gain[e.to] -= 2 * e.weight
		} else {
			c.gain[e.to] += 2 * e.weight
		}
	}
}

// refine is the method of Fiduccia and Mattheyses: move the best vertex off
// the heavier side even at a loss, and go back to the best cut seen.
func (c *cut) refine() *cut {
	for pass := 0; pass < maxPasses && c.improve(); pass++ {
	}
	return c
}

func (c *cut) improve() bool {
	seen := make([]bool, len(c.left))
	var border, moved []int
	for v, edges := range c.edges {
		if slices.ContainsFunc(edges, func(e edge) bool { return c.left[e.to] != c.left[v] }) {
			seen[v], border = true, append(border, v)
		}
	}
	kept, least := 0, c.badness()
	for len(moved) < kept+patience {
		i := c.bestMove(border)
		if i < 0 {
			break
		}
		v := border[i]
		c.move(v)
		moved, border = append(moved, v), slices.Delete(border, i, i+1)
		for _, e := range c.edges[v] {
			if !seen[e.to] {
				seen[e.to], border = true, append(border, e.to)
			}
		}
		if b := c.badness(); b < least {
			kept, least = len(moved), b
		}
	}
	for _, v := range moved[kept:] {
		c.move(v)
	}
	return kept > 0
}

// bestMove scans the whole border, which in a power grid is short.
func (c *cut) bestMove(border []int) int {
	heavier, found := float64(c.leftSize) > c.goal.left, -1
	for i, v := range border {
		if c.left[v] == heavier && (found < 0 || c.gain[v] >= c.gain[border[found]]) {
			found = i
		}
	}
	return found
}

// keepLargestPiece hands a side's other pieces to the other side. Each touches
// that side, so doing this for both in turn leaves both connected.
func (c *cut) keepLargestPiece(side bool) {
	piece, firsts := c.pieces(c.left)
	sizes := make([]int, len(firsts))
	for v, p := range piece {
		if c.left[v] == side {
			sizes[p] += c.size[v]
		}
	}
	largest := slices.Index(sizes, slices.Max(sizes))
	for v, p := range piece {
		if c.left[v] == side && p != largest {
			c.move(v)
		}
	}
}
