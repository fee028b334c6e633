package dense

import (
	"slices"
	"testing"
)

func TestRunsCoverEachNumberOnce(t *testing.T) {
	for _, n := range []int{0, 1, 7, 9, 1000, 100_003} {
		for _, eachNs := range []int{1, 1e6} {
			calls := make([]int, n)
			InRuns(n, eachNs, func(from, to int) {
				for i := from; i < to; i++ {
					calls[i]++
				}
			})
			if slices.ContainsFunc(calls, func(c int) bool { return c != 1 }) {
				t.Errorf("of %d numbers at %d ns, one is missed or repeated", n, eachNs)
			}
		}
	}
}
