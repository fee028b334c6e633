package dense

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestASpanIsTheSameWithoutVectors(t *testing.T) {
	random, x := rand.New(rand.NewPCG(1, 2)), make([]Lanes, 5)
	var want Lanes
	for lane := range want {
		for i := range x {
			x[i][lane] = random.NormFloat64()
		}
		x[4][lane] = math.NaN()
		want[lane] = max(x[0][lane], x[1][lane], x[3][lane]) - min(x[0][lane], x[1][lane], x[3][lane])
	}
	defer func(had bool) { hasVectors = had }(hasVectors)
	for _, hasVectors = range []bool{hasVectors, false} {
		var span, none Lanes
		Span(&span, x, []int32{3, 4, 0, 1})
		Span(&none, x, []int32{2})
		if span != want || none != (Lanes{}) {
			t.Errorf("with vectors %t: %v and %v, not %v and zeros", hasVectors, span, none, want)
		}
	}
}
