package message

import (
	"maps"
	"sync"
	"weak"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A Shelf lets the agents of one process keep a single copy of each skeleton, and so of its factors. It has
// one only while some agent holds that. The zero value is ready, and a nil Shelf shares nothing.
type Shelf struct {
	mu   sync.Mutex
	held map[pool.Hash]weak.Pointer[Skeleton]
}

// Take returns the skeleton with a digest. If no agent holds that, it calls build, which must return a valid one or fail.
func (sh *Shelf) Take(digest pool.Hash, build func() (*Skeleton, error)) (*Skeleton, error) {
	if sh == nil {
		return build()
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if s := sh.held[digest].Value(); s != nil {
		return s, nil
	}
	s, err := build()
	if s == nil || err != nil {
		return nil, err
	}
	if sh.held == nil {
		sh.held = map[pool.Hash]weak.Pointer[Skeleton]{}
	}
	maps.DeleteFunc(sh.held, func(_ pool.Hash, p weak.Pointer[Skeleton]) bool { return p.Value() == nil })
	sh.held[s.Digest()] = weak.Make(s)
	return s, nil
}
