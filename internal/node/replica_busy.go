package node

import (
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
)

// A replica's heartbeats come from its loop, and one turn of that can take seconds: to encode every copy of a large dispatch,
// or to check a vast report. Its peers would take a leader that is at work for a silent one. So a timer tells them that it runs.

// A longTurn says something at each limits.Retry of one turn of a loop. The zero value is ready.
type longTurn struct {
	mu    sync.Mutex
	timer *time.Timer
	began time.Time
	say   func(lasted time.Duration) // nil while the loop sleeps
}

func (t *longTurn) begin(say func(lasted time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.say = time.Now(), say
	if t.timer == nil {
		t.timer = time.AfterFunc(limits.Retry, t.goesOn)
	}
	t.timer.Reset(limits.Retry)
}

func (t *longTurn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.say != nil {
		t.say = nil
		t.timer.Stop()
	}
}

func (t *longTurn) goesOn() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.say != nil {
		t.say(time.Since(t.began))
		t.timer.Reset(limits.Retry)
	}
}

// sayBusy returns what a long turn says to the peers that are linked now. Only the loop may call it.
// A disk that hangs is no work, since the next leader has its own. Nor is a turn that outlasts the patience.
func (r *Replica) sayBusy() func(lasted time.Duration) {
	roster := r.pool.Load().Current()
	var peers []*link
	for _, m := range roster.Replicas {
		if l := r.open[m.Party]; l != nil && l.understands(roster) {
			peers = append(peers, l)
		}
	}
	return func(lasted time.Duration) {
		if sync, _ := r.syncs.lasted(); sync >= limits.Heartbeat || lasted > limits.PatienceOf(roster.Settings) {
			return
		}
		word := new(message.Busy)
		for _, l := range peers {
			l.Post(message.Encode(word), outbox.RouteOf(word))
		}
	}
}
