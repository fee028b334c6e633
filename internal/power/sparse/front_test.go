package sparse

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkFronts solves a network that must have fronts, and checks the flows.
func checkFronts(t *testing.T, edges []Edge, keep []bool, random *rand.Rand) {
	t.Helper()
	f, err := Shrink(edges, keep, MaxWork)
	if err != nil || len(f.fronts) == 0 {
		t.Fatalf("the factor has no front: %v", err)
	}
	injection, held := make([]float64, len(keep)), make([]float64, len(f.Kept))
	for node := range injection {
		injection[node] = random.NormFloat64()
		if keep[node] && !slices.Contains(f.Kept, node) {
			t.Fatalf("node %d was not kept", node)
		}
	}
	for i := range held {
		held[i] = random.Float64()
	}
	for _, wide := range []bool{false, true} {
		potential, left := NewVector(slices.Clone(injection), wide), slices.Clone(injection)
		reduced := potential.Solve(f, Vector{Coarse: held})
		Drain(left, edges, potential.Coarse)
		for i, node := range f.Kept {
			left[node] -= reduced.Coarse[i]
		}
		for _, e := range f.Edges { // give back what the equivalent carries
			flow := e.Weight * potential.Between(e.From, e.To)
			left[e.From], left[e.To] = left[e.From]+flow, left[e.To]-flow
		}
		for node, amount := range left {
			if !(math.Abs(amount) < 1e-6) {
				t.Fatalf("%g is left over at node %d (wide: %v)", amount, node, wide)
			}
		}
	}
}

func TestFrontsCarryTheInjections(t *testing.T) {
	const side = 30
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 12 {
		keep := make([]bool, side*side)
		for range trial {
			keep[random.IntN(len(keep))] = true
		}
		checkFronts(t, mesh(side, 0.1*float64(trial%3), random), keep, random)
	}
}

// All nodes are joined to all. Once nodes 0 to 4 are gone, node 5's weights sum
// to zero, and its front must stop short of it.
func TestATwinWhoseWeightsCancelIsPutOff(t *testing.T) {
	const nodes = 20
	var edges []Edge
	for from := range nodes {
		for to := from + 1; to < nodes; to++ {
			edges = append(edges, Edge{from, to, 1})
		}
	}
	// Removing five nodes raises the weights between the other fifteen to 20/15.
	edges = append(edges, Edge{5, 6, -14 * 20.0 / 15})
	checkFronts(t, edges, make([]bool, nodes), rand.New(rand.NewPCG(1, 1)))
}
