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

func TestTrailsMeetWhereTheyFirstShareAStretch(t *testing.T) {
	const side = 20
	random := rand.New(rand.NewPCG(1, 1))
	f, err := Ground(append(mesh(side, 0, random), Edge{side * side, side*side + 1, 1}), side*side+2)
	if err != nil {
		t.Fatal(err)
	}
	tree := f.Tree()
	sets := []*Trails{tree.Trails(nil), tree.Trails([]int{side * side, side*side + 1})}
	for range 50 {
		sets = append(sets, tree.Trails([]int{random.IntN(side * side), random.IntN(side * side)}))
	}
	junctions := NewJunctions(sets)
	for _, a := range sets {
		for j, got := range junctions.Meetings(a) {
			if want := append(a.Shared(sets[j], nil), Stretch{-1, -1, 0})[0]; int(got.Here) != want.Here || int(got.There) != want.There {
				t.Fatalf("they meet at %v, and not %v", got, want)
			}
		}
	}
}
