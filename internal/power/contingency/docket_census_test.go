package contingency

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestACensusDoesNotAddUpByOverflowing(t *testing.T) {
	named := []grid.NamedContingency{{Gens: []int{1, 2}}}
	if err := (&Census{Held: []int{0, 1, 1, 0}}).check(named, 4, 0, new(holding)); err != nil {
		t.Fatal(err)
	}
	if (&Census{Held: []int{0, math.MaxInt, math.MaxInt, 4}}).check(named, 4, 0, new(holding)) == nil {
		t.Error("counts that wrap around pass")
	}
}
