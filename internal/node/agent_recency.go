package node

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// recencyWait is the longest that an answer waits to be confirmed. It then says that the agent may be behind.
// A link may be as slow as the rounds allow.
func recencyWait(r *pool.Roster) time.Duration { return limits.PatienceOf(r.Settings) }

// questions are those of an agent's readers, whether it has missed an outcome. All who come
// while the replicas are being asked share the next round trip.
type questions struct {
	wake chan struct{}

	mu   sync.Mutex
	next chan struct{} // closed once the agent is shown to have missed nothing; nil if nobody waits

	// These belong to the loop.
	asked   chan struct{}
	askedAt time.Time
}

func (q *questions) join() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = make(chan struct{})
		q.wakeLoop()
	}
	return q.next
}

func (q *questions) wakeLoop() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// askRecency comes before a step. It gives up on a question for which nobody waits any more.
func (n *agentNode) askRecency() {
	q := &n.questions
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next != nil && (q.asked == nil || time.Since(q.askedAt) > recencyWait(n.machine.Pool().Current())) {
		q.asked, q.askedAt, q.next = q.next, time.Now(), nil
		n.machine.AskRecency(pool.RandomNumber(rand.Reader))
	}
}

// answerRecency comes after a step's status has been published.
func (n *agentNode) answerRecency() {
	if q := &n.questions; q.asked != nil && n.machine.IsRecent() {
		close(q.asked)
		q.asked = nil
		q.wakeLoop()
	}
}

// confirmedState is Behind unless the replicas show that it has every outcome from before the call.
func (n *agentNode) confirmedState(ctx context.Context) *operator.State {
	s := n.state()
	if s.Behind || !s.Rejoined {
		return s
	}
	select {
	case <-n.questions.join():
		return n.state()
	case <-time.After(recencyWait(s.Roster)):
	case <-ctx.Done():
	}
	s = n.state()
	s.Behind = true
	return s
}
