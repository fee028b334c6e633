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
