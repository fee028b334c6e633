package clearing

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/dense"
)

// randomScaledFactors have zeros at either end, and span several blocks.
func randomScaledFactors(n int, random *rand.Rand) (scaled []scaledFactors) {
	for range n {
		values := make([]float64, 2*blockValues+7)
		start := random.IntN(len(values) - 100)
		for i := range 100 + random.IntN(len(values)-start-99) {
			values[start+i] = random.NormFloat64()
		}
		scaled = append(scaled, newScaledFactors(values))
	}
	return scaled
}

func TestTheResponseIsTheSameHoweverRowsAreAdmitted(t *testing.T) {
	scaled := randomScaledFactors(2*blockRows+11, rand.New(rand.NewPCG(1, 1)))
	var response [][]float64
	for _, n := range []int{0, 1, 6, blockRows + 9, len(scaled)} {
		response = extendResponse(response, scaled[:n])
	}
	for i, a := range scaled {
		for j, b := range scaled {
			if want := dense.Dot(a.values, b.values); math.Abs(response[i][j]-want) > 1e-9 || response[i][j] != response[j][i] {
				t.Fatalf("rows %d and %d: got %g and %g, want %g", i, j, response[i][j], response[j][i], want)
			}
		}
	}
}

func TestACholeskyFactorSolvesAfterAnyChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	matrix := extendResponse(nil, randomScaledFactors(60, random))
	var factor cholesky
	var rows []int
	for next := 0; next < len(matrix); {
		if len(rows) > 0 && random.IntN(3) == 0 {
			k := random.IntN(len(rows))
			rows = slices.Delete(rows, k, k+1)
			factor.shrink(k)
		} else {
			rows, next = append(rows, next), next+1
			var row []float64
			for _, j := range rows {
				row = append(row, matrix[next-1][j])
			}
			factor.grow(row, 0)
		}
		want, zeros := make([]float64, len(rows)), random.IntN(len(rows)+1)
		for i := zeros; i < len(want); i++ {
			want[i] = random.NormFloat64()
		}
		x := slices.Clone(want)
		factor.solve(x)
		for i, row := range rows {
			got := 0.0
			for j, column := range rows {
				got += matrix[row][column] * x[j]
			}
			if !(math.Abs(got-want[i]) < 1e-9) {
				t.Fatalf("with rows %v, equation %d gives %g, not %g", rows, i, got, want[i])
			}
		}
	}
}

// Only so large a factor is shared among the cores.
func TestALargeFactorSolvesWithTheSameBitsOnAnyNumberOfCores(t *testing.T) {
	const size = 5*bandRows + 7
	entry := func(i, j int) float64 { return 1 / float64(1+max(i-j, j-i)) }
	random, extra, want := rand.New(rand.NewPCG(1, 1)), make([]float64, size), make([]float64, size)
	for i := range want {
		extra[i], want[i] = random.NormFloat64(), random.NormFloat64()
	}
	copies := func(count int) (lists [][]float64) {
		for range count {
			lists = append(lists, slices.Clone(extra))
		}
		return lists
	}
	solve := func(cores int) []float64 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		var factor cholesky
		upper := factor.blank(size)
		for i := range size {
			for j := i; j < size; j++ {
				upper.Cells[i*upper.Stride+j] = entry(i, j)
			}
		}
		if !factor.decompose(func(float64) float64 { return 1 }) || !factor.amend(copies(2), []float64{3, -0.5}) {
			t.Fatal("the matrix is taken for indefinite")
		}
		factor.takeIn()
		if !factor.amend(copies(1), []float64{1}) || !factor.amend(copies(2), []float64{0.5, -2}) || len(factor.pending) != 3 {
			t.Fatal("three amendments should be pending")
		}
		x := slices.Clone(want)
		factor.solve(x)
		return x
	}
	x := solve(1)
	if !slices.Equal(x, solve(8)) {
		t.Error("the solution depends on the number of cores")
	}
	for i := range size {
		got := x[i] + 2*extra[i]*dense.Dot(extra, x)
		for j := range size {
			got += entry(i, j) * x[j]
		}
		if !dense.Within(1e-9, got-want[i]) {
			t.Fatalf("equation %d gives %g, not %g", i, got, want[i])
		}
	}
}
