package gate

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/sleep"
)

// Turns let a fixed number of callers work at once. Those who wait are served
// by name in rotation, so a thousand requests of one caller delay another
// caller by a single turn.
type Turns struct {
	mu       sync.Mutex
	free     int
	rotation []string
	waiting  map[string][]waiter
}

type waiter struct {
	granted chan struct{}
	since   time.Time
}

// NewTurns returns n turns, all free.
func NewTurns(n int) *Turns { return &Turns{free: n, waiting: map[string][]waiter{}} }

// Take waits for a turn. Unless it fails, the caller must call Done.
func (t *Turns) Take(ctx context.Context, name string) error { return t.take(ctx, name, 0) }

// take serves the caller, among those of its name, as if it had come earlier by its head start.
func (t *Turns) take(ctx context.Context, name string, headStart time.Duration) error {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return nil
	}
	granted, since := make(chan struct{}), time.Now().Add(-headStart)
	place := sort.Search(len(t.waiting[name]), func(i int) bool { return t.waiting[name][i].since.After(since) })
	t.waiting[name] = slices.Insert(t.waiting[name], place, waiter{granted, since})
	if len(t.waiting[name]) == 1 {
		t.rotation = append(t.rotation, name)
	}
	t.mu.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		if !t.withdraw(name, granted) {
			t.Done() // the turn came at the same moment
		}
		return ctx.Err()
	}
}

func (t *Turns) withdraw(name string, granted chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.waiting[name], func(w waiter) bool { return w.granted == granted })
	if at < 0 {
		return false
	}
	t.waiting[name] = slices.Delete(t.waiting[name], at, at+1)
	if len(t.waiting[name]) == 0 {
		delete(t.waiting, name)
		t.rotation = slices.DeleteFunc(t.rotation, func(other string) bool { return other == name })
	}
	return true
}

// Done ends a turn.
func (t *Turns) Done() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.rotation) == 0 {
		t.free++
		return
	}
	name := t.rotation[0]
	close(t.waiting[name][0].granted)
	t.rotation, t.waiting[name] = t.rotation[1:], t.waiting[name][1:]
	if len(t.waiting[name]) > 0 {
		t.rotation = append(t.rotation, name)
	} else {
		delete(t.waiting, name)
	}
}

// A Bucket is a token bucket, kept as the time up to which its rate is spent.
// It is not safe for concurrent use.
type Bucket struct {
	PerSecond int
	Burst     time.Duration // this much time's worth may be spent at once

	spentUntil time.Time
}

// Spend takes n units, and returns how long to wait until they are within the rate.
func (b *Bucket) Spend(n int) time.Duration {
	now := time.Now()
	if full := now.Add(-b.Burst); b.spentUntil.Before(full) {
		b.spentUntil = full
	}
	b.spentUntil = b.spentUntil.Add(time.Duration(n) * time.Second / time.Duration(b.PerSecond))
	return b.spentUntil.Sub(now)
}

// Allow takes one unit, unless the bucket is empty.
func (b *Bucket) Allow() bool {
	if b.spentUntil.After(time.Now()) {
		return false
	}
	b.Spend(1)
	return true
}

// A Budget is a rate that all callers share, in rotation.
type Budget struct {
	turn    *Turns
	bucket  Bucket // belongs to whoever has the turn
	delayed atomic.Uint64
}

// NewBudget returns a full budget.
func NewBudget(perSecond int, burst time.Duration) *Budget {
	return &Budget{turn: NewTurns(1), bucket: Bucket{PerSecond: perSecond, Burst: burst}}
}

// Spend waits until n more units are within the rate.
func (b *Budget) Spend(ctx context.Context, name string, n int) error {
	return b.spend(ctx, name, n, 0)
}

func (b *Budget) spend(ctx context.Context, name string, n int, headStart time.Duration) error {
	if err := b.turn.take(ctx, name, headStart); err != nil {
		return err
	}
	defer b.turn.Done()
	// Those who give up spend nothing, or they could run up a debt for the rest.
	if debt := b.bucket.Spend(0); debt > 0 {
		b.delayed.Add(1)
		if !sleep.For(ctx, debt) {
			return ctx.Err()
		}
	}
	b.bucket.Spend(n)
	return nil
}
