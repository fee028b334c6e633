package node

import (
	"context"
	"sync"
	"time"
)

// A batcher lets many callers share one run of a function, and starts a run at
// most once in callEvery. A lone caller does not wait. Each caller's run starts
// after it has joined, so what the run finds is never older than the call.
type batcher struct {
	mu      sync.Mutex
	next    *batch // not yet started
	started time.Time
}

type batch struct {
	done chan struct{}
	err  error
}

func (b *batcher) join(ctx context.Context, run func() error) error {
	b.mu.Lock()
	if b.next == nil {
		b.next = &batch{done: make(chan struct{})}
		go b.start(b.next, time.Until(b.started.Add(callEvery)), run)
	}
	joined := b.next
	b.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *batcher) start(next *batch, wait time.Duration, run func() error) {
	time.Sleep(wait)
	b.mu.Lock()
	b.next, b.started = nil, time.Now()
	b.mu.Unlock()
	next.err = run()
	close(next.done)
}
