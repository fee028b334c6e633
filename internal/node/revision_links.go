package node

import (
	"fmt"
	"time"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// The replicas pass revisions on over their links, beside their loops. No state machine knows of them.

const scrubRevisionsEvery = time.Hour

func (r *Replica) openRevisions() error {
	shelf, err := revisions.Open(r.data, r.Pool)
	if err != nil {
		return fmt.Errorf("%s: %w", r.party.DataDir(), err)
	}
	r.revisions = revisions.NewKeeper(shelf, r.self.ID, func(replica int, m message.Message) bool {
		l := r.inbox.newestLink(pool.Replica(replica))
		if l != nil {
			l.Post(message.Encode(m), outbox.RouteOf(m))
		}
		return l != nil
	})
	return nil
}

// Revisions are all that the pool has agreed to.
func (r *Replica) Revisions() *revisions.Keeper { return r.revisions }

// keepRevisions fetches what the other replicas have, and looks for damage while those still have good copies.
func (r *Replica) keepRevisions() {
	r.running.Go(func() {
		r.revisions.Run(r.ctx, func(replica int, err error) {
			r.log.complain("cannot fetch a revision", pool.Replica(replica), err)
		})
	})
	for ; r.ctx.Err() == nil; sleep.For(r.ctx, scrubRevisionsEvery) {
		if err := r.revisions.Scrub(); err != nil {
			r.alarm("revisions", "it is being fetched from the other replicas, but check the disk: "+err.Error())
		}
	}
}
