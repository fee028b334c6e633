package sparse

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Whatever a drain lost, the solve that follows would carry across the network.
func TestADrainLosesNothingOfFlowsThatLieInTheFineParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ring := []Edge{{0, 1, 1e18}, {1, 2, 1e18}, {2, 3, 1e18}, {3, 0, 1e18}, {0, 2, 1e18}}
	for range 100 {
		potentials := NewVector([]float64{35, 35, 35, 35}, true)
		for node := range potentials.Fine {
			potentials.Fine[node] = 1e-15 * random.NormFloat64() / 3
		}
		x, sum := NewVector(make([]float64, 4), true), Wide{}
		x.Drain(ring, potentials)
		for node := range x.Coarse {
			sum = sum.Plus(x.At(node))
		}
		if x.Coarse[0] == 0 || !(math.Abs(sum.Coarse) < 1e-24) {
			t.Fatalf("%g is lost of %v", sum.Coarse, x.Coarse)
		}
	}
}

// The breakers' pulls and flows cancel but for a few thousands, and the line's must keep all its digits beside them.
func TestABalanceLosesNothingBesideHugeAmounts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	edges := []Edge{{0, 1, 1e18}, {1, 2, 1.1e18}, {2, 3, 1234.5}, {2, 0, 0.7e18}}
	for range 100 {
		potentials, b := NewVector(make([]float64, 4), true), NewBalance(4)
		for node := range potentials.Coarse {
			potentials.Set(node, exactSum(7000*random.Float64(), 1e-13*random.Float64()))
		}
		for _, e := range []Edge{edges[0], edges[1], edges[3]} {
			b.Move(e, Wide{Coarse: -potentials.Between(e.From, e.To)})
		}
		b.Drain(edges, nil, potentials)
		left := b.Left()
		if lost := left.At(0).Plus(left.At(1)).Plus(left.At(2)).Plus(left.At(3)); left.Coarse[3] == 0 || !(math.Abs(lost.Coarse) < 1e-22) {
			t.Fatalf("%g is lost of %v", lost.Coarse, left.Coarse)
		}
	}
}
