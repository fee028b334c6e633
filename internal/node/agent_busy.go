package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// An agent says nothing during a long step or a sync, and its status waits behind a large report. Its standby would
// take that for a failure, and begin the same work from cold. So another goroutine tells the replicas that it runs.

// An alibi is what that goroutine needs of the loop.
type alibi struct {
	mu     sync.Mutex
	began  time.Time                       // the loop's present turn, or zero while it sleeps
	sentAt [pool.MaxReplicas + 1]time.Time // when the loop last sent each replica anything
	word   message.Busy
	links  []*link // none unless the agent is the speaker of a region with a standby
}

func (a *alibi) begin() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.began = time.Now()
}

func (a *alibi) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.began = time.Time{}
}

func (a *alibi) noteSent(envelopes []message.Envelope) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range envelopes {
		a.sentAt[e.To.ID] = time.Now()
	}
}

// noteAlibi follows each step of the machine.
func (n *agentNode) noteAlibi() {
	a := &n.alibi
	a.mu.Lock()
	defer a.mu.Unlock()
	a.links = a.links[:0]
	if n.machine == nil {
		return
	}
	if word, speaks := n.machine.Busy(); speaks {
		a.word, a.links = word, slices.AppendSeq(a.links, maps.Values(n.open))
	}
}

func (as *Agents) giveAlibis() {
	for sleep.For(as.ctx, sleep.Beat(limits.Retry)) {
		for _, n := range as.nodes {
			n.giveAlibi()
		}
	}
}

func (n *agentNode) giveAlibi() {
	a := &n.alibi
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.links) == 0 {
		return
	}
	var step time.Duration
	if !a.began.IsZero() {
		step = time.Since(a.began)
	}
	backlogged := limits.TransferTime(n.traffic.queuedBytes()) >= limits.Heartbeat
	if step < agentTick && !backlogged {
		return
	}
	if sync, longest := n.syncs.lasted(); !limits.TimingOf(n.pool.Load().Current()).Excuses(step, sync, longest) {
		return
	}
	frame := message.Encode(&a.word)
	for _, l := range a.links {
		if backlogged || time.Since(a.sentAt[l.party.ID]) >= 2*limits.Retry {
			l.Post(frame, outbox.RouteOf(&a.word))
		}
	}
}
