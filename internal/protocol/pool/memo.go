package pool

import (
	"sync"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
)

// memos hold the costly results of a roster in force, or of all the retired rosters of a pool together.
// So each key begins with the roster's hash.
type memos struct {
	rounds *memo[*bls.Group]
	seals  *memo[*musig.Group] // by who is absent
	checks *memo[struct{}]     // see Roster.Once
}

func newMemos(members int) *memos {
	return &memos{newMemo[*bls.Group](2), newMemo[*musig.Group](2), newMemo[struct{}](2*members + 64)}
}

// A memo remembers the recent successes of a pure function, between size and
// twice size of them. Callers that ask at the same time share one run.
// Failures are forgotten, so a flood of bad input cannot poison it.
type memo[T any] struct {
	mu         sync.Mutex
	size       int
	young, old map[string]func() (T, error)
}

func newMemo[T any](size int) *memo[T] {
	return &memo[T]{size: size, young: map[string]func() (T, error){}, old: map[string]func() (T, error){}}
}

func (m *memo[T]) do(key string, compute func() (T, error)) (T, error) {
	fresh := sync.OnceValues(compute) // every link shares the lock, so nothing is allocated under it
	m.mu.Lock()
	run := m.young[key]
	if run == nil {
		run = m.old[key]
		if run == nil {
			run = fresh
		}
		if len(m.young) >= m.size {
			clear(m.old)
			m.old, m.young = m.young, m.old
		}
		m.young[key] = run
	}
	m.mu.Unlock()

	value, err := run()
	if err != nil {
		m.mu.Lock()
		delete(m.young, key)
		delete(m.old, key)
		m.mu.Unlock()
	}
	return value, err
}
