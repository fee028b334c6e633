package turn

import (
	"testing"
	"time"
)

func TestOnlyWaitsThatRecurAreALag(t *testing.T) {
	const quick, slow = time.Millisecond, 4 * time.Second
	var m LagMeter
	now := time.Unix(1, 0)
	m.Read(now)
	for i, write := range []struct{ takes, lag time.Duration }{
		{time.Minute, 0}, {quick, 0}, {quick, 0}, {slow, 0}, {slow, slow}, {quick, slow}, {quick, 0},
	} {
		m.Writing()
		now = now.Add(write.takes)
		if m.Read(now); m.Lag().Sure != write.lag {
			t.Errorf("after write %d the lag is %v, want %v", i, m.Lag().Sure, write.lag)
		}
	}
}
