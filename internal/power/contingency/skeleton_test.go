package contingency

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/sparse"
)

// The weights at each of these buses add up to nothing, so none can be eliminated, whichever is kept.
func TestASkeletonThatCannotBeSolvedIsNotUsed(t *testing.T) {
	e := Equivalent{Region: 7, Buses: []int{1, 2, 3, 4}}
	for i, ends := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}} {
		e.Links = append(e.Links, sparse.Edge{From: ends[0], To: ends[1], Weight: []float64{100, 100, -200, -200, 100, 100}[i]})
	}
	if _, err := NewSkeleton([]Equivalent{e}); !errors.Is(err, Cancels{Region: 7}) {
		t.Errorf("the error is %v", err)
	}
}
