package partition

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func lattice(side int) (edges [][2]int) {
	for v := range side * side {
		if v%side > 0 {
			edges = append(edges, [2]int{v - 1, v})
		}
		if v >= side {
			edges = append(edges, [2]int{v - side, v})
		}
	}
	return edges
}

// measure returns each part's size, the edges cut, and the connected pieces.
func measure(edges [][2]int, part []int, parts int) (sizes []int, cutEdges, pieces int) {
	inside := newGraph(len(part))
	for _, e := range edges {
		if part[e[0]] == part[e[1]] {
			inside.join(e[0], e[1], 1)
		} else {
			cutEdges++
		}
	}
	sizes = make([]int, parts)
	for _, p := range part {
		sizes[p]++
	}
	_, firsts := inside.pieces(make([]bool, len(part)))
	return sizes, cutEdges, len(firsts)
}

func TestALatticeIsCutEvenlyAndCheaply(t *testing.T) {
	edges, shares := lattice(64), slices.Repeat([]float64{1}, 16)
	part := Split(64*64, edges, shares)
	sizes, cutEdges, pieces := measure(edges, part, 16)
	const squares = 6 * 64 // the edges that sixteen squares would cut
	if slices.Min(sizes) < 230 || slices.Max(sizes) > 282 || cutEdges > squares*5/4 || pieces != 16 {
		t.Errorf("sizes %v, %d edges cut, %d pieces", sizes, cutEdges, pieces)
	}
	if !slices.Equal(part, Split(64*64, edges, shares)) {
		t.Error("the same graph was split in two ways")
	}
}

func TestUnequalSharesAreHonoured(t *testing.T) {
	edges, shares := lattice(50), []float64{1500, 50, 700, 250}
	sizes, _, _ := measure(edges, Split(2500, edges, shares), 4)
	for i, want := range shares {
		if got := float64(sizes[i]); got < 0.85*want || got > 1.15*want {
			t.Errorf("sizes %v, want about %v", sizes, shares)
		}
	}
}

func TestNoPartIsEmptyOrInPiecesOnTreesStarsAndIslands(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := 1 + random.IntN(120)
		parts, hubs, islands := 1+random.IntN(n), 1+random.IntN(n), seed%4 == 0
		var edges [][2]int
		for v := 1; v < n; v++ {
			if !islands || random.IntN(4) > 0 {
				edges = append(edges, [2]int{v, random.IntN(min(v, hubs))})
			}
		}
		sizes, _, pieces := measure(edges, Split(n, edges, slices.Repeat([]float64{1}, parts)), parts)
		if slices.Min(sizes) == 0 || !islands && pieces != parts {
			t.Fatalf("seed %d: sizes %v in %d pieces", seed, sizes, pieces)
		}
	}
}
