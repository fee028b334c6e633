package sparse

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// An Edge carries Weight times the potential at From less that at To. Weight
// may be negative, and edges may be parallel.
type Edge struct {
	From, To int
	Weight   float64
}

// Drain subtracts from x what the edges carry away from each node at the
// given potentials.
func Drain(x []float64, edges []Edge, potential []float64) {
	for _, e := range edges {
		flow := float64(e.Weight * (potential[e.From] - potential[e.To]))
		x[e.From] -= flow
		x[e.To] += flow
	}
}

// Pieces numbers the connected pieces of a network of n nodes. It returns each
// node's piece, and each piece's first node.
func Pieces(edges []Edge, n int) (piece, first []int) {
	parent := make([]int, n)
	for node := range parent {
		parent[node] = node
	}
	root := func(node int) int {
		for parent[node] != node {
			parent[node] = parent[parent[node]]
			node = parent[node]
		}
		return node
	}
	for _, e := range edges {
		a, b := root(e.From), root(e.To)
		parent[max(a, b)] = min(a, b)
	}
	piece = make([]int, n)
	for node := range piece {
		if r := root(node); r != node {
			piece[node] = piece[r]
		} else {
			piece[node], first = len(first), append(first, node)
		}
	}
	return piece, first
}

// Runs cuts a list of edges where each run ends. No two runs share a node, but for what follows the last.
type Runs []int

// each calls do for all the edges. The runs go side by side, so every node meets its edges in the list's own order.
func (r Runs) each(edges []Edge, do func([]Edge)) {
	const edgeNs = 5
	if len(r) == 0 {
		do(edges)
		return
	}
	end := r[len(r)-1]
	dense.InRuns(end, edgeNs, func(from, to int) {
		first, _ := slices.BinarySearch(r, from+1)
		last, _ := slices.BinarySearch(r, to+1)
		do(edges[r.start(first):r.start(last)])
	})
	do(edges[end:])
}

func (r Runs) start(run int) int {
	if run == 0 {
		return 0
	}
	return r[run-1]
}
