package attendance

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// Agents whose disks or processors are all slow fall silent together at each step, and then speak again.
// Such a stall takes over a third of them, and no leader can shorten it.

// stalls are the last two that the replica has seen.
type stalls struct {
	lasted [2]time.Duration
	deaf   time.Duration // how long the replica has now heard no quorum
	fresh  bool          // one has ended in this interval
}

// noteStall is told at each Tick whether a quorum is heard. A silence that outlasts a leader's share is an outage, and no stall.
func (r *Register) noteStall(heard bool, elapsed time.Duration) {
	s := &r.stalls
	if !heard {
		s.deaf += elapsed
		return
	}
	if lasted := limits.IdleHeartbeat + r.timing.Silence + s.deaf; s.deaf > 0 && lasted <= r.timing.Turn {
		s.lasted, s.fresh = [2]time.Duration{s.lasted[1], lasted}, true
	}
	s.deaf = 0
}

// next is what the next interval begins with. An interval with no stall ends them.
func (s stalls) next() stalls {
	if !s.fresh {
		return stalls{deaf: s.deaf}
	}
	return stalls{lasted: s.lasted, deaf: s.deaf}
}

// Stall is for how long the agents keep stalling, or 0.
func (r *Register) Stall() time.Duration { return min(r.stalls.lasted[0], r.stalls.lasted[1]) }
