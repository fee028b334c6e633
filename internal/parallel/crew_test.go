package parallel

import (
	"slices"
	"strings"
	"testing"
)

func TestSharedLoopsTakeEachTurnOnceWhenNestedAndSideBySide(t *testing.T) {
	Run(4, func(caller int) {
		for n := range 60 {
			calls := make([]int, n*n)
			Share(n, MostHands, caller == 0, func(i int) {
				Share(n, 3, i%2 == 0, func(j int) { calls[i*n+j]++ })
			})
			if slices.ContainsFunc(calls, func(c int) bool { return c != 1 }) {
				t.Errorf("of %d turns, one is missed or repeated", n*n)
			}
		}
	})
}

func TestAPanicInASharedLoopReachesItsCaller(t *testing.T) {
	defer func() {
		if cause, _ := recover().(string); !strings.Contains(cause, "the last turn") {
			t.Errorf("the caller recovered %q", cause)
		}
	}()
	Share(1000, MostHands, false, func(i int) {
		if i == 999 {
			panic("the last turn")
		}
	})
}
