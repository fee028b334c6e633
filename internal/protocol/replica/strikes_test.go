package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

func TestStrikesOutlastARestartButNotTheirDay(t *testing.T) {
	for downFor, stands := range map[time.Duration]bool{time.Hour: true, limits.StrikeLife + time.Hour: false} {
		b := ready(t)
		startOver := func(indices ...int) {
			b.it.register.Tick(b.clock.Running, b.it.timing.Cutoff())
			for _, index := range append(indices, indices...) {
				b.it.register.Reported(index, 0, true, b.clock.Running)
			}
		}
		startOver(0)
		b.it.register.Tick(b.clock.Running, b.it.timing.GiveUp)
		b.step()
		b.now = b.now.Add(downFor)
		b.restart()
		startOver(1, 2, 3)
		b.it.register.Tick(b.clock.Running, b.it.timing.Cutoff())
		if b.it.register.Agrees(0) != stands {
			t.Errorf("after %v the strike stands: %t", downFor, !stands)
		}
	}
}
