// Package recall remembers what pure functions have returned. It exists only in the overlay.
package recall

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// generation is how many results a table keeps at least. It keeps at most twice that.
const generation = 1 << 15

// A Table has the recent results of one function, by all of its arguments. It is safe for concurrent use.
type Table[K comparable, V any] struct {
	Cost time.Duration // of one real call on a busy machine

	mu         sync.Mutex
	young, old map[K]V
}

// Do returns what compute returns, or did return for the same arguments.
func (t *Table[K, V]) Do(arguments K, compute func() V) V {
	result, known := t.find(arguments)
	if known {
		spared().Add(int64(t.Cost))
	} else {
		result = compute()
	}
	t.keep(arguments, result)
	return result
}

func (t *Table[K, V]) find(arguments K) (V, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	result, known := t.young[arguments]
	if !known {
		result, known = t.old[arguments]
	}
	return result, known
}

func (t *Table[K, V]) keep(arguments K, result V) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.young == nil || len(t.young) >= generation {
		t.young, t.old = map[K]V{}, t.young
	}
	t.young[arguments] = result
}

var sparedByThread sync.Map

func spared() *atomic.Int64 {
	thread := syscall.Gettid()
	total, known := sparedByThread.Load(thread)
	if !known {
		total, _ = sparedByThread.LoadOrStore(thread, new(atomic.Int64))
	}
	return total.(*atomic.Int64)
}

// Spared is the work that the tables have saved the calling thread so far.
func Spared() time.Duration { return time.Duration(spared().Load()) }
