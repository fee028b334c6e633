package message

import (
	"maps"
	"sync"
	"weak"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Shelf lets the agents of one process keep a single copy of each skeleton and each absent region, and so of their factors.
// It has one only while some agent holds that. The zero value is ready, and a nil Shelf shares nothing.
type Shelf struct {
	skeletons shelved[pool.Hash, Skeleton]
	absentees shelved[[3]pool.Hash, dispatch.Absentee]
}

// Take returns the skeleton with a digest. If no agent holds that, it calls build, which must return a valid one with that digest or fail.
func (sh *Shelf) Take(digest pool.Hash, build func() (*Skeleton, error)) (*Skeleton, error) {
	if sh == nil {
		return build()
	}
	return sh.skeletons.take(digest, build)
}

// Share returns the absentee that the agents hold in the place of a new one, which is for a roster and a skeleton.
func (sh *Shelf) Share(x *dispatch.Absentee, roster, skeleton pool.Hash) *dispatch.Absentee {
	if sh == nil {
		return x
	}
	shared, _ := sh.absentees.take([3]pool.Hash{x.Digest, roster, skeleton}, func() (*dispatch.Absentee, error) { return x, nil })
	return shared
}

type shelved[K comparable, T any] struct {
	mu   sync.Mutex
	held map[K]weak.Pointer[T]
}

func (sh *shelved[K, T]) take(key K, build func() (*T, error)) (*T, error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if s := sh.held[key].Value(); s != nil {
		return s, nil
	}
	s, err := build()
	if s == nil || err != nil {
		return nil, err
	}
	if sh.held == nil {
		sh.held = map[K]weak.Pointer[T]{}
	}
	maps.DeleteFunc(sh.held, func(_ K, p weak.Pointer[T]) bool { return p.Value() == nil })
	sh.held[key] = weak.Make(s)
	return s, nil
}
