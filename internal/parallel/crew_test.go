package parallel

import (
	"runtime"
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

// One region can have most of a pass's work, in a loop of its own that begins while every helper is busy.
func TestHelpersJoinAnInnerLoopAsTheyComeFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for posts[0].Load() != nil { // another test's helper
		runtime.Gosched()
	}
	busy, begun, joined := make(chan bool), make(chan bool), make(chan bool)
	Share(2, 2, false, func(outer int) {
		if outer == 1 {
			close(busy)
			<-begun
			return
		}
		<-busy
		Share(2, 2, false, func(inner int) {
			if inner == 0 {
				close(begun)
				<-joined // for ever, unless another hand takes the second turn
			} else {
				close(joined)
			}
		})
	})
}
