package rounds

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// skeletonsKept is enough for an agent that has missed some intervals with switching. One that
// holds an older skeleton is sent the whole of the new one.
const skeletonsKept = 16

// Skeletons holds the pool's newest few networks from interval to interval, so that an agent
// need only be sent what has changed since the one that it holds. The zero value is ready.
type Skeletons struct {
	recent []*message.Skeleton // the last used last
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

// manyEquivalents is how many make a survey too large to repeat. A new pool of 400 agents needs 70 MB of
// them, which takes a replica 6 s at 100 Mbit/s. If every round and every repeat had a copy, the line would never clear.
const manyEquivalents = 64

// Surveys remembers the large surveys that a replica has sent. The zero value is ready.
type Surveys struct {
	sent map[int]survey // by region
}

type survey struct {
	skeleton    pool.Hash
	incarnation uint64
	at          time.Duration
}

// OnItsWay reports whether an update can go without its survey, because the agent that signed basedOn was
// sent that less than wait ago, in the same incarnation. If not, it notes that the survey is now being sent.
func (ss *Surveys) OnItsWay(basedOn *signed.Report, u *signed.Update, now, wait time.Duration) bool {
	if len(u.Survey) < manyEquivalents {
		return false
	}
	if last := ss.sent[basedOn.Region]; last.skeleton == u.Skeleton && last.incarnation == basedOn.Incarnation && now-last.at < wait {
		return true
	}
	if ss.sent == nil {
		ss.sent = map[int]survey{}
	}
	ss.sent[basedOn.Region] = survey{u.Skeleton, basedOn.Incarnation, now}
	return false
}

// Lost is called when an agent has a new link. Whatever was still on the old one will never arrive.
func (ss *Surveys) Lost(region int) { delete(ss.sent, region) }
