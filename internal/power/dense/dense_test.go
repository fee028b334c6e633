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
	long := hasLongVectors
	defer func() { hasVectors, hasLongVectors = true, long }()
	for n := range 200 {
		results := func(vectors bool) []float64 {
			hasVectors, hasLongVectors = vectors, long && n%2 == 0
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
			other := list(n + 1)
			Blend(a, other, math.E, -math.Pi, math.Ln2, math.Sqrt2)
			stride := StrideFor(n)
			square, left, right := Matrix{list(stride * stride), stride}, Matrix{list(150 * stride), stride}, Matrix{list(150 * stride), stride}
			AddUpperProducts(square, left, right, 150, n)
			x := []Eight{Eight(list(8)), Eight(list(8)), Eight(list(8))}
			Gather(&x[0], x, []int32{2, 1}, list(2))
			Scatter(x, []int32{2, 1}, []int32{0, 1}, list(2), &x[0])
			return append(slices.Concat(sum, other, square.Cells, x[0][:], x[1][:], x[2][:]), Dot(a, list(n+1)), d0, d1, d2, d3)
		}
		if !slices.Equal(results(true), results(false)) {
			t.Fatalf("lists of %d give other bits", n)
		}
	}
}

func TestUpperProductsSkipOnlyTilesOfZeros(t *testing.T) {
	const count, size = 300, 37
	stride := StrideFor(size)
	a, sum := Matrix{make([]float64, count*stride), stride}, Matrix{make([]float64, stride*stride), stride}
	for k := range count {
		a.Row(k, 0, size)[k*size/count], a.Row(k, 0, size)[size-1] = float64(1+k%5), 1
	}
	AddUpperProducts(sum, a, a, count, size)
	for i := range size {
		for j := i; j < size; j++ {
			want := 0.0
			for k := range count {
				want += a.Row(k, 0, size)[i] * a.Row(k, 0, size)[j]
			}
			if got := sum.Row(i, 0, size)[j]; got != want {
				t.Fatalf("row %d, column %d: got %g, want %g", i, j, got, want)
			}
		}
	}
}

func TestRoughSumsHaveTheBitsOfPlainLoops(t *testing.T) {
	for _, n := range []int{0, 3, 13, RoughWidth, 3 * RoughWidth} {
		got, want := make([]float32, n), make([]float32, n)
		scales, lists := make([]float32, 11), make([][]float32, 11)
		for k := range scales {
			scales[k] = 1 / float32(k+3)
			for i := range n {
				lists[k] = append(lists[k], float32(i-k)/7)
				want[i] += float32(scales[k] * lists[k][i])
			}
		}
		CombineRoughly(got[:n/3], scales, lists, 0)
		CombineRoughly(got, scales, lists, n/3)
		for i := range n {
			if got[i] != want[i] {
				t.Fatalf("entry %d of %d is %v, want %v", i, n, got[i], want[i])
			}
		}
	}
}
