package sparse

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASearchThatStopsEarlyFindsTheTruePieces(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := 1 + random.IntN(40)
		edges, nodes := make([]Edge, random.IntN(2*n)), make([]int, random.IntN(9))
		for i := range edges {
			edges[i] = Edge{From: random.IntN(n), To: random.IntN(n)}
		}
		for i := range nodes {
			nodes[i] = random.IntN(n)
		}
		to := random.IntN(len(edges) + 1)
		from := max(to-random.IntN(8), 0)
		got := NewGraph(edges, n).PiecesAround(nodes, from, to)
		want, _ := Pieces(slices.Concat(edges[:from], edges[to:]), n)
		for _, a := range nodes {
			for _, b := range nodes {
				if joined := want[a] == want[b]; (got(a) == got(b)) != joined {
					t.Fatalf("seed %d: nodes %d and %d are joined: %t", seed, a, b, joined)
				}
			}
		}
	}
}
