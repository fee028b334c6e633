package sparse

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/dense"
)

// mesh returns a square grid of nodes with weights over four decades, of which
// a share are negative.
func mesh(side int, negative float64, random *rand.Rand) (edges []Edge) {
	for node := range side * side {
		for _, to := range []int{node + 1, node + side} {
			if to < side*side && (to == node+side || to%side > 0) {
				weight := math.Pow(10, 4*random.Float64())
				if random.Float64() < negative {
					weight = -weight
				}
				edges = append(edges, Edge{node, to, weight})
			}
		}
	}
	return append(edges, edges[0]) // one parallel edge
}

func TestPotentialsCarryTheInjectionsAndTheEquivalentAgrees(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		side := 2 + trial%12
		edges, keep := mesh(side, 0.1*float64(trial%3), random), make([]bool, side*side)
		injection := make([]float64, len(keep))
		for node := range keep {
			keep[node], injection[node] = random.IntN(8) == 0, random.NormFloat64()
		}
		f, err := Shrink(edges, keep, MaxWork)
		if err != nil {
			t.Fatal(err)
		}
		held := make([]float64, len(f.Kept))
		for i := range held {
			held[i] = random.Float64()
		}
		potential, reduced := slices.Clone(injection), slices.Clone(injection)
		f.Solve(potential, held)
		f.Reduce(reduced)
		Drain(injection, edges, potential)
		Drain(reduced, f.Edges, potential)
		for node, left := range injection {
			if slices.Contains(f.Kept, node) {
				left -= reduced[node]
			} else if keep[node] {
				t.Fatalf("trial %d: node %d was not kept", trial, node)
			}
			if !(math.Abs(left) < 1e-6) {
				t.Fatalf("trial %d: %g is left over at node %d", trial, left, node)
			}
		}
	}
}

func TestEightSolvesAtOnceAgreeWithOneAtATime(t *testing.T) {
	const side = 30
	random := rand.New(rand.NewPCG(1, 1))
	f, err := Ground(mesh(side, 0, random), side*side)
	if err != nil {
		t.Fatal(err)
	}
	together, alone := make([]dense.Eight, side*side), make([][]float64, 8)
	for k := range alone {
		alone[k] = make([]float64, side*side)
		for range k {
			node := random.IntN(side * side)
			alone[k][node], together[node][k] = 1, 1
		}
		f.Solve(alone[k], nil)
	}
	f.SolveEight(together)
	for k := range alone {
		for node, want := range alone[k] {
			if got := together[node][k]; !(math.Abs(got-want) < 1e-12) {
				t.Fatalf("solve %d gives node %d the potential %g, not %g", k, node, got, want)
			}
		}
	}
}

func TestANodeWhoseWeightsCancelIsPutOffOrKept(t *testing.T) {
	edges := []Edge{{0, 1, 5}, {1, 2, -5}, {0, 2, 1}, {3, 4, 1}}
	for _, c := range []struct {
		keep []bool
		kept []int
	}{
		{[]bool{true, false, false, false, false}, []int{0, 4}},
		{[]bool{true, false, true, false, false}, []int{0, 1, 2, 4}},
	} {
		if f, err := Shrink(edges, c.keep, MaxWork); err != nil || !slices.Equal(f.Kept, c.kept) {
			t.Errorf("kept %v (%v), want %v", f.Kept, err, c.kept)
		}
	}
	if piece, first := Pieces(edges, 6); !slices.Equal(piece, []int{0, 0, 0, 1, 1, 2}) || !slices.Equal(first, []int{0, 3, 5}) {
		t.Errorf("the pieces are %v, starting at %v", piece, first)
	}
}

func TestTheOrderOfRemovalKeepsTheFactorSparse(t *testing.T) {
	const side = 100 // removing nodes row by row would take side entries for each
	f, err := Ground(mesh(side, 0, rand.New(rand.NewPCG(1, 1))), side*side)
	if err != nil || len(f.to) > 25*side*side {
		t.Errorf("the factor has %d entries: %v", len(f.to), err)
	}
}

func TestAHostileNetworkCannotExhaustMemory(t *testing.T) {
	keep, star := make([]bool, 1<<15), []Edge{}
	for node := 1; node < len(keep); node++ {
		keep[node], star = true, append(star, Edge{0, node, 1})
	}
	if _, err := Shrink(star, keep, MaxWork); !errors.Is(err, ErrTooDense) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkEliminate(b *testing.B) {
	edges := mesh(200, 0, rand.New(rand.NewPCG(1, 1)))
	for b.Loop() {
		if f, err := Ground(edges, 200*200); err != nil || len(f.Kept) != 1 {
			b.Fatal(err)
		}
	}
}
