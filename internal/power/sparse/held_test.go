package sparse

import (
	"math"
	"testing"
)

// Nodes 2, 3 and 4 are a ring of breakers. Once two of those are open, all that goes round is the 750 by way of the kept nodes.
func TestWhatGoesRoundARingOfBreakersHasAllItsDigits(t *testing.T) {
	edges := []Edge{{2, 3, 1e18}, {2, 4, 3e17}, {3, 4, 7e17}, {2, 0, 1000}, {4, 1, 3000}}
	f, err := Eliminate(edges, []bool{true, true, false, false, false})
	if err != nil {
		t.Fatal(err)
	}
	paths, opened := f.Paths(edges), []int{0, 1}
	first := paths.CarriedFinely(0, opened, []int{2, 3, 4}, []int{0, 1, 2, 3, 4})
	second := paths.CarriedFinely(1, opened, []int{2, 3, 4}, []int{0, 1, 2, 3, 4})
	one := Wide{Coarse: 1}
	determinant := one.Minus(first[0]).Product(one.Minus(second[1])).Minus(first[1].Product(second[0])).Coarse
	// By the matrix-tree theorem, it is the weight of the spanning trees without those two, over that of them all.
	want := 7e17 * 750 / (1e18*3e17 + 1e18*7e17 + 3e17*7e17)
	if !(math.Abs(determinant/want-1) < 1e-12) {
		t.Errorf("the determinant is %v, and not %v", determinant, want)
	}
}
