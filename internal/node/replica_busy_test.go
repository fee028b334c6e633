package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

func TestOnlyALongTurnOfALoopSaysThatItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turn longTurn
		var said []time.Duration
		for _, lasts := range []time.Duration{limits.Retry / 2, limits.Retry / 2, 5 * limits.Retry / 2, 0} {
			turn.begin(func(lasted time.Duration) { said = append(said, lasted) })
			time.Sleep(lasts)
			turn.end()
			time.Sleep(limits.Retry / 3)
		}
		time.Sleep(time.Minute)
		turn.end()
		if want := []time.Duration{limits.Retry, 2 * limits.Retry}; !slices.Equal(said, want) {
			t.Errorf("it said so after %v, and not %v", said, want)
		}
	})
}
