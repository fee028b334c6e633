package rounds

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// skeletonsKept is enough for an agent that has missed some intervals with switching. One that
// holds an older skeleton is sent the whole of the new one.
const skeletonsKept = 16

// Skeletons holds the pool's newest few networks from interval to interval, so that an agent
// need only be sent what has changed since the one that it holds. The zero value is ready.
type Skeletons struct {
	recent []*message.Skeleton // the last used last
	// changes lead to the skeleton that was last asked about. They go by their bases, of which all the agents have only a few.
	changes map[*message.Skeleton]*Change
	to      pool.Hash
}

// A Change takes one skeleton to another.
type Change struct {
	Equivalents []model.Equivalent
	Bytes       int                    // of those, in an update
	Survey      func() *message.Survey // has them in fewer, by their differences from the base's
	Base        *message.Skeleton      // or nil
}

// Add keeps a skeleton, unless it is nil.
func (ss *Skeletons) Add(s *message.Skeleton) {
	if s != nil {
		ss.recent = append(slices.DeleteFunc(ss.recent, func(old *message.Skeleton) bool { return old.Digest() == s.Digest() }), s)
		ss.recent = slices.Delete(ss.recent, 0, max(len(ss.recent)-skeletonsKept, 0))
	}
}

// Find returns the skeleton with this digest, or nil.
func (ss *Skeletons) Find(digest pool.Hash) *message.Skeleton {
	for _, s := range slices.Backward(ss.recent) {
		if s.Digest() == digest {
			return s
		}
	}
	return nil
}

// Last is the skeleton that was last added, or nil.
func (ss *Skeletons) Last() *message.Skeleton {
	if len(ss.recent) == 0 {
		return nil
	}
	return ss.recent[len(ss.recent)-1]
}

// Change returns the smallest that brings a skeleton to an agent which holds some. It is nil if that is among them.
func (ss *Skeletons) Change(s *message.Skeleton, held ...pool.Hash) *Change {
	if slices.Contains(held, s.Digest()) {
		return nil
	}
	if ss.to != s.Digest() {
		ss.to, ss.changes = s.Digest(), map[*message.Skeleton]*Change{}
	}
	best := ss.since(s, nil)
	for _, digest := range held {
		if other := ss.since(s, ss.Find(digest)); other.Bytes < best.Bytes || other.Bytes == best.Bytes && best.Base == nil {
			best = other
		}
	}
	return best
}

func (ss *Skeletons) since(s, base *message.Skeleton) *Change {
	if ss.changes[base] == nil {
		ss.changes[base] = &Change{s.Beyond(base), s.BytesBeyond(base), sync.OnceValue(func() *message.Survey { return s.ShortSince(base) }), base}
	}
	return ss.changes[base]
}
