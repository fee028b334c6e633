package parallel

import (
	"fmt"
	"slices"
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
