package dense

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestLanesHaveTheSameBitsWithoutVectors(t *testing.T) {
	random, x := rand.New(rand.NewPCG(1, 2)), make([]Lanes, 6)
	for i := range x {
		for lane := range x[i] {
			x[i][lane] = random.NormFloat64()
		}
	}
	x[5][7] = math.NaN()
	run := func() (sum, sizes Lanes, largest float64) {
		var out Lanes
		Mix(&sum, x, []int32{3, 0, 3, 1}, []float64{0.3, -0.7, 1e-9, 5})
		sizes[2] = 1e9
		largest = Apart(&out, &sum, &x[2], &x[5], &sizes, 1.7)
		return sum, sizes, largest
	}
	sum, sizes, largest := run()
	defer func(had bool) { hasVectors = had }(hasVectors)
	hasVectors = false
	if plainSum, plainSizes, plain := run(); sum != plainSum || sizes != plainSizes || largest != plain || largest == 0 {
		t.Errorf("with vectors %v %v %v, and without %v %v %v", sum, sizes, largest, plainSum, plainSizes, plain)
	}
}
