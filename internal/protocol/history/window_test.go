package history

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// The peer loses every seventh batch, and then its disk. Before each copy it says that it has all that there could ever be.
func TestSevenYearsReachAnEmptyDiskTwice(t *testing.T) {
	const committed, batch = 736_000, 1000
	var w window
	var now time.Duration
	for range 2 {
		w.answer(math.MaxUint64)
		var holds, batches uint64
		for end := now + time.Hour; holds < committed; now += limits.Tick {
			if now > end {
				t.Fatalf("the copy stands still at interval %d", holds)
			}
			first, due := w.next(now, holds, committed)
			if !due {
				continue
			}
			w.sent = min(first+batch-1, committed)
			if batches++; batches%7 == 0 {
				continue
			}
			if first <= holds+1 {
				holds = max(holds, w.sent)
			}
			w.answer(holds)
		}
		if batches > 10*committed/batch {
			t.Errorf("%d batches were sent", batches)
		}
	}
}
