package dense

import (
	"math"
	"math/rand/v2"
	"slices"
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
		spread := []Lanes{x[4], sum}
		Spread(&x[0], spread, []int32{1, 0, 1}, []float64{0.7, 3, -1e-9})
		sum = spread[1]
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

func TestGatherApartHasTheSameBitsWithoutVectors(t *testing.T) {
	random, x := rand.New(rand.NewPCG(3, 4)), make([]WideEight, 4)
	for i := range x {
		for lane := range x[i].Coarse {
			x[i].Coarse[lane], x[i].Fine[lane] = 1+1e-14*random.NormFloat64(), 1e-17*random.NormFloat64()
		}
	}
	run := func() Eight {
		step := Eight{3: 1e-13}
		GatherApart(&step, &x[1], x, []int32{3, 0, 1, 2}, []float64{0.3, -0.7, 9, 5})
		return step
	}
	step := run()
	defer func(had bool) { hasVectors = had }(hasVectors)
	hasVectors = false
	if plain := run(); step != plain || step[7] == 0 {
		t.Errorf("with vectors %v, and without %v", step, plain)
	}
}

func TestAllWithinMissesNoPlace(t *testing.T) {
	for n := range 27 {
		list := slices.Repeat([]float64{-2}, n)
		if !AllWithin(2, list) {
			t.Errorf("a list of %d that are at the bound fails", n)
		}
		for at := range n {
			for _, wrong := range []float64{math.Nextafter(2, 3), -3, math.NaN(), math.Inf(-1)} {
				list[at] = wrong
				if AllWithin(2, list) {
					t.Errorf("%g passes at place %d of %d", wrong, at, n)
				}
			}
			list[at] = 2
		}
	}
}
