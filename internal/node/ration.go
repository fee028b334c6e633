package node

import (
	"context"
	"runtime"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A ration bounds the time that one member's frames take to decode and verify. Links do that side by side, before the
// inbox shares out the loop, so each member that floods could otherwise keep a core busy.
//
// A member within its ration never waits. Any other waits until it is within it again, or for its turn on the spare core,
// which all of those share and which mostly rests. So an honest member that needs more is only slowed, and loses nothing.
// Only the goroutine of the member's link may use a ration.
type ration struct {
	spare  chan struct{} // has a token while the spare core is taken
	repaid time.Time     // when its share will have covered all that the member has spent
}

// An allowance is the size of a ration.
type allowance struct {
	share float64       // of a core
	burst time.Duration // of work, for a member that has been quiet
}

// allowanceOf divides the cores by the members' weights. An agent has links only to the replicas.
func allowanceOf(peer, self pool.Party, roster *pool.Roster) allowance {
	parts := weight(peer, roster)
	a := allowance{largestRation, time.Duration(parts) * rationBurst}
	if self.IsReplica() {
		all := len(roster.Agents) + len(roster.Replicas)*weight(self, roster)
		a.share = min(a.share, float64(runtime.GOMAXPROCS(0)*parts)/float64(all))
	}
	return a
}

// spend does some work for the member, once that may begin or ctx has ended.
func (r *ration) spend(ctx context.Context, a allowance, work func()) {
	repaying := func(d time.Duration) time.Duration { return time.Duration(float64(d) / a.share) }
	onSpare := false
	if wait := time.Until(r.repaid.Add(-repaying(a.burst))); wait > 0 {
		select {
		case r.spare <- struct{}{}:
			onSpare = true
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	started := time.Now()
	work()
	took := min(time.Since(started), rationBurst) // the process may have been paused meanwhile
	if onSpare {
		time.AfterFunc(spareRest*took, func() { <-r.spare })
		return
	}
	if r.repaid.Before(started) {
		r.repaid = started
	}
	r.repaid = r.repaid.Add(repaying(took))
}
