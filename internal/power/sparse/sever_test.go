package sparse

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFloodsThatStopEarlyFindTheTrueFragments(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := 1 + random.IntN(40)
		edges := make([]Edge, 1+random.IntN(2*n))
		for i := range edges {
			edges[i] = Edge{From: random.IntN(n), To: random.IntN(n)}
		}
		web := NewWeb(edges, n)
		for range 2 { // the second finds whatever the first has left behind
			cut, left := random.Perm(len(edges))[:1+random.IntN(min(len(edges), 8))], slices.Clone(edges)
			for _, edge := range cut {
				left[edge].To = left[edge].From
			}
			piece, _ := Pieces(left, n)
			fragments, ends := web.Sever(cut)
			for i, edge := range cut {
				for side, end := range [2]int{edges[edge].From, edges[edge].To} {
					for node := range n {
						if joined := piece[node] == piece[end]; web.has(fragments, ends[i][side], node) != joined {
							t.Fatalf("seed %d: nodes %d and %d are joined: %t", seed, node, end, joined)
						}
					}
				}
			}
		}
	}
}

func (w *Web) has(fragments []Fragment, i, node int) bool {
	listed := func(f Fragment) bool { return slices.Contains(f.Nodes, node) }
	if fragments[i].Nodes != nil {
		return listed(fragments[i])
	}
	return w.Piece[node] == fragments[i].Piece && !slices.ContainsFunc(fragments, listed)
}
