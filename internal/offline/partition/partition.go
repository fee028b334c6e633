// Package partition cuts a graph into connected parts of given sizes, with few
// edges between them, by recursive multilevel bisection.
package partition

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Split assigns each of the vertices 0 to n-1 a part, from 0 to len(shares)-1.
// There must be at least one share and at most n, all positive.
//
// No part is empty. In a connected graph every part is connected, and its size
// is as nearly in proportion to its share as that allows. The result depends on
// nothing but the arguments.
func Split(n int, edges [][2]int, shares []float64) []int {
	g := newGraph(n)
	for _, e := range edges {
		g.join(e[0], e[1], 1)
	}
	// Chaining islands with edges that cost nothing to cut lets everything
	// below assume a connected graph.
	_, firsts := g.pieces(make([]bool, n))
	for i := 1; i < len(firsts); i++ {
		g.join(firsts[i-1], firsts[i], 0)
	}
	names, part := make([]int, n), make([]int, n)
	for v := range names {
		names[v] = v
	}
	split(g, names, shares, 0, part)
	return part
}

// split numbers the parts of g from first. names maps g's vertices to the caller's.
func split(g *graph, names []int, shares []float64, first int, part []int) {
	if len(shares) == 1 {
		for _, name := range names {
			part[name] = first
		}
		return
	}
	random := rand.New(rand.NewPCG(uint64(first), uint64(len(shares))))
	left := bisect(g, sum(shares[:len(shares)/2])/sum(shares), random)
	a, aNames := g.side(left, true, names)
	b, bNames := g.side(left, false, names)
	k := partsFor(len(aNames), len(bNames), shares)
	var wg sync.WaitGroup
	wg.Go(func() { split(a, aNames, shares[:k], first, part) })
	split(b, bNames, shares[k:], first+k, part)
	wg.Wait()
}

// partsFor decides how many parts the left side gets from the size that it
// really came out, so that errors do not pile up from level to level.
func partsFor(left, right int, shares []float64) int {
	want := sum(shares) * float64(left) / float64(left+right)
	k, have := 1, shares[0]
	for ; k < len(shares)-1 && math.Abs(have+shares[k]-want) < math.Abs(have-want); k++ {
		have += shares[k]
	}
	return min(max(k, len(shares)-right), left)
}

func sum[T int | float64](values []T) (total T) {
	for _, v := range values {
		total += v
	}
	return total
}

type edge struct{ to, weight int }

// A graph's vertex stands for size vertices of the caller's.
type graph struct {
	edges [][]edge
	size  []int
}

func newGraph(n int) *graph { return &graph{make([][]edge, n), slices.Repeat([]int{1}, n)} }

// join adds weight to the edge between u and v.
func (g *graph) join(u, v, weight int) {
	if u != v {
		g.point(u, v, weight)
		g.point(v, u, weight)
	}
}

func (g *graph) point(u, v, weight int) {
	for i, e := range g.edges[u] {
		if e.to == v {
			g.edges[u][i].weight += weight
			return
		}
	}
	g.edges[u] = append(g.edges[u], edge{v, weight})
}

// side returns the subgraph on one side of a cut, and its vertices' names.
func (g *graph) side(left []bool, which bool, names []int) (*graph, []int) {
	index := make([]int, len(left))
	var kept []int
	for v := range left {
		if left[v] == which {
			index[v] = len(kept)
			kept = append(kept, names[v])
		}
	}
	sub := newGraph(len(kept))
	for v, edges := range g.edges {
		for _, e := range edges {
			if left[v] == which && left[e.to] == which {
				sub.edges[index[v]] = append(sub.edges[index[v]], edge{index[e.to], e.weight})
			}
		}
	}
	return sub, kept
}

// pieces labels each vertex with its connected piece of its own side of a cut,
// and returns the first vertex of each piece.
func (g *graph) pieces(left []bool) (piece, firsts []int) {
	piece = slices.Repeat([]int{-1}, len(left))
	var queue []int
	for start := range left {
		if piece[start] >= 0 {
			continue
		}
		piece[start], queue = len(firsts), append(queue[:0], start)
		for i := 0; i < len(queue); i++ {
			for _, e := range g.edges[queue[i]] {
				if piece[e.to] < 0 && left[e.to] == left[start] {
					piece[e.to], queue = len(firsts), append(queue, e.to)
				}
			}
		}
		firsts = append(firsts, start)
	}
	return piece, firsts
}
