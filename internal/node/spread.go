package node

import (
	"context"
	"sync"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/sleep"
)

// peerVersions are the roster versions that replicas last said they hold, in a status or in a visit.
// They are kept by link key, so that the word of a site that has been replaced does not count for its successor.
type peerVersions struct {
	mu sync.Mutex
	of map[transport.Key]int
}

// noteVersion takes a replica's word for its roster's version. Anyone may be at the other end of a visit.
func (ls *links) noteVersion(key transport.Key, version int) {
	if m := ls.member(key); m == nil || !m.Party.IsReplica() {
		return
	}
	ls.versions.mu.Lock()
	defer ls.versions.mu.Unlock()
	if ls.versions.of == nil {
		ls.versions.of = map[transport.Key]int{}
	}
	ls.versions.of[key] = version
}

// majorityHolds reports whether a majority of the newest roster's replicas hold a version, by their own word.
// The caller has stored it. That copy counts unless this site has been replaced.
func (ls *links) majorityHolds(version int) bool {
	ls.versions.mu.Lock()
	defer ls.versions.mu.Unlock()
	roster, holders := ls.pool.Load().Current(), 0
	for _, m := range roster.Replicas {
		own := m.Party == ls.self && ls.keys.all().For(roster, ls.self) != nil
		if own || ls.versions.of[m.Keys.Link] >= version {
			holders++
		}
	}
	return holders >= roster.Majority()
}

// AwaitSpread returns once a majority of the replicas hold a version that this one has adopted.
// Until then the pool may go on without the amendment, and the loss of one disk may be the end of it.
func (r *Replica) AwaitSpread(ctx context.Context, version int) error {
	for !r.majorityHolds(version) {
		if r.ctx.Err() != nil {
			return ErrStopped
		}
		if !sleep.For(ctx, limits.Heartbeat) {
			return ctx.Err()
		}
	}
	return nil
}
