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

// The weights cancel at every bus of both meshes. The second is a loop that resonates.
func TestANetworkWhoseBusesAllCancelIsSolvedExactlyOrNotAtAll(t *testing.T) {
	mesh := func(weights ...float64) (edges []sparse.Edge) {
		for i, ends := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}} {
			edges = append(edges, sparse.Edge{From: ends[0], To: ends[1], Weight: weights[i]})
		}
		return edges
	}
	if angles := newNetwork(mesh(100, 100, -200, -200, 100, 100), 4).angles([]Term{{0, 400}, {3, -400}}); !within(1e-15, angles.Between(0, 3)+4) {
		t.Errorf("the angle is %v", angles.Between(0, 3))
	}
	if newNetwork(mesh(100, 0, -100, -100, 0, 100), 4) != nil {
		t.Error("a singular network is solved")
	}
}
