package rounds

import (
	"slices"

	"tieline.dev/tieline/internal/protocol"
)

// skeletonsKept is enough for an agent that has missed some intervals with switching. One that
// holds an older skeleton is sent the whole of the new one.
const skeletonsKept = 16

// Skeletons holds the pool's newest few networks from interval to interval, so that an agent
// need only be sent what has changed since the one that it holds. The zero value is ready.
type Skeletons struct {
	recent []*protocol.Skeleton // the last used last
}

// Add keeps a skeleton, unless it is nil.
func (ss *Skeletons) Add(s *protocol.Skeleton) {
	if s != nil {
		ss.recent = append(slices.DeleteFunc(ss.recent, func(old *protocol.Skeleton) bool { return old.Digest() == s.Digest() }), s)
		ss.recent = slices.Delete(ss.recent, 0, max(len(ss.recent)-skeletonsKept, 0))
	}
}

// Find returns the skeleton with this digest, or nil.
func (ss *Skeletons) Find(digest protocol.Hash) *protocol.Skeleton {
	for _, s := range slices.Backward(ss.recent) {
		if s.Digest() == digest {
			return s
		}
	}
	return nil
}
