package dense

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The numbers span many decades, so any other order of additions, or a fused
// multiplication, changes the last bits.
func TestVectorInstructionsGiveTheBitsOfThePlainLoops(t *testing.T) {
	if !hasVectors {
		t.Skip("this processor has only the plain loops")
	}
	defer func() { hasVectors = true }()
	for n := range 200 {
		results := func(vectors bool) []float64 {
			hasVectors = vectors
			random := rand.New(rand.NewPCG(1, uint64(n)))
			list := func(n int) []float64 {
				v := make([]float64, n+3)[random.IntN(4):][:n] // at any alignment
				for i := range v {
					v[i] = math.Ldexp(random.NormFloat64(), random.IntN(20))
				}
				return v
			}
			a, sum := list(n), list(n+5) // whose end must be left alone
			d0, d1, d2, d3 := Dot4(a, list(n), list(n+1), list(n+2), list(n+7))
			AddScaled(sum, math.Pi, a)
			return append(sum, Dot(a, list(n+1)), d0, d1, d2, d3)
		}
		if got, want := results(true), results(false); !slices.Equal(got, want) {
			t.Fatalf("lists of %d: got %v, want %v", n, got, want)
		}
	}
}
