package gridtest

import (
	"math"
	"math/rand/v2"

	"tieline.dev/tieline/internal/power/grid"
)

// Simulated returns a random grid of the size that the simulator uses. Its
// offers change from one interval to the next.
func Simulated(seed, interval int) []*grid.Region {
	regions, random := 4+seed%10, rand.New(rand.NewPCG(uint64(seed), uint64(interval)))
	data := Random(uint64(seed), regions*(3+seed/10%8), regions).Regions()
	for _, d := range data {
		for i := range d.Gens {
			d.Gens[i].C1 *= 1 + 0.3*random.NormFloat64()
		}
	}
	return data
}

// Wildly is a number of either sign, within so many powers of ten of 1.
func Wildly(random *rand.Rand, decades float64) float64 {
	return float64(1-2*random.IntN(2)) * math.Pow(10, decades*(2*random.Float64()-1))
}
