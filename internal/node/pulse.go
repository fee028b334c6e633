package node

import (
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent's machine cannot say that it is behind while its process is paused, or its disk hangs.
// So whether the agent has caught up is worked out for each answer, from outside its loop.

const (
	// stalledAfter is far longer than the loop ever sleeps.
	stalledAfter = 6 * idleAgentTick
	// backlogTime is allowed for what was sent during a stall to arrive.
	backlogTime = time.Second
	// stuckAfter is longer than the pool waits for any agent.
	stuckAfter = 15 * time.Second
)

// A pulse tells any goroutine whether an agent's loop is running.
type pulse struct {
	mu            sync.Mutex
	last, resumed time.Time
}

// beat is for the end of each step.
func (p *pulse) beat(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isStalled(now) {
		p.resumed = now
	}
	p.last = now
}

// isStalled goes by both clocks, since the monotonic one stands still while a machine is suspended.
func (p *pulse) isStalled(now time.Time) bool {
	return !p.last.IsZero() && max(now.Sub(p.last), now.Round(0).Sub(p.last)) > stalledAfter
}

// take reports whether the loop may not have seen all that it has been sent, and whether it has stopped altogether.
func (p *pulse) take(now time.Time) (lags, stuck bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stalled := p.isStalled(now)
	return stalled || now.Sub(p.resumed) < backlogTime, stalled && now.Sub(p.last) > stuckAfter
}

// isOverdue reports whether an interval is past its deadline, and the agent has no word of what became of it.
func isOverdue(s *agent.Status, settings pool.Settings, now time.Time) bool {
	unknown := s.Committed + 1
	if s.Notice.Covers(unknown) {
		unknown = s.Notice.Last + 1
	}
	return !settings.OnDemand() && now.After(settings.Opening(unknown).Add(settings.Deadline()))
}
