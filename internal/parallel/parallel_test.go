package parallel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAnErrorSkipsNoTurnAndTheLowestWins(t *testing.T) {
	calls, laterFailed := make([]int, 100), make(chan struct{})
	err := Each(len(calls), 4, func(i int) error {
		calls[i]++
		switch i {
		case 3:
			<-laterFailed
		case 90:
			close(laterFailed)
		default:
			return nil
		}
		return fmt.Errorf("turn %d", i)
	})
	if err == nil || err.Error() != "turn 3" || slices.Min(calls) != 1 || slices.Max(calls) != 1 {
		t.Errorf("got %v after these calls: %v", err, calls)
	}
}

func TestMapKeepsTheOrder(t *testing.T) {
	for _, n := range []int{0, 1, 63, 64, 1001} {
		squares := Map(n, func(i int) int { return i * i })
		for i := range n {
			if squares[i] != i*i {
				t.Fatalf("entry %d of %d is %d", i, n, squares[i])
			}
		}
	}
}

// A panic in a goroutine of its own would end the process, whatever the caller does to guard against one.
func TestAWorkersPanicIsTheCallers(t *testing.T) {
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.HasPrefix(cause, "out of range") {
			t.Error("the caller saw", cause)
		}
	}()
	Run(3, func(worker int) {
		if worker == 2 {
			panic("out of range")
		}
	})
}
