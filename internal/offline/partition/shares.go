package partition

import (
	"math"
	"math/rand/v2"
)

// Uneven draws shares for Split, of which the largest among 40 is some 50 times the smallest.
func Uneven(parts int, random *rand.Rand) []float64 {
	const sigma, mostSigmas = 0.95, 2.5
	shares := make([]float64, parts)
	for i := range shares {
		shares[i] = math.Exp(sigma * min(max(random.NormFloat64(), -mostSigmas), mostSigmas))
	}
	return shares
}

// GiveFirst makes the first of two or more shares that fraction of the whole, which must be between 0 and 1.
func GiveFirst(shares []float64, fraction float64) {
	shares[0] = sum(shares[1:]) * fraction / (1 - fraction)
}
